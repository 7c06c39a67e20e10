package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxSummaryRanges limits pb.Change.Ranges.
const maxSummaryRanges = 8

// Change atomically removes and adds versions of one dataset.
type Change struct {
	ID       uint64
	Dataset  *Dataset
	Priority pb.ChangePriority
	State    pb.ChangeState
	// NewObjects means that no worker can have its additions before it downloads them.
	NewObjects bool
	// DeletesDataset means that it removes whatever is visible when it is published. Removes is empty until then.
	DeletesDataset bool
	// Adds and Removes are in key order. The slices are never modified, and are nil once the change has ended.
	Adds, Removes []*Version
	AddedBytes    int64
	// DecidedSequence is the record of its decision, or zero.
	DecidedSequence uint64

	// These are described in pb.CatalogChange.
	requestedKeys, unstampedKeys keySet
	needsRows                    bool
	reverts                      uint64
	skippedCount, sharedCount    uint32
	skipReason, author           string
	submittedAt                  int64
	mergedIDs, sharedChanges     []uint64

	summary []keyRange
}

// IsPending reports whether the change has not ended. A decided change is pending.
func (c *Change) IsPending() bool { return c.State == pb.ChangeState_CHANGE_STATE_PENDING }

// IsDecided reports whether the change can no longer fail or be cancelled.
func (c *Change) IsDecided() bool { return c.DecidedSequence != 0 }

// IsBulk reports whether the change is a backfill.
func (c *Change) IsBulk() bool { return c.Priority == pb.ChangePriority_CHANGE_PRIORITY_BULK }

// newChange returns a pending change without its versions.
func newChange(record *pb.CatalogChange, dataset *Dataset) *Change {
	return &Change{
		ID: record.GetId(), Dataset: dataset, Priority: record.GetPriority(), State: pb.ChangeState_CHANGE_STATE_PENDING,
		NewObjects: record.GetNewObjects(), DecidedSequence: record.GetDecidedSequence(),
		DeletesDataset: record.GetId() != 0 && record.GetId() == dataset.deletedBy,
		requestedKeys:  newKeySet(record.GetRequestedRanges()), unstampedKeys: newKeySet(record.GetUnstampedRanges()),
		needsRows: record.GetNeedsRows(), reverts: record.GetReverts(), skippedCount: record.GetSkippedCount(), skipReason: record.GetSkipReason(),
		author: record.GetAuthor(), submittedAt: record.GetSubmittedAtUnixMilliseconds(),
		mergedIDs: record.GetMergedIds(), sharedCount: record.GetSharedCount(), sharedChanges: record.GetSharedChanges(),
	}
}

func (c *Change) toRecord() *pb.CatalogChange {
	return &pb.CatalogChange{
		Id: c.ID, Dataset: c.Dataset.ID, Priority: c.Priority, Adds: listIDs(c.Adds), Removes: listIDs(c.Removes),
		RequestedRanges: encodeRanges(c.requestedKeys), UnstampedRanges: encodeRanges(c.unstampedKeys),
		DecidedSequence: c.DecidedSequence, NewObjects: c.NewObjects, NeedsRows: c.needsRows, Reverts: c.reverts,
		SkippedCount: c.skippedCount, SkipReason: c.skipReason, Author: c.author, SubmittedAtUnixMilliseconds: c.submittedAt,
		MergedIds: c.mergedIDs, SharedCount: c.sharedCount, SharedChanges: c.sharedChanges,
	}
}

// ToProto returns the status of a pending change.
func (c *Change) ToProto() *pb.Change {
	status := &pb.Change{
		Id: c.ID, Dataset: c.Dataset.Name, State: c.State, Priority: c.Priority, Decided: c.IsPending() && c.IsDecided(),
		AddedCount: uint32(len(c.Adds)), RemovedCount: uint32(len(c.Removes)), AddedBytes: c.AddedBytes, Unchanged: c.isUnchanged(),
		SkippedCount: c.skippedCount, SkipReason: c.skipReason, SharedCount: c.sharedCount, SharedChanges: slices.Clone(c.sharedChanges),
		Author: c.author, SubmittedAtUnixMilliseconds: c.submittedAt, Reverts: c.reverts, Ranges: encodeRanges(c.summary),
	}
	for index, version := range c.Adds {
		if status.FirstVersion = c.Adds[0].ID; version.ID != status.GetFirstVersion()+uint64(index) {
			status.FirstVersion = 0
			break
		}
	}
	return status
}

func (c *Change) isUnchanged() bool { return len(c.Adds)+len(c.Removes) == 0 && !c.DeletesDataset }

// summarizeVersions sets AddedBytes, and covers the change's chunks with at most maxSummaryRanges ranges.
func (c *Change) summarizeVersions() {
	c.AddedBytes, c.summary = 0, nil
	for _, version := range c.Adds {
		c.AddedBytes += version.Size
	}
	ranges := newKeySet(nil, c.Adds, c.Removes)
	if c.isUnchanged() {
		// Its stamps are its only effect.
		ranges = c.requestedKeys.subtractSet(c.unstampedKeys)
	}
	for group := range slices.Chunk(ranges, max((len(ranges)+maxSummaryRanges-1)/maxSummaryRanges, 1)) {
		c.summary = append(c.summary, keyRange{group[0].start, group[len(group)-1].end})
	}
}

// linkChange enters a pending change into every index.
func (c *Catalog) linkChange(change *Change) {
	change.summarizeVersions()
	c.pendingChanges.Set(change.ID, change)
	dataset := change.Dataset
	dataset.pendingCount++
	dataset.lastChange = max(dataset.lastChange, change.ID)
	for _, keys := range change.requestedKeys {
		dataset.pendingRanges.Set(keys.start, pendingRange{keys, change})
	}
	for _, version := range change.Adds {
		version.Change = change
	}
	for _, id := range change.mergedIDs {
		c.mergedChanges.Set(id, change)
	}
}

