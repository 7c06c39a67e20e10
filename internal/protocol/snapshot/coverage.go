package snapshot

import (
	"fmt"
	"iter"
)

// Coverage is kept as a tree of maximal runs of adjacent visible chunks, so that
// listing a dataset's ranges or finding a gap does not scan its chunks.

// Ranges returns the maximal key ranges [start, end) that visible chunks cover, in key order.
func (d *Dataset) Ranges() iter.Seq2[int64, int64] { return d.runs.scanAll }

// FindGap returns the first range within [from, to) that no visible chunk of
// the dataset covers. found is false if there is none.
func (s *Snapshot) FindGap(dataset string, from, to int64) (start, end int64, found bool) {
	end = to
	if index := s.Dataset(dataset); index != nil {
		index.runs.scanFromFloor(from, func(runStart, runEnd int64) bool {
			if runStart > from {
				end = min(to, runStart)
				return false
			}
			from = max(from, runEnd)
			return from < to
		})
	}
	return from, end, from < to
}

// coverChunks takes ascending chunks. It fails if one overlaps another, or a run.
func (d *Dataset) coverChunks(chunks []Chunk, owner *treeOwner) error {
	for len(chunks) > 0 {
		start, count := chunks[0].Start, 1
		for count < len(chunks) && chunks[count].Start == chunks[count-1].End {
			count++
		}
		end := chunks[count-1].End
		if runStart, runEnd := d.runs.findFloor(end - 1); runEnd != nil && runStart < end && start < *runEnd {
			return fmt.Errorf("key range [%d, %d) from version %d on overlaps the visible keys [%d, %d)", start, end, chunks[0].Version, runStart, *runEnd)
		}
		d.addCoverage(start, end, owner)
		chunks = chunks[count:]
	}
	return nil
}

// addCoverage adds a range that no run overlaps.
func (d *Dataset) addCoverage(start, end int64, owner *treeOwner) {
	if nextEnd, found := d.runs.getValue(end); found {
		d.runs.deleteKey(end, owner)
		end = nextEnd
	}
	if previousStart, previousEnd := d.runs.findFloor(start); previousEnd != nil && *previousEnd == start {
		start = previousStart
	}
	d.runs.putValue(start, end, owner)
}

// removeCoverage removes a range that lies within one run.
func (d *Dataset) removeCoverage(start, end int64, owner *treeOwner) {
	runStart, runEnd := d.runs.findFloor(start)
	if end < *runEnd {
		d.runs.putValue(end, *runEnd, owner)
	}
	if runStart < start {
		d.runs.putValue(runStart, start, owner)
	} else {
		d.runs.deleteKey(start, owner)
	}
}
