package forecast

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Site describes the remaining workers of one site at the end of a forecast.
type Site struct {
	// Name is empty for the unlabelled workers.
	Name      string  `json:"name"`
	Workers   int     `json:"workers"`
	FinalFill float64 `json:"final_fill"`
	// ChunkShare is the share of the visible chunks that have a replica at the site.
	ChunkShare float64 `json:"chunk_share"`
}

// listWorkerSites returns the site of each remaining worker, sorted.
func listWorkerSites(current *placement.State) (names []string) {
	for worker := range current.Workers() {
		if isRemaining(worker) {
			names = append(names, worker.Spec().GetSite())
		}
	}
	slices.Sort(names)
	return names
}

func summarizeSites(current *placement.State) []Site {
	sites := []Site{}
	names := slices.Compact(listWorkerSites(current))
	if slices.Equal(names, []string{""}) {
		return sites
	}
	for _, name := range names {
		sites = append(sites, summarizeSite(current, name))
	}
	return sites
}

func summarizeSite(current *placement.State, name string) Site {
	site := Site{Name: name}
	var usedBytes, capacity, chunkCount int64
	held := map[placement.Version]bool{}
	for worker := range current.Workers() {
		if !isRemaining(worker) || worker.Spec().GetSite() != name {
			continue
		}
		site.Workers++
		usedBytes += worker.GetOccupiedBytes()
		capacity += worker.Spec().GetCapacity()
		for version := range worker.Versions() {
			if version.FindReplica(worker).State() == placement.Listed {
				held[version] = true
			}
		}
	}
	for dataset := range current.Datasets() {
		chunkCount += dataset.VisibleChunks()
	}
	site.FinalFill = float64(usedBytes) / float64(capacity)
	site.ChunkShare = float64(len(held)) / float64(max(chunkCount, 1))
	return site
}
