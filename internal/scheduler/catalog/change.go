package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxSummaryRanges limits pb.Change.Ranges.
const maxSummaryRanges = 8

// Change atomically removes and adds versions of one dataset.
type Change struct{ *changeRow }

type changeRow struct {
	id       uint64
	dataset  Dataset
	priority pb.ChangePriority
	state    pb.ChangeState
	// newObjects means that no worker can have its additions before it downloads them.
	newObjects bool
	// deletesDataset means that it removes whatever is visible when it is published. removes is empty until then.
	deletesDataset bool
	// adds and removes are in key order. The slices are never modified, and are nil once the change has ended.
	adds, removes []Version
	addedBytes    int64
	// decidedSequence is the record of its decision or of the withdrawal of that, or zero.
	decidedSequence uint64
	// generation is the one that this record has reserved, or zero.
	generation uint64
	// isWithdrawn is described in withdrawal.go.
	isWithdrawn bool

	// These are described in pb.CatalogChange.
	requestedKeys, unstampedKeys keySet
	needsRows                    bool
	reverts                      uint64
	skippedCount, sharedCount    uint32
	skipReason, author           string
	submittedAt                  int64
	mergedIDs, sharedChanges     []uint64
	writer                       *pb.WriterCall
	finalizedKey                 *int64
	requestedEnd                 int64
	isCompaction                 bool

	summary []keyRange
	// digest is its term of the catalog's.
	digest uint64
}

// IsPending reports whether the change has not ended. A decided change is pending.
func (c Change) IsPending() bool { return c.state == pb.ChangeState_CHANGE_STATE_PENDING }

// IsDecided reports whether the change can neither fail nor be cancelled, because a recovery might publish it.
func (c Change) IsDecided() bool { return c.decidedSequence != 0 }

// IsBulk reports whether the change is a backfill.
func (c Change) IsBulk() bool { return c.priority == pb.ChangePriority_CHANGE_PRIORITY_BULK }

// newChange returns a pending change without its versions.
func newChange(record *pb.CatalogChange, dataset Dataset) Change {
	return Change{&changeRow{
		id: record.GetId(), dataset: dataset, priority: record.GetPriority(), state: pb.ChangeState_CHANGE_STATE_PENDING,
		newObjects: record.GetNewObjects(), decidedSequence: record.GetDecidedSequence(), isWithdrawn: record.GetWithdrawn(),
		generation:     record.GetGeneration(),
		deletesDataset: record.GetId() != 0 && record.GetId() == dataset.deletedBy,
		requestedKeys:  newKeySet(record.GetRequestedRanges()), unstampedKeys: newKeySet(record.GetUnstampedRanges()),
		needsRows: record.GetNeedsRows(), reverts: record.GetReverts(), skippedCount: record.GetSkippedCount(), skipReason: record.GetSkipReason(),
		author: record.GetAuthor(), submittedAt: record.GetSubmittedAtUnixMilliseconds(),
		mergedIDs: record.GetMergedIds(), sharedCount: record.GetSharedCount(), sharedChanges: record.GetSharedChanges(),
		writer: record.GetWriter(), finalizedKey: record.FinalizedKey, requestedEnd: record.GetRequestedEnd(),
		isCompaction: record.GetCompaction(),
	}}
}

func (c Change) toRecord() *pb.CatalogChange {
	return &pb.CatalogChange{
		Id: c.id, Dataset: c.dataset.id, Priority: c.priority, Adds: listIDs(c.adds), Removes: listIDs(c.removes),
		RequestedRanges: encodeRanges(c.requestedKeys), UnstampedRanges: encodeRanges(c.unstampedKeys),
		DecidedSequence: c.decidedSequence, Withdrawn: c.isWithdrawn, NewObjects: c.newObjects, NeedsRows: c.needsRows, Reverts: c.reverts,
		SkippedCount: c.skippedCount, SkipReason: c.skipReason, Author: c.author, SubmittedAtUnixMilliseconds: c.submittedAt,
		MergedIds: c.mergedIDs, SharedCount: c.sharedCount, SharedChanges: c.sharedChanges, Generation: c.generation,
		Writer: c.writer, FinalizedKey: c.finalizedKey, RequestedEnd: c.requestedEnd, Compaction: c.isCompaction,
	}
}

