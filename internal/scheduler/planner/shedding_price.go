package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// A worker at the top of the band sheds as many bytes as a correction gives it, so its
// transfer counts twice. The price ends at the transfer time of a large chunk, because large
// chunks set the tail latency: only smaller ones go to slower workers to save a move.

const (
	// sizeSampleCount is the number of recent chunks from which the large size is estimated.
	sizeSampleCount = 256
	// largeSizeQuantile is below 0.99, so that the price leaves the p99 of corrections unchanged.
	largeSizeQuantile = 0.97
)

// sizeWindow holds the sizes of the latest chunks of small changes.
type sizeWindow struct{ oldestFirst, ascending []int64 }

func (w *sizeWindow) addSize(size int64) {
	if len(w.oldestFirst) == sizeSampleCount {
		index, _ := slices.BinarySearch(w.ascending, w.oldestFirst[0])
		w.oldestFirst, w.ascending = w.oldestFirst[1:], slices.Delete(w.ascending, index, index+1)
	}
	index, _ := slices.BinarySearch(w.ascending, size)
	w.oldestFirst, w.ascending = append(w.oldestFirst, size), slices.Insert(w.ascending, index, size)
}

// getLargeSize returns zero for an empty window.
func (w *sizeWindow) getLargeSize() int64 {
	if len(w.ascending) == 0 {
		return 0
	}
	return w.ascending[int(largeSizeQuantile*float64(len(w.ascending)-1))]
}

// getSheddingPrice returns the seconds that a small change waits to avoid a move off the candidate.
func (s *selector) getSheddingPrice(r *request, candidate *fleet.Node) float64 {
	size, largeSize, model := r.version.Size(), s.changes.changeSizes.getLargeSize(), &s.fleet.Model
	if r.reason != priority.SmallChange || candidate.Entry.Fill+candidate.GetShare(largeSize) <= s.fleet.GetBandLimit(candidate) {
		return 0
	}
	pricedBytes := min(size, max(largeSize-size, 0))
	// A replica at the wrong site would cause a move as well.
	return min(float64(pricedBytes)/candidate.GetRate(), priority.Policies[priority.SmallChange].SitePrice*model.TransferSeconds)
}
