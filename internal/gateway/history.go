package gateway

import (
	"iter"
	"math"

	"github.com/fathom-archive/chunksched/router"
)

// This file answers the parameter snapshot, from the replaced versions that the pinned snapshot retains.

// pinExactSnapshot pins a snapshot whose history has the one that the parameter snapshot names.
func (e *exchange) pinExactSnapshot() error {
	number, err := parseNumber(snapshotParameter, e.parameters.Get(snapshotParameter))
	if err != nil {
		return err
	}
	if number == 0 || number < e.minSnapshot {
		return newProblem(codeInvalidParameter, "invalid snapshot %d: expected the %s of an answer, and at least min_snapshot", number, snapshotHeader)
	}
	if err := e.pinSnapshot(number); err != nil {
		return err
	}
	var isRetained bool
	if e.releaseSnapshot, isRetained = e.query.RetainSnapshot(number); !isRetained {
		return newProblem(codeSnapshotExpired, "snapshot %d is not in the history, which starts at snapshot %d; discard what was read from it, and start again", number, e.query.Snapshot().HistoryStart())
	}
	e.exactSnapshot = number
	e.setSnapshotHeader(number)
	return nil
}

// getSnapshotNumber returns the snapshot of the answer.
func (e *exchange) getSnapshotNumber() uint64 {
	if e.exactSnapshot != 0 {
		return e.exactSnapshot
	}
	return e.query.Snapshot().Number()
}

func (e *exchange) listChunks(dataset *router.Dataset, keys keyRange) iter.Seq[*router.Chunk] {
	if e.exactSnapshot == 0 {
		return e.query.Snapshot().Chunks(dataset.Name, keys.Start, keys.End)
	}
	chunks, _ := e.query.Snapshot().ChunksAsOf(e.exactSnapshot, dataset.Name, keys.Start, keys.End) // pinExactSnapshot has checked the history.
	return chunks
}

// findBounds is Dataset.Bounds in the snapshot of the answer.
func (e *exchange) findBounds(dataset *router.Dataset) (start, end int64, hasChunks bool) {
	if e.exactSnapshot == 0 {
		return dataset.Bounds()
	}
	for chunk := range e.listChunks(dataset, keyRange{Start: math.MinInt64, End: math.MaxInt64}) {
		start, hasChunks = chunk.Start, true
		break
	}
	if !hasChunks {
		return 0, 0, false
	}
	// The search for the last chunk starts at the newest bound, and doubles its distance from that.
	_, newestEnd, _ := dataset.Bounds()
	for distance, isFound := uint64(1), false; !isFound; distance *= 2 {
		from := start
		if distance != 0 && newestEnd > start && distance < uint64(newestEnd-start) {
			from = newestEnd - int64(distance)
		}
		for chunk := range e.listChunks(dataset, keyRange{Start: from, End: math.MaxInt64}) {
			end, isFound = chunk.End, true
		}
	}
	return start, end, true
}

// findGap is Snapshot.FindGap in the snapshot of the answer.
func (e *exchange) findGap(dataset *router.Dataset, keys keyRange) (start, end int64, found bool) {
	if e.exactSnapshot == 0 {
		return e.query.Snapshot().FindGap(dataset.Name, keys.Start, keys.End)
	}
	start = keys.Start
	for chunk := range e.listChunks(dataset, keys) {
		if chunk.Start > start {
			return start, chunk.Start, true
		}
		start = chunk.End
	}
	return start, keys.End, start < keys.End
}

// precedesDeletion reports whether the request selects a snapshot in which a deleted dataset still had chunks.
func (e *exchange) precedesDeletion(dataset *router.Dataset) bool {
	_, _, hasChunks := e.findBounds(dataset)
	return e.exactSnapshot != 0 && hasChunks
}

// selectsPredecessor reports whether the request selects chunks of an earlier dataset with the same name, whose key field is known.
func (e *exchange) selectsPredecessor(dataset *router.Dataset) bool {
	_, isKnown := dataset.FindKeyField(e.exactSnapshot)
	return isKnown && e.precedesDeletion(dataset)
}
