package snapshot

import (
	"cmp"
	"math"
	"slices"
)

// This file tells changes of rows from compactions, which only replace chunks.

// RowsChangedAt returns the snapshot in which the rows of the chunk last changed. It is VisibleFrom, except for the
// result of a compaction.
func (c *Chunk) RowsChangedAt() uint64 { return cmp.Or(c.rowsChangedAt, c.VisibleFrom) }

// Fingerprint is ComputeFingerprint for the dataset's own snapshot.
func (d *Dataset) Fingerprint() uint64 { return d.fingerprint }

// ListChangedRows returns maximal key ranges, in order, outside of which the rows of the dataset equal those
// in the earlier snapshot `number`. If HasHistory accepts number, they are ListChangedRanges without the
// compactions. Otherwise they are the chunks with newer rows and all gaps, which may be deletions.
func (s *Snapshot) ListChangedRows(dataset *Dataset, number uint64) []KeyRange {
	if s.HasHistory(number) {
		return dataset.listUncompactedChanges(number)
	}
	var changed []KeyRange
	dataset.visitChangedChunks(number, func(chunk *Chunk) {
		if chunk.ReplacedAt == 0 && chunk.RowsChangedAt() > number {
			changed = appendRange(changed, KeyRange{chunk.Start, chunk.End})
		}
	})
	gapStart := int64(math.MinInt64)
	for start, end := range dataset.Ranges() {
		changed, gapStart = append(changed, KeyRange{gapStart, start}), end
	}
	return MergeRanges(append(changed, KeyRange{gapStart, math.MaxInt64}))
}

func (d *Dataset) listUncompactedChanges(number uint64) []KeyRange {
	var changed []KeyRange
	// Both maps are keyed by the snapshot of the change.
	var compacted, removed map[uint64][]KeyRange
	record := func(ranges *map[uint64][]KeyRange, changedAt uint64, keys KeyRange) {
		if *ranges == nil {
			*ranges = map[uint64][]KeyRange{}
		}
		(*ranges)[changedAt] = append((*ranges)[changedAt], keys)
	}
	d.visitChangedChunks(number, func(chunk *Chunk) {
		keys := KeyRange{chunk.Start, chunk.End}
		switch {
		case chunk.VisibleFrom <= number:
		case chunk.RowsChangedAt() == chunk.VisibleFrom || chunk.ReplacedAt == chunk.VisibleFrom:
			changed = appendRange(changed, keys)
		default:
			record(&compacted, chunk.VisibleFrom, keys)
		}
		if chunk.ReplacedAt > number {
			record(&removed, chunk.ReplacedAt, keys)
		}
	})
	for replacedAt, ranges := range removed {
		changed = append(changed, SubtractRanges(MergeRanges(ranges), MergeRanges(compacted[replacedAt]))...)
	}
	return MergeRanges(changed)
}

// WasFilled reports whether retained versions cover all of keys.
func (d *Dataset) WasFilled(keys KeyRange) bool {
	var retained []KeyRange
	d.replaced.Ascend(&Chunk{End: keys.Start + 1}, func(chunk *Chunk) bool {
		if chunk.Start < keys.End {
			retained = appendRange(retained, KeyRange{chunk.Start, chunk.End})
		}
		return true
	})
	return len(SubtractRanges([]KeyRange{keys}, MergeRanges(retained))) == 0
}

// MergeRanges returns the maximal ranges, in order, of the union of ranges, which it sorts. The result is not nil.
func MergeRanges(ranges []KeyRange) []KeyRange {
	slices.SortFunc(ranges, func(a, b KeyRange) int { return cmp.Compare(a.Start, b.Start) })
	merged := []KeyRange{}
	for _, next := range ranges {
		if next.Start < next.End {
			merged = appendRange(merged, next)
		}
	}
	return merged
}

// SubtractRanges returns the keys of ranges that excluded lacks. Both arguments are results of MergeRanges.
func SubtractRanges(ranges, excluded []KeyRange) []KeyRange {
	remaining := []KeyRange{}
	for _, keys := range ranges {
		for len(excluded) > 0 && excluded[0].End <= keys.Start {
			excluded = excluded[1:]
		}
		for _, hole := range excluded {
			if hole.Start >= keys.End {
				break
			}
			if keys.Start < hole.Start {
				remaining = append(remaining, KeyRange{keys.Start, hole.Start})
			}
			keys.Start = hole.End
		}
		if keys.Start < keys.End {
			remaining = append(remaining, keys)
		}
	}
	return remaining
}
