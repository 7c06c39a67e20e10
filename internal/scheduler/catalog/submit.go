package catalog

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file applies a resolved request. resolve.go holds the rules.

func (c *Catalog) applySubmitChange(effect *pb.SubmitChange) error {
	record := effect.GetChange()
	dataset := c.DatasetByID(record.GetDataset())
	if dataset.IsZero() || dataset.deletedBy != 0 {
		return newStaleError("its dataset has been deleted")
	}
	if effect.GetResolvedNumber() < c.epochStart {
		// Its IDs may be those of a cluster that a backup has replaced.
		return newStaleError("a recovery has followed its resolution")
	}
	if _, found := c.history.findReceipt(effect.GetReceipt()); found {
		return newStaleError("its idempotency key has been used")
	}
	change := newChange(record, dataset)
	submit := c.addChange
	if change.id != 0 {
		submit = c.joinChange
	}
	if err := submit(change, effect); err != nil {
		return err
	}
	if effect.GetReceipt() != nil {
		c.history.addReceipt(effect.GetReceipt(), change.id, c.limits)
	}
	return c.answerWithChange(change.id)
}

func newStaleError(reason string) error {
	return Errorf(Stale, "the request must be resolved again: %s", reason)
}

// joinChange makes the identical pending change stamp the keys that either request would stamp.
func (c *Catalog) joinChange(identical Change, _ *pb.SubmitChange) error {
	pending := c.PendingChange(identical.id)
	if pending.IsZero() {
		return newStaleError("the identical change has ended")
	}
	c.preserveChange(pending)
	pending.unstampedKeys = pending.unstampedKeys.intersectWith(identical.unstampedKeys)
	c.updateChangeDigest(pending)
	return nil
}

func (c *Catalog) addChange(change Change, effect *pb.SubmitChange) error {
	if err := cmp.Or(c.checkWriterCall(change, effect), c.checkResolution(change, effect)); err != nil {
		return err
	}
	if err := c.decodeVersions(change, effect); err != nil {
		return err
	}
	c.lastChange++
	change.id, change.submittedAt = c.lastChange, c.commit.UnixMilliseconds
	superseded := c.PendingChange(effect.GetSupersede())
	if !superseded.IsZero() {
		c.supersedeChange(superseded, change)
	}
	c.cancelYieldingCompactions(change)
	c.advanceWriters(change)
	c.linkChange(change)
	for _, version := range change.adds {
		c.lastVersion++
		version.id = c.lastVersion
		version.acceptKnownSchema()
		c.addVersion(version)
		c.addUploadReferences(version, +1)
	}
	for _, version := range change.adds {
		c.observer.OnVersionAdded(version)
	}
	if !change.isUnchanged() {
		c.observer.OnChangeUpdated(change)
		return nil
	}
	outcome := &pb.Change{State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: effect.GetResolvedNumber()}
	if len(change.listStampedKeys()) > 0 || !superseded.IsZero() {
		outcome.Snapshot = c.takeStampNumber()
	}
	c.stampKeys(change, outcome.GetSnapshot(), change.writer.GetName())
	if c.advanceFinalizedKey(change); c.outcome.TakesNumber {
		outcome.Snapshot = max(outcome.GetSnapshot(), c.commit.Number)
	}
	c.endChange(change, outcome)
	return nil
}

func (c *Catalog) addVersion(version Version) {
	c.versions.Set(version.id, version)
	c.digest += version.computeDigest()
	c.indexPendingVersion(version)
	c.partSpecCount += len(version.PartSpecs())
}

// checkResolution refuses an effect whose keys have been stamped or requested since its resolution.
func (c *Catalog) checkResolution(change Change, effect *pb.SubmitChange) error {
	dataset := change.dataset
	if id := effect.GetSupersede(); id != 0 {
		if _, err := c.requireUndecidedChange(id); err != nil {
			return newStaleError("the change to supersede is decided or has ended")
		}
	}
	if !dataset.findPendingRange(change.requestedKeys, effect.GetSupersede()).change.IsZero() ||
		change.isCompaction && len(change.listYieldingCompactions()) > 0 {
		return newStaleError("another change of its keys is pending")
	}
	sinceResolution, _ := dataset.listStampsAbove(change.unstampedKeys, effect.GetResolvedNumber())
	sinceBase, _ := dataset.listStampsAbove(change.listStampedKeys(), min(effect.GetBase(), effect.GetResolvedNumber()))
	if len(sinceResolution)+len(sinceBase) > 0 {
		return newStaleError("its keys have been decided")
	}
	return nil
}

// decodeVersions sets Adds and Removes.
func (c *Catalog) decodeVersions(change Change, effect *pb.SubmitChange) (err error) {
	dataset := change.dataset
	if change.removes, err = c.findVersions(effect.GetChange().GetRemoves(), dataset, Visible); err != nil {
		return newStaleError(err.Error())
	}
	expectedFormat := dataset.GetExpectedFormat()
	for _, record := range effect.GetAdds() {
		version, err := DecodeVersion(record, dataset)
		switch {
		case err != nil:
			return err
		case expectedFormat != effect.GetResolvedFormat() && version.Format() != expectedFormat:
			return newStaleError("the format of its dataset has changed")
		case c.isObjectCollected(version):
			return newStaleError("an object has been collected")
		}
		change.adds = append(change.adds, version)
	}
	return change.checkVersions()
}

func (c *Catalog) findVersions(ids []uint64, dataset Dataset, phase Phase) ([]Version, error) {
	versions := make([]Version, len(ids))
	for index, id := range ids {
		if versions[index] = c.Version(id); versions[index].IsZero() || versions[index].phase != phase || versions[index].dataset != dataset {
			return nil, fmt.Errorf("dataset %q has no %s version %d", dataset.name, phase, id)
		}
	}
	return versions, nil
}

// checkVersions verifies that a pending change holds the keys of its versions, and that
// its publication leaves the visible chunks disjoint.
func (c Change) checkVersions() error {
	for _, versions := range [][]Version{c.adds, c.removes} {
		for index, version := range versions {
			if version.start >= version.end || index > 0 && versions[index-1].end > version.start {
				return Errorf(Invalid, "chunk %s of the change is empty, or does not follow its predecessor", version.getKeys())
			}
		}
	}
	if outside := newKeySet(nil, c.adds, c.removes).subtractSet(c.requestedKeys); len(outside) > 0 {
		return Errorf(Invalid, "the change alters the keys %s, which it has not requested", outside[0])
	}
	for _, version := range c.adds {
		if !slices.Equal(slices.Collect(c.dataset.IterateVisibleVersions(version.start, version.end)), selectOverlapping(c.removes, version.getKeys())) {
			return Errorf(Invalid, "chunk %s overlaps a visible chunk that the change does not remove", version.getKeys())
		}
	}
	return nil
}