// endChange records the status of change, with the fields of outcome.
func (c *Catalog) endChange(change *Change, outcome *pb.Change) {
	change.State = outcome.GetState()
	status := change.ToProto()
	proto.Merge(status, outcome)
	status.EndedAtUnixMilliseconds = c.commit.UnixMilliseconds
	c.pendingChanges.Delete(change.ID)
	change.Dataset.pendingCount--
	for _, keys := range change.requestedKeys {
		change.Dataset.pendingRanges.Delete(keys.start)
	}
	for _, id := range change.mergedIDs {
		c.mergedChanges.Delete(id)
	}
	c.recordEndedChange(change, status)
	c.observer.OnChangeUpdated(change)
	c.preserveChange(change)
	change.Adds, change.Removes = nil, nil
}

func (c *Catalog) requireUndecidedChange(id uint64) (*Change, error) {
	change := c.PendingChange(id)
	if change == nil || change.IsDecided() {
		return nil, Errorf(Conflict, "change %d is not pending, or is already decided", id)
	}
	return change, nil
}

func (c *Catalog) applyDecideChange(id uint64) error {
	change, err := c.requireUndecidedChange(id)
	if err != nil {
		return err
	}
	for _, version := range change.Adds {
		if version.NeedsRoot() || version.AwaitsSchemaCheck() || version.AwaitsObjectCheck() || version.Object == ObjectWrong {
			return Errorf(Conflict, "version %d of change %d lacks its root, its format or the check of its object", version.ID, id)
		}
	}
	c.preserveChange(change)
	change.DecidedSequence = c.sequence + 1
	c.observer.OnChangeUpdated(change)
	return nil
}

// CanPublish reports whether no recovery from an archive with the records up to archivedSequence would undo
// the publication of a pending change. The deletion of a dataset also waits for its other decided changes.
func (c *Catalog) CanPublish(change *Change, archivedSequence uint64) bool {
	return change.IsDecided() && change.DecidedSequence <= archivedSequence && (!change.DeletesDataset || change.Dataset.pendingCount == 1)
}

func (c *Catalog) applyPublishChange(id uint64) error {
	change := c.PendingChange(id)
	if change == nil || !c.CanPublish(change, c.sequence) {
		return Errorf(Conflict, "change %d is not ready for its publication", id)
	}
	c.publishChange(change)
	return nil
}

func (c *Catalog) publishChange(change *Change) {
	number, dataset := c.takeNumber(), change.Dataset
	if change.DeletesDataset {
		c.preserveChange(change)
		change.Removes = dataset.visible.Values()
		change.summarizeVersions()
	}
	// An opaque first chunk may have been a mistake, so its correction sets the format again.
	keepsFormat := dataset.hasExplicitFormat || dataset.VisibleBytes > 0 && dataset.Format != formatUnknown && dataset.Format != formatOpaque
	for _, version := range change.Removes {
		dataset.visible.Delete(version.Start)
		dataset.accountVisible(version, -1)
		c.updateVersion(version, func() { version.Phase, version.ReplacedAt = Replaced, number })
	}
	for _, version := range change.Adds {
		if !keepsFormat && dataset.VisibleBytes == 0 && version.Size > 0 {
			c.setDatasetFormat(dataset, version.Format)
		}
		dataset.addVisible(version)
		c.updateVersion(version, func() {
			version.Phase, version.Change, version.VisibleFrom = Visible, nil, number
			// The repair of a wrong object may leave its keys unstamped.
			if replaced := selectOverlapping(change.Removes, version.getKeys()); len(replaced) > 0 {
				version.stamp = replaced[0].stamp
			}
		})
	}
	c.stampKeys(change)
	if change.DeletesDataset {
		dataset.isDeleted = true
		dataset.deletedRanges.Clear()
		c.reportDataset(dataset)
	}
	c.endChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: number})
}

func (c *Catalog) applyCancelChange(effect *pb.CancelChange) error {
	id := effect.GetId()
	if change := c.findPendingChange(id); change != nil && !change.IsDecided() {
		c.cancelChange(change, &pb.Change{Error: "cancelled on request", CancelledBy: effect.GetAuthor()})
	}
	status, err := c.GetChange(id)
	switch {
	case err != nil:
		return err
	case status.GetDecided():
		return Errorf(Conflict, "change %d is already decided and cannot be cancelled: revert it once it is visible", id)
	case status.GetState() != pb.ChangeState_CHANGE_STATE_CANCELLED:
		return Errorf(Conflict, "change %d has already ended and cannot be cancelled", id)
	}
	c.outcome.Change = status
	return nil
}

// cancelChange stamps the keys, so that a retry of the change's job is refused. It completes outcome.
func (c *Catalog) cancelChange(change *Change, outcome *pb.Change) {
	outcome.State, outcome.Snapshot = pb.ChangeState_CHANGE_STATE_CANCELLED, c.takeNumber()
	c.stampKeys(change)
	c.abortChange(change, outcome)
}

func (c *Catalog) applyFailChange(id uint64, message string) error {
	change, err := c.requireUndecidedChange(id)
	if err == nil {
		c.abortChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_FAILED, Error: message})
	}
	return err
}

func (c *Catalog) abortChange(change *Change, outcome *pb.Change) {
	for _, version := range change.Adds {
		c.expireVersion(version)
	}
	c.endChange(change, outcome)
}