// ToProto returns the status of a pending change.
func (c Change) ToProto() *pb.Change {
	status := &pb.Change{
		Id: c.id, Dataset: c.dataset.name, State: c.state, Priority: c.priority, Decided: c.IsPending() && c.IsDecided(),
		AddedCount: uint32(len(c.adds)), RemovedCount: uint32(len(c.removes)), AddedBytes: c.addedBytes, Unchanged: c.isUnchanged(),
		SkippedCount: c.skippedCount, SkipReason: c.skipReason, SharedCount: c.sharedCount, SharedChanges: slices.Clone(c.sharedChanges),
		Author: c.author, SubmittedAtUnixMilliseconds: c.submittedAt, Reverts: c.reverts, Ranges: encodeRanges(c.summary),
		Writer: c.writer.GetName(), WriterSequence: c.writer.GetSequence(), RowsUnchanged: c.isCompaction,
	}
	for index, version := range c.adds {
		if status.FirstVersion = c.adds[0].id; version.id != status.GetFirstVersion()+uint64(index) {
			status.FirstVersion = 0
			break
		}
	}
	return status
}

func (c Change) isUnchanged() bool { return len(c.adds)+len(c.removes) == 0 && !c.deletesDataset }

// summarizeVersions sets AddedBytes, and covers the change's chunks with at most maxSummaryRanges ranges.
func (c Change) summarizeVersions() {
	c.addedBytes, c.summary = 0, nil
	for _, version := range c.adds {
		c.addedBytes += version.size
	}
	ranges := newKeySet(nil, c.adds, c.removes)
	if c.isUnchanged() {
		// Its stamps are its only effect.
		ranges = c.listStampedKeys()
	}
	for group := range slices.Chunk(ranges, max((len(ranges)+maxSummaryRanges-1)/maxSummaryRanges, 1)) {
		c.summary = append(c.summary, keyRange{group[0].start, group[len(group)-1].end})
	}
}

// linkChange enters a pending change into every index.
func (c *Catalog) linkChange(change Change) {
	change.summarizeVersions()
	c.pendingChanges.Set(change.id, change)
	c.updateChangeDigest(change)
	c.queueLengths.addChanges(change, +1)
	dataset := change.dataset
	dataset.pendingCount++
	change.enterWriterQueue()
	dataset.lastChange = max(dataset.lastChange, change.id)
	for _, keys := range change.requestedKeys {
		dataset.pendingRanges.Set(keys.start, pendingRange{keys, change})
	}
	for _, version := range change.adds {
		version.change = change
		for _, part := range c.listParts(version) {
			part.change = change
		}
	}
	for _, id := range change.mergedIDs {
		c.mergedChanges.Set(id, change)
	}
}

// endChange records the status of change, with the fields of outcome.
func (c *Catalog) endChange(change Change, outcome *pb.Change) {
	change.state = outcome.GetState()
	status := change.ToProto()
	proto.Merge(status, outcome)
	status.EndedAtUnixMilliseconds = c.commit.UnixMilliseconds
	c.pendingChanges.Delete(change.id)
	c.queueLengths.addChanges(change, -1)
	change.dataset.pendingCount--
	change.leaveWriterQueue()
	for _, keys := range change.requestedKeys {
		change.dataset.pendingRanges.Delete(keys.start)
	}
	for _, id := range change.mergedIDs {
		c.mergedChanges.Delete(id)
	}
	c.recordEndedChange(change, status)
	c.observer.OnChangeUpdated(change)
	c.preserveChange(change)
	change.adds, change.removes = nil, nil
	c.updateChangeDigest(change)
}

func (c *Catalog) requireUndecidedChange(id uint64) (Change, error) {
	change := c.PendingChange(id)
	if change.IsZero() || change.IsDecided() {
		return Change{}, Errorf(Conflict, "change %d is not pending, or is already decided", id)
	}
	return change, nil
}

// CheckDecidable returns an error if an addition lacks anything for the decision, apart from replicas.
func (c Change) CheckDecidable() error {
	if c.awaitsPredecessor() {
		return Errorf(Conflict, "change %d follows an undecided change of its writer", c.id)
	}
	for _, version := range c.adds {
		if version.NeedsRoot() || version.AwaitsSchemaCheck() || version.AwaitsObjectCheck() || version.Object() == ObjectWrong {
			return Errorf(Conflict, "version %d of change %d lacks its root, its format or the check of its object", version.ID(), c.id)
		}
	}
	return nil
}

