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
	// slots holds each worker's index a number of times that is proportional to its capacity.
	slots     []int
	usedBytes []int64
}

// NewPlacer returns a placer on the fleet's current workers, all empty.
func (f *Fleet) NewPlacer() *Placer {
	p := &Placer{fleet: f, random: f.scenario.NewRandom("preload"), usedBytes: make([]int64, len(f.Workers))}
	var totalCapacity float64
	for _, worker := range f.Workers {
		totalCapacity += float64(worker.Class.Capacity)
	}
	for index, worker := range f.Workers {
		share := float64(worker.Class.Capacity) / totalCapacity
		p.slots = append(p.slots, slices.Repeat([]int{index}, max(1, int(share*float64(slotsPerWorker*len(f.Workers))+0.5)))...)
	}
	return p
}

// PlaceChunk returns the indexes of the chunk's holders, which have distinct operators.
// They are fewer than its floor if too few operators have space.
func (p *Placer) PlaceChunk(chunk Chunk) []int {
	floor := p.fleet.scenario.Datasets[chunk.Dataset].Replicas
	holders := make([]int, 0, floor)
	for range floor {
		holder := p.selectHolder(chunk.Size, holders)
		if holder < 0 {
			break
		}
		p.usedBytes[holder] += chunk.Size
		holders = append(holders, holder)
	}
	return holders
}

// selectHolder returns a worker with space and with another operator than holders, or -1.
func (p *Placer) selectHolder(size int64, holders []int) int {
	workers, selected, selectedFill := p.fleet.Workers, -1, 0.0
	considerWorker := func(index int) {
		usedBytes, capacity := p.usedBytes[index], workers[index].Class.Capacity
		fill := float64(usedBytes+size/2) / float64(capacity)
		if (selected < 0 || fill < selectedFill) && usedBytes+size <= capacity &&
			!slices.ContainsFunc(holders, func(holder int) bool { return workers[holder].Operator == workers[index].Operator }) {
			selected, selectedFill = index, fill
		}
	}
	for range placementChoices {
		considerWorker(p.slots[p.random.IntN(len(p.slots))])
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
