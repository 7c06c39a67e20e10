package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A compaction replaces touching chunks by one with the same rows. It decides nothing about its keys: it stamps none,
// needs no base, and is cancelled by any other change of them until it is decided.

// IsCompaction reports whether the change's only addition has the rows and the keys of its removals.
func (c Change) IsCompaction() bool { return c.isCompaction }

// yieldsToOthers reports whether the submission of an overlapping change cancels this one.
func (c Change) yieldsToOthers() bool { return c.isCompaction && !c.IsDecided() }

// resolveCompaction replaces resolveContents.
func (r *resolver) resolveCompaction(requested contents) (Change, error) {
	request := r.request
	if len(request.GetAdd()) != 1 || len(request.GetExpectedVersions()) == 0 || len(requested.replace) > 0 ||
		request.GetSupersede() != 0 || request.GetSkipConflicts() || request.FinalizedKey != nil {
		return Change{}, Errorf(Invalid, "compaction needs one addition and expected_versions, "+
			"and is not valid with replace, supersede, skip_conflicts or finalized_key")
	}
	keys := requested.adds[0].getKeys()
	change := Change{&changeRow{
		dataset: r.dataset, state: pb.ChangeState_CHANGE_STATE_PENDING, priority: request.GetPriority(),
		isCompaction: true, newObjects: request.GetNewObjects(),
		requestedKeys: keySet{keys}, unstampedKeys: keySet{keys},
		adds: requested.adds, removes: slices.Collect(r.dataset.iterateVisible(keys)),
	}}
	r.work += len(change.removes)
	conflict := &pb.Conflict{Keys: keys.toProto()}
	for pending := range iterateOverlapping(&r.dataset.pendingRanges, keys) {
		conflict.Kind, conflict.Change = pb.ConflictKind_CONFLICT_KIND_PENDING, pending.change.id
		return Change{}, r.newConflict(conflict, "keys %s of dataset %q have the pending change %d"+noEffectText,
			keys, r.dataset.name, pending.change.id)
	}
	switch actual := slices.Sorted(slices.Values(listIDs(change.removes))); {
	case !slices.Equal(actual, slices.Sorted(slices.Values(request.GetExpectedVersions()))):
		conflict.Kind = pb.ConflictKind_CONFLICT_KIND_UNEXPECTED_VERSIONS
		return Change{}, r.newConflict(conflict,
			"the chunks of keys %s of dataset %q are not expected_versions"+noEffectText, keys, r.dataset.name)
	case !slices.Equal(newKeySet(nil, change.removes), change.requestedKeys):
		return Change{}, Errorf(Invalid,
			"the compacted chunks must touch each other, and have exactly the keys %s", keys)
	case !r.dataset.findTwin(change.adds[0]).IsZero():
		return Change{}, Errorf(Invalid, "the compaction of chunk %s has the same bytes", keys)
	case !r.dataset.isFinal(keys.end - 1):
		conflict.Kind = pb.ConflictKind_CONFLICT_KIND_FINALIZED_KEY
		return Change{}, r.newConflict(conflict, "keys %s of dataset %q are not below its finalized key"+noEffectText,
			keys, r.dataset.name)
	}
	if err := r.validateAdditions(change); err != nil {
		return Change{}, err
	}
	change.requireSchemaChecks(false)
	r.resolveDetails(change)
	return change, nil
}

// compareCompactedTables replaces the guard against shrinking. The leader obtains the counts that the catalog lacks.
func (c Change) compareCompactedTables() error {
	merged := c.adds[0]
	if !merged.HasTables() {
		return Errorf(Invalid, "chunk %s: a compaction must state its tables, so it cannot be opaque", merged.getKeys())
	}
	for _, removed := range c.removes {
		if removed.Format() != merged.Format() ||
			removed.SchemaHash() != 0 && merged.SchemaHash() != 0 && removed.SchemaHash() != merged.SchemaHash() {
			return Errorf(Invalid, "chunk %s has another format or schema than its compaction", removed.getKeys())
		}
		merged.needsTableCheck = merged.needsTableCheck || !removed.HasTables()
	}
	if merged.needsTableCheck {
		return nil
	}
	if err := replacement.RequireEqualRowCounts(describeSizes(c.adds), describeSizes(c.removes)); err != nil {
		return Errorf(Invalid, "chunk %s: %v", merged.getKeys(), err)
	}
	return nil
}

// inheritHighestStamp gives the addition of a compaction a stamp that names neither a change nor a writer. So only a
// request that has seen every decision of its keys can alter any of them.
func (c Change) inheritHighestStamp(merged Version) {
	newest := slices.MaxFunc(c.removes, func(a, b Version) int { return cmp.Compare(a.stamp.number, b.stamp.number) })
	merged.stamp = stamp{number: newest.stamp.number}
	c.dataset.setStampWriter(merged.getKeys(), "")
}

// listYieldingCompactions returns the changes that the submission of change cancels.
func (c Change) listYieldingCompactions() (compactions []Change) {
	for _, keys := range c.requestedKeys {
		for pending := range iterateOverlapping(&c.dataset.pendingRanges, keys) {
			if pending.change.yieldsToOthers() {
				compactions = append(compactions, pending.change)
			}
		}
	}
	// A compaction has one range, so its repetitions are consecutive.
	return slices.Compact(compactions)
}

func (c *Catalog) cancelYieldingCompactions(change Change) {
	for _, compaction := range change.listYieldingCompactions() {
		c.discardChange(compaction, &pb.Change{
			State: pb.ChangeState_CHANGE_STATE_CANCELLED, SupersededBy: change.id, CancelledBy: change.author,
			Error: fmt.Sprintf("the compaction has yielded to change %d", change.id),
		})
	}
}

// FindCorrection returns the change that decided a visible version's keys last, if it replaced chunks and is no
// reorganization. A compaction of the version would prevent its revert.
func (c *Catalog) FindCorrection(version Version) *pb.Change {
	entry, found := c.history.findEntry(version.stamp.change)
	if !found || entry.isAppend {
		return nil
	}
	status := entry.decodeStatus()
	if status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE && status.GetRemovedCount() > 0 {
		return status
	}
	return nil
}