func (c *Catalog) applyDecideChange(id uint64) error {
	change, err := c.requireUndecidedChange(id)
	if err != nil {
		return err
	}
	if err := change.CheckDecidable(); err != nil {
		return err
	}
	c.preserveChange(change)
	change.decidedSequence, change.generation = c.sequence+1, c.reserveGeneration()
	c.updateChangeDigest(change)
	c.observer.OnChangeUpdated(change)
	return nil
}

// CanPublish reports whether no recovery from an archive with the records up to archivedSequence would undo
// the publication of a pending change. The deletion of a dataset also waits for its other decided changes.
func (c *Catalog) CanPublish(change Change, archivedSequence uint64) bool {
	return change.IsDecisionInForce() && change.decidedSequence <= archivedSequence && change.Predecessor().IsZero() &&
		(!change.deletesDataset || change.dataset.pendingCount == 1)
}

func (c *Catalog) applyPublishChange(id uint64) error {
	change := c.PendingChange(id)
	if change.IsZero() || !c.CanPublish(change, c.sequence) {
		return Errorf(Conflict, "change %d is not ready for its publication", id)
	}
	c.publishChange(change)
	return nil
}

func (c *Catalog) publishChange(change Change) {
	number, dataset := c.takeChangeNumber(change), change.dataset
	if change.deletesDataset {
		c.preserveChange(change)
		change.removes = slices.Collect(dataset.visible.Values())
		change.summarizeVersions()
	}
	// An opaque first chunk may have been a mistake, so its correction sets the format again.
	keepsFormat := dataset.hasExplicitFormat || dataset.visibleBytes > 0 && dataset.format != formatUnknown && dataset.format != formatOpaque
	restoresFormat := c.CommandVersion() >= 5 && change.mayRestoreFormat()
	for _, version := range change.removes {
		dataset.visible.Delete(version.start)
		dataset.accountVisible(version, -1)
		c.updateVersion(version, func() { version.markReplaced(number) })
		c.replaceParts(version, number)
	}
	for _, version := range change.adds {
		if !keepsFormat && !restoresFormat && dataset.visibleBytes == 0 && version.size > 0 {
			c.setDatasetFormat(dataset, version.Format())
		}
		dataset.addVisible(version)
		c.updateVersion(version, func() {
			version.phase, version.change, version.visibleFrom = Visible, Change{}, number
			// The repair of a wrong object may leave its keys unstamped.
			if replaced := selectOverlapping(change.removes, version.getKeys()); len(replaced) > 0 {
				version.stamp = replaced[0].stamp
			}
			if change.isCompaction {
				change.inheritHighestStamp(version)
				version.inheritRowsChangedAt(change.removes)
			}
		})
		c.publishParts(version)
	}
	if restoresFormat {
		c.setDatasetFormat(dataset, dataset.selectRestoredFormat())
	}
	c.stampKeys(change, number, change.writer.GetName())
	c.advanceFinalizedKey(change)
	if change.deletesDataset {
		dataset.writerRanges = nil
		dataset.isDeleted, dataset.deletedRangeDigest = true, 0
		dataset.deletedRanges.Clear()
		c.updateDatasetDigest(dataset)
		c.reportDataset(dataset)
	}
	c.endChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: number})
}

func (c *Catalog) applyCancelChange(effect *pb.CancelChange) error {
	id := effect.GetId()
	if change := c.findPendingChange(id); !change.IsZero() && !change.IsDecided() {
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
func (c *Catalog) cancelChange(change Change, outcome *pb.Change) {
	c.cancelChangeAt(change, outcome, c.takeStampNumber())
}

func (c *Catalog) cancelChangeAt(change Change, outcome *pb.Change, number uint64) {
	outcome.State, outcome.Snapshot = pb.ChangeState_CHANGE_STATE_CANCELLED, number
	c.stampKeys(change, number, "")
	c.abortChange(change, outcome)
}

func (c *Catalog) applyFailChange(id uint64, message string) error {
	change, err := c.requireUndecidedChange(id)
	if err == nil {
		c.abortChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_FAILED, Error: message})
	}
	return err
}

// abortChange also ends the later changes of the same writer.
func (c *Catalog) abortChange(change Change, outcome *pb.Change) {
	c.stopWriter(change, outcome)
	c.discardChange(change, outcome)
}

func (c *Catalog) discardChange(change Change, outcome *pb.Change) {
	for _, version := range change.adds {
		c.expireVersion(version)
	}
	c.endChange(change, outcome)
}
