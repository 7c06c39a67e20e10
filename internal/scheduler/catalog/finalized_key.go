package catalog

import (
	"cmp"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file maintains pb.Dataset.FinalizedKey.

// getVisibleEnd returns the end of the last visible chunk, or the lowest key.
func (d Dataset) getVisibleEnd() int64 {
	if last, _ := d.visible.FindNeighbors(allKeys.end); !last.IsZero() {
		return last.end
	}
	return allKeys.start
}

// GetEndKey returns the end of the last visible chunk, or nil.
func (d Dataset) GetEndKey() *int64 {
	if d.visibleChunks == 0 {
		return nil
	}
	return new(d.getVisibleEnd())
}

func (d Dataset) isFinal(key int64) bool { return d.finalizedKey != nil && key < *d.finalizedKey }

// advanceFinalizedKey follows the publication of change. The key falls only with the visible end.
func (c *Catalog) advanceFinalizedKey(change Change) {
	key := change.dataset.finalizedKey
	if change.finalizedKey != nil && !change.dataset.isFinal(*change.finalizedKey) {
		key = change.finalizedKey
	}
	if key != nil {
		c.setFinalizedKey(change.dataset, *key)
	}
}

// setFinalizedKey limits key to the visible end. A dataset without chunks has no finalized key.
func (c *Catalog) setFinalizedKey(dataset Dataset, key int64) {
	former := dataset.finalizedKey
	if dataset.finalizedKey = new(min(key, dataset.getVisibleEnd())); dataset.visibleChunks == 0 {
		dataset.finalizedKey = nil
	}
	if !areKeysEqual(former, dataset.finalizedKey) {
		c.takeNumber()
		c.observer.OnFinalizedKeyUpdated(dataset)
	}
}

func areKeysEqual(a, b *int64) bool { return a == b || a != nil && b != nil && *a == *b }

// validateFinalizedKey takes the key of an administrator, or nil.
func (d Dataset) validateFinalizedKey(key *int64) error {
	switch {
	case key == nil:
		return nil
	case d.visibleChunks == 0:
		return Errorf(Conflict, "dataset %q has no visible chunk, and so no key to finalize", d.name)
	case *key > d.getVisibleEnd():
		return Errorf(Conflict, "the finalized key %d is above %d, the end of the visible chunks of dataset %q",
			*key, d.getVisibleEnd(), d.name)
	}
	return nil
}

// getFinalizedKeyAfterWriter includes the writer's pending changes. It returns the lowest key if there is none.
func (d Dataset) getFinalizedKeyAfterWriter(name string) int64 {
	finalized := *cmp.Or(d.finalizedKey, &allKeys.start)
	for _, pending := range d.getWriterQueue(name).Scan {
		if pending.finalizedKey != nil {
			finalized = max(finalized, min(*pending.finalizedKey, pending.requestedEnd))
		}
	}
	return finalized
}

func (r *resolver) checkReorganizationIsNotFinal(keys keyRange) error {
	finalized := r.dataset.getFinalizedKeyAfterWriter(r.request.GetWriter().GetName())
	if keys.start >= finalized {
		return nil
	}
	return r.newConflict(&pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_FINALIZED_KEY, Keys: keys.toProto()},
		"the reorganization starts at key %d, below the finalized key %d of dataset %q"+noEffectText+
			"; submit a correction instead, or have an administrator lower that key with `dataset set --finalized-key`",
		keys.start, finalized, r.dataset.name)
}
