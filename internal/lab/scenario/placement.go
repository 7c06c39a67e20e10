package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	// placementChoices is the number of random workers of which the emptiest gets a
	// replica. It balances the fill to about one chunk and keeps replica sets random.
	placementChoices = 4
	// slotsPerWorker is the resolution with which workers are drawn by capacity.
	slotsPerWorker = 16
)

// Placer computes a balanced placement of the initial chunks, for the drivers that
// skip their download.
type Placer struct {
	fleet  *Fleet
	random *rand.Rand
	// slots holds, by site, each worker's index a number of times that is proportional
	// to its capacity.
	slots [][]int
	// siteShares holds the share of all replicas that each site gets.
	siteShares []float64
	usedBytes  []int64
}

// NewPlacer returns a placer on the fleet's current workers, all empty.
func (f *Fleet) NewPlacer() *Placer {
	p := &Placer{fleet: f, random: f.scenario.NewRandom("preload"), usedBytes: make([]int64, len(f.Workers))}
	p.slots, p.siteShares = make([][]int, len(f.scenario.Sites)), make([]float64, len(f.scenario.Sites))
	var totalCapacity float64
	for _, worker := range f.Workers {
		totalCapacity += float64(worker.Class.Capacity)
	}
	for index, worker := range f.Workers {
		share := float64(worker.Class.Capacity) / totalCapacity
		slotCount := max(1, int(share*float64(slotsPerWorker*len(f.Workers))+0.5))
		p.slots[worker.Site] = append(p.slots[worker.Site], slices.Repeat([]int{index}, slotCount)...)
		p.siteShares[worker.Site] += share
	}
	return p
}

// PlaceChunk returns the indexes of the chunk's holders, which have distinct operators.
// They are fewer than its floor if too few operators have space.
func (p *Placer) PlaceChunk(chunk Chunk) []int {
	floor := p.fleet.scenario.Datasets[chunk.Dataset].Replicas
	holders := make([]int, 0, floor)
	for _, site := range p.drawSites(floor) {
		holder := p.selectHolder(chunk.Size, site, holders, p.findExcludedProvider(holders, floor))
		if holder < 0 {
			holder = p.selectHolder(chunk.Size, site, holders, "")
		}
		if holder < 0 {
			break
		}
		p.usedBytes[holder] += chunk.Size
		holders = append(holders, holder)
	}
	return holders
}

// findExcludedProvider returns the provider that would have the whole floor with the next holder, or "".
func (p *Placer) findExcludedProvider(holders []int, floor int) string {
	if len(holders) == 0 || len(holders) != floor-1 || len(p.fleet.scenario.Providers) < 2 {
		return ""
	}
	provider := p.fleet.Workers[holders[0]].Provider
	if slices.ContainsFunc(holders, func(holder int) bool { return p.fleet.Workers[holder].Provider != provider }) {
		return ""
	}
	return provider
}

// drawSites returns the site of each replica of a chunk, by systematic sampling: a
// site gets its share of replicaCount, rounded up or down. All sites are then equally
// full, and a chunk repeats a site only if the site's share requires that.
func (p *Placer) drawSites(replicaCount int) []int {
	sites := make([]int, replicaCount)
	if len(p.siteShares) == 1 {
		return sites
	}
	offset := p.random.Float64()
	site, cumulativeShare := 0, p.siteShares[0]
	for index := range sites {
		position := (offset + float64(index)) / float64(replicaCount)
		for position >= cumulativeShare && site+1 < len(p.siteShares) {
			site++
			cumulativeShare += p.siteShares[site]
		}
		sites[index] = site
	}
	return sites
}

// selectHolder returns a worker with space and with another operator than holders, or
// -1. The worker is at site unless that has none.
func (p *Placer) selectHolder(size int64, site int, holders []int, excludedProvider string) int {
	workers, selected, selectedFill := p.fleet.Workers, -1, 0.0
	considerWorker := func(index int) {
		usedBytes, capacity := p.usedBytes[index], workers[index].Class.Capacity
		fill := float64(usedBytes+size/2) / float64(capacity)
		isEmptiest := selected < 0 || fill < selectedFill
		hasSameOperator := func(holder int) bool { return workers[holder].Operator == workers[index].Operator }
		isExcluded := excludedProvider != "" && workers[index].Provider == excludedProvider
		if isEmptiest && !isExcluded && usedBytes+size <= capacity && !slices.ContainsFunc(holders, hasSameOperator) {
			selected, selectedFill = index, fill
		}
	}
	slots := p.slots[site]
	for range min(placementChoices, len(slots)) {
		considerWorker(slots[p.random.IntN(len(slots))])
	}
	if selected < 0 {
		for _, index := range slots {
			considerWorker(index)
		}
	}
	if selected < 0 {
		for index := range p.usedBytes {
			considerWorker(index)
		}
	}
	return selected
}

// CheckHolders returns an error if an initial chunk has fewer holders than its floor.
func (s *Scenario) CheckHolders(chunk Chunk, holders []int) error {
	if dataset := s.Datasets[chunk.Dataset]; len(holders) < dataset.Replicas {
		return fmt.Errorf("the initial chunks do not fit: fewer than %d operators have space for chunk %d:%d of dataset %q",
			dataset.Replicas, chunk.Start, chunk.End, dataset.Name)
	}
	return nil
}
