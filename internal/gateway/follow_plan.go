package gateway

import (
	"math"
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/router"
)

// This file decides which keys the next batch of a followed stream voids and reads. It has no I/O.

// batchPlan leads from a cursor to a snapshot.
type batchPlan struct {
	// voided has the changed keys that the client has.
	voided []keyRange
	// reads has the keys whose rows the client lacks after that, up to reachedKey.
	reads      []keyRange
	reachedKey int64
	// gap is the gap at reachedKey, or empty if the dataset ends there.
	gap keyRange
}

// planBatch takes the ranges whose rows have changed since the cursor, and the gap of the previous plan.
func planBatch(
	pinned *router.Snapshot, dataset *router.Dataset, cursor followCursor, changed []keyRange,
	allowsGaps bool, formerGap keyRange,
) (plan batchPlan) {
	start, end, hasChunks := dataset.Bounds()
	if !hasChunks || end < cursor.from {
		end = cursor.from
	}
	plan.reachedKey = min(cursor.reachedKey, end)
	if allowsGaps {
		plan.reachedKey = end
	} else if hasChunks && plan.reachedKey == math.MinInt64 {
		plan.reachedKey = start
	}
	for plan.reachedKey < end {
		gapStart, gapEnd, hasGap := pinned.FindGap(dataset.Name, plan.reachedKey, end)
		gap := keyRange{Start: gapStart, End: gapEnd}
		switch isKnown := gap == formerGap && len(clipRanges(changed, gap)) == 0; {
		case !hasGap:
			plan.reachedKey = end
		case !isKnown && dataset.WasFilled(gap):
			plan.reachedKey = gap.End
		default:
			plan.reachedKey, plan.gap, end = gap.Start, gap, gap.Start
		}
	}
	plan.voided = clipRanges(changed, keyRange{Start: cursor.from, End: cursor.nextKey})
	lacking := slices.Concat(plan.voided, []keyRange{{Start: cursor.nextKey, End: math.MaxInt64}})
	plan.reads = clipRanges(snapshot.MergeRanges(lacking), keyRange{Start: cursor.from, End: plan.reachedKey})
	return plan
}

// lowerNextKey ends the batch at nextKey. If that is within a correction, all keys from its start are voided.
func (p *batchPlan) lowerNextKey(nextKey, formerNextKey int64) {
	p.voided = snapshot.MergeRanges(append(p.voided, keyRange{Start: nextKey, End: formerNextKey}))
}

// clipRanges returns a new slice with the parts of ranges that are within bounds.
func clipRanges(ranges []keyRange, bounds keyRange) (clipped []keyRange) {
	for _, keys := range ranges {
		keys = keyRange{Start: max(keys.Start, bounds.Start), End: min(keys.End, bounds.End)}
		if keys.Start < keys.End {
			clipped = append(clipped, keys)
		}
	}
	return clipped
}

// changeKey identifies the arguments of computeChangedRows.
type changeKey struct {
	dataset                                     string
	since, formerFingerprint, newestFingerprint uint64
}

// listChangedRows shares its result, which must not be modified, among the followers of one change.
func (h *followHub) listChangedRows(
	pinned *router.Snapshot, dataset *router.Dataset, cursor followCursor,
) ([]keyRange, error) {
	if cursor.fingerprint == dataset.Fingerprint() {
		return nil, nil
	}
	key := changeKey{dataset.Name, cursor.snapshot, cursor.fingerprint, dataset.Fingerprint()}
	compute, isCached := h.changes.Get(key)
	if !isCached {
		compute = sync.OnceValues(func() ([]keyRange, error) { return computeChangedRows(pinned, dataset, cursor) })
		if earlier, isPresent, _ := h.changes.PeekOrAdd(key, compute); isPresent {
			compute = earlier
		}
	}
	return compute()
}

func computeChangedRows(pinned *router.Snapshot, dataset *router.Dataset, cursor followCursor) ([]keyRange, error) {
	// The history is the cluster's, so it can pass the cursor of a dataset that has not changed meanwhile.
	since := max(cursor.snapshot, pinned.HistoryStart())
	switch {
	case pinned.HasHistory(since) && dataset.ComputeFingerprint(since) == cursor.fingerprint:
		return pinned.ListChangedRows(dataset, since), nil
	case pinned.HasHistory(cursor.snapshot):
		return nil, newLostCursorProblem("the cursor does not describe dataset %q in snapshot %d of this cluster",
			dataset.Name, cursor.snapshot)
	}
	return pinned.ListChangedRows(dataset, cursor.snapshot), nil
}

func newLostCursorProblem(format string, arguments ...any) *problem {
	return newProblem(codeHistoryExpired, format+"; discard the rows, and start again with from", arguments...)
}
