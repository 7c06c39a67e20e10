package snapshot

import (
	"cmp"
	"math"
	"slices"
)

// KeyRange is the half-open range [Start, End).
type KeyRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// ListChangedRanges returns the maximal key ranges, in order, in which a version of the dataset was
// added or removed after snapshot `number`. The result is complete only if ChunksAsOf accepts number.
func (d *Dataset) ListChangedRanges(number uint64) []KeyRange {
	var changed []KeyRange
	addIfChanged := func(chunk *Chunk) bool {
		if max(chunk.VisibleFrom, chunk.ReplacedAt) > number {
			changed = append(changed, KeyRange{chunk.Start, chunk.End})
		}
		return true
	}
	d.visible.scanRange(math.MinInt64, math.MaxInt64, addIfChanged)
	d.replaced.Scan(addIfChanged)
	slices.SortFunc(changed, func(a, b KeyRange) int { return cmp.Compare(a.Start, b.Start) })

	merged := []KeyRange{}
	for _, next := range changed {
		last := len(merged) - 1
		if last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
