package catalog

import (
	"cmp"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file resolves after_changes. A base claims that every key was read, whereas the ID of a
// change covers only the keys that still have its stamp.

const (
	maxAfterChanges = 100
	// maxScannedChanges bounds the time for which a revert reads the history.
	maxScannedChanges = 1 << 16
)

// readAgainRemedy names no snapshot, because only that of a read is a safe base.
const readAgainRemedy = "read the data again, and pass the snapshot of that read as --based-on"

// selectSeenChanges accepts a change that the history has discarded, because its stamps outlive its entry.
func (r *resolver) selectSeenChanges(requested contents) error {
	ids, revertedID := r.request.GetAfterChanges(), r.request.GetRevertChange()
	if len(ids) == 0 {
		return nil
	} else if len(ids) > maxAfterChanges {
		return Errorf(Invalid, "after_changes (--after) has %d changes, expected at most %d", len(ids), maxAfterChanges)
	}
	r.isSeenChange = map[uint64]bool{}
	for _, id := range ids {
		status, err := r.catalog.getStoredChange(id)
		conflict := &pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_INVALID_BASE, Change: id}
		switch state := status.GetState(); {
		case id == 0 || id > r.catalog.lastChange || err == nil && status.GetDataset() != r.dataset.name:
			return Errorf(NotFound, "after_changes (--after): dataset %q has no change %d", r.dataset.name, id)
		case id <= r.dataset.previousDeletion:
			return r.newConflict(conflict, "change %d precedes the creation of dataset %q"+noEffectText+"; "+readAgainRemedy, id, r.dataset.name)
		case err == nil && state != pb.ChangeState_CHANGE_STATE_PENDING && state != pb.ChangeState_CHANGE_STATE_VISIBLE:
			return r.newConflict(conflict, "change %d never became visible"+noEffectText+"; "+readAgainRemedy, id)
		case status.GetReverts() != 0 && revertedID == 0:
			return r.newConflict(conflict, "change %d has restored the chunks of other changes"+noEffectText+"; "+readAgainRemedy, id)
		}
		r.isSeenChange[id] = true
		if status.GetReverts() != 0 {
			r.isSeenChange[status.GetReverts()] = true
		}
	}
	if revertedID == 0 {
		return nil
	}
	return r.selectOverwrittenStamps(requested.listKeys())
}

// NeedsBase returns pb.Change.NeedsBase. A repair leaves the stamp of the version that it replaces,
// and any change those of unaltered keys that were decided after its base.
func (c *Catalog) NeedsBase(status *pb.Change) bool {
	if status.GetState() != pb.ChangeState_CHANGE_STATE_VISIBLE {
		return false
	}
	if entry, _ := c.history.findEntry(status.GetId()); len(status.GetRanges()) > 0 && entry.decodeStampedKeys().GetIsPartial() {
		return true
	}
	stored, _ := c.getStoredChange(status.GetId())
	version := c.Version(status.GetFirstVersion())
	return stored.GetReverts() != 0 || !version.IsZero() && version.stamp.change != status.GetId()
}

// selectOverwrittenStamps finds the other changes that ended between the reverted change and the last seen one. A key
// keeps only its newest stamp, and the revert of a seen change may have restored what one of them wrote.
func (r *resolver) selectOverwrittenStamps(keys keySet) error {
	// The changes of one key end in the order of their IDs.
	history, revertedID, lastID := &r.catalog.history, r.request.GetRevertChange(), slices.Max(r.request.GetAfterChanges())
	var ids []uint64
	history.positions.Ascend(revertedID+1, func(id, _ uint64) bool {
		if id < lastID {
			ids = append(ids, id)
		}
		return id < lastID && len(ids) <= maxScannedChanges
	})
	if r.work += len(ids); len(ids) > maxScannedChanges {
		return r.newConflict(&pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_INVALID_BASE, Change: revertedID},
			"over %d changes lie between change %d and change %d"+noEffectText+"; "+readAgainRemedy, maxScannedChanges, revertedID, lastID)
	}
	// Unchanged requests stamp keys too.
	if history.mayLackChangesAfter(revertedID, r.catalog.limits) {
		return r.newConflict(&pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_INVALID_BASE, Change: revertedID},
			"the history no longer has every request since change %d"+noEffectText+"; "+readAgainRemedy, revertedID)
	}
	var found []stampedRange
	for _, id := range ids {
		entry, _ := history.findEntry(id)
		// A failed change has no snapshot.
		if status := entry.decodeStatus(); !r.isSeenChange[id] && status.GetDataset() == r.dataset.name && status.GetSnapshot() > r.base {
			stamped := entry.listStampedKeys(status)
			r.work += len(stamped)
			for _, common := range stamped.intersectWith(keys) {
				found = append(found, stampedRange{common, stamp{status.GetSnapshot(), id}})
			}
		}
	}
	slices.SortFunc(found, func(a, b stampedRange) int { return cmp.Compare(a.start, b.start) })
	end := allKeys.start
	for _, entry := range found {
		if entry.start = max(entry.start, end); entry.start < entry.end {
			r.overwrittenStamps, end = append(r.overwrittenStamps, entry), entry.end
		}
	}
	return nil
}

// findUnseenStamp returns a decision of the entry's keys that the request has not seen.
func (r *resolver) findUnseenStamp(entry stampedRange) (unseen stampedRange, found bool) {
	seen := selectOverlapping(r.seenVersions, entry.keyRange)
	if entry.stamp.number <= r.base || len(seen) > 0 && entry.stamp.number <= seen[0].visibleFrom ||
		r.request.GetWriter() != nil && r.dataset.isStampOfWriter(entry.keyRange, r.request.GetWriter().GetName()) {
		return stampedRange{}, false
	} else if !r.isSeenChange[entry.stamp.change] {
		return entry, true
	}
	if overwritten := selectOverlapping(r.overwrittenStamps, entry.keyRange); len(overwritten) > 0 {
		return stampedRange{entry.keyRange, overwritten[0].stamp}, true
	}
	return stampedRange{}, false
}

// listUnseenStamps returns the parts of keys whose decisions the request has not seen, in key order.
func (r *resolver) listUnseenStamps(keys keySet) (unseen []stampedRange, visitCount int) {
	newer, visitCount := r.dataset.listStampsAbove(keys, r.base)
	unseen = newer[:0]
	for _, entry := range newer {
		if entry, found := r.findUnseenStamp(entry); found {
			unseen = append(unseen, entry)
		}
	}
	return unseen, visitCount
}

func (r *resolver) hasSeenDecisions() bool {
	return r.isSeenChange != nil || len(r.seenVersions) > 0 || r.request.GetWriter() != nil
}

// getEffectBase returns pb.SubmitChange.Base. Seen changes and versions have stamps above the request's base, so
// the effect relies on its resolution, and is stale once any of its keys is decided again.
func (r *resolver) getEffectBase(resolvedNumber uint64) uint64 {
	if r.hasSeenDecisions() {
		return resolvedNumber
	}
	return r.base
}

// getResolvedNumber returns pb.SubmitChange.ResolvedNumber. The resolution has also seen the stamps whose generation
// is not yet published, and each later stamp of these keys is higher.
func (r *resolver) getResolvedNumber(change Change) uint64 {
	number := r.number
	if r.catalog.lastNumber > number {
		unpublished, _ := r.dataset.listStampsAbove(change.requestedKeys, number)
		for _, entry := range unpublished {
			number = max(number, entry.stamp.number)
		}
	}
	return number
}
