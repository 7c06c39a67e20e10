package snapshot

import (
	"iter"
)

// Coverage is kept as a tree of maximal runs of adjacent visible chunks, so that
// listing a dataset's ranges or finding a gap does not scan its chunks. A run is
// a Chunk that has only Start and End.

// Ranges returns the maximal key ranges [start, end) that visible chunks cover, in key order.
func (d *Dataset) Ranges() iter.Seq2[int64, int64] {
	return func(yield func(start, end int64) bool) {
		d.runs.scanAll(func(run *Chunk) bool { return yield(run.Start, run.End) })
	}
}

// FindGap returns the first range within [from, to) that no visible chunk of
// the dataset covers. found is false if there is none.
func (s *Snapshot) FindGap(dataset string, from, to int64) (start, end int64, found bool) {
	end = to
	if index := s.Dataset(dataset); index != nil {
		index.runs.scanFromFloor(from, func(run *Chunk) bool {
			if run.Start > from {
				end = min(to, run.Start)
				return false
			}
			from = max(from, run.End)
			return from < to
		})
	}
	return from, end, from < to
}

// addCoverage adds a range that no run overlaps.
func (d *Dataset) addCoverage(start, end int64, owner *treeOwner) {
	if next := d.runs.getChunk(end); next != nil {
		d.runs.deleteChunk(end, owner)
		end = next.End
	}
	if _, previous := d.runs.findFloor(start); previous != nil && previous.End == start {
		if previous == owner.newestRun {
			previous.End = end
			return
		}
		start = previous.Start
	}
	owner.newestRun = &Chunk{Start: start, End: end}
	d.runs.putChunk(start, owner.newestRun, owner)
}

// removeCoverage removes a range that lies within one run.
func (d *Dataset) removeCoverage(start, end int64, owner *treeOwner) {
	_, run := d.runs.findFloor(start)
	if end < run.End {
		d.runs.putChunk(end, &Chunk{Start: end, End: run.End}, owner)
	}
	if run.Start < start {
		d.runs.putChunk(run.Start, &Chunk{Start: run.Start, End: start}, owner)
	} else {
		d.runs.deleteChunk(start, owner)
	}
}
