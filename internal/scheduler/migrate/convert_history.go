package migrate

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file converts what the state remembers of ended changes, calls and uploads.

type history struct {
	outcomes map[uint64]*frozenpb.Change
	// details holds encoded frozenpb.ChangeDetails, in ID order.
	details [][]byte
	// records holds the deletions, tombstones, receipts and uploads.
	records []*frozenpb.CheckpointRecord
	// publications has the snapshot of each change that is known to have altered a chunk. Any other took no number.
	publications  map[uint64]uint64
	deletedRanges []*pb.DeletedRange
}

// collectRecord ignores versions, and the staged parts of unacknowledged requests.
func (h *history) collectRecord(record *frozenpb.CheckpointRecord) {
	switch contents := record.GetRecord().(type) {
	case *frozenpb.CheckpointRecord_Version, *frozenpb.CheckpointRecord_Staged:
	case *frozenpb.CheckpointRecord_ChangeDetails:
		h.details = append(h.details, contents.ChangeDetails)
	case *frozenpb.CheckpointRecord_Outcome:
		if h.outcomes == nil {
			h.outcomes = map[uint64]*frozenpb.Change{}
		}
		h.outcomes[contents.Outcome.GetId()] = contents.Outcome
	default:
		h.records = append(h.records, record)
	}
}

func (c *converter) addHistory() {
	c.addEndedChanges()
	var frozenHashes, collectedUploads []byte
	for _, record := range c.history.records {
		switch contents := record.GetRecord().(type) {
		case *frozenpb.CheckpointRecord_Receipt:
			receipt := copyMessage(c, contents.Receipt, &pb.IdempotencyReceipt{})
			c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_IdempotencyReceipt{IdempotencyReceipt: receipt}})
		case *frozenpb.CheckpointRecord_CallReceipt:
			receipt := copyMessage(c, contents.CallReceipt, &pb.CallReceipt{})
			c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_CallReceipt{CallReceipt: receipt}})
		case *frozenpb.CheckpointRecord_Upload:
			c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Upload{Upload: c.convertUpload(contents.Upload)}})
		case *frozenpb.CheckpointRecord_Tombstone:
			// A key is a hash, so its kind is unknown. One of another kind matches nothing in either set.
			if tombstone := contents.Tombstone; c.isInEffect(tombstone.GetChange()) || c.isCancelled(tombstone.GetChange()) {
				frozenHashes = append(frozenHashes, tombstone.GetKey()...)
			} else if tombstone.GetChange()|tombstone.GetVersion()|tombstone.GetSequence() == 0 && tombstone.GetUnixMicroseconds() == 0 {
				collectedUploads = append(collectedUploads, tombstone.GetKey()...)
			}
		case *frozenpb.CheckpointRecord_Deletion:
			c.collectDeletion(contents.Deletion)
		}
	}
	c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_FrozenHashes{FrozenHashes: frozenHashes}})
	c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_CollectedUploads{CollectedUploads: collectedUploads}})
	c.addDeletedRanges()
}

// isInEffect reports whether the change, or its last successor, is pending or visible, and its dataset has not been deleted since.
func (c *converter) isInEffect(id uint64) bool {
	for c.history.outcomes[id].GetState() == frozenpb.ChangeState_CHANGE_STATE_SUPERSEDED {
		id = c.history.outcomes[id].GetSupersededBy()
	}
	outcome := c.history.outcomes[id]
	if outcome.GetState() != frozenpb.ChangeState_CHANGE_STATE_VISIBLE {
		return c.pending.findChainRoot(id) != 0
	}
	return c.isOfCurrentDataset(outcome)
}

// isCancelled reports whether the retry of the change's job must be refused, as after a cancellation by this release.
func (c *converter) isCancelled(id uint64) bool {
	outcome := c.history.outcomes[id]
	return outcome.GetState() == frozenpb.ChangeState_CHANGE_STATE_CANCELLED && c.isOfCurrentDataset(outcome)
}

func (c *converter) isOfCurrentDataset(outcome *frozenpb.Change) bool {
	dataset := c.getCurrentDataset(outcome.GetDataset())
	return !dataset.GetDefinition().GetDeleted() && outcome.GetId() > dataset.GetPreviousDeletion()
}

func (c *converter) convertUpload(upload *frozenpb.UploadRecord) *pb.CatalogUpload {
	return &pb.CatalogUpload{
		Url: upload.GetUrl(), Size: upload.GetSize(), UsedAtNanoseconds: upload.GetUsedAtNanoseconds(), AwaitsSubmission: upload.GetAwaitsSubmission(),
		Collected: upload.GetCollected(), Inherited: upload.GetEpoch() != frozen.GetEpoch(c.number),
	}
}

func (c *converter) addEndedChanges() {
	details := map[uint64]*frozenpb.ChangeDetails{}
	c.history.publications = map[uint64]uint64{}
	for _, encoded := range c.history.details {
		decoded := &frozenpb.ChangeDetails{}
		c.recordError(proto.Unmarshal(encoded, decoded))
		details[decoded.GetStatus().GetId()] = decoded
	}
	for _, id := range slices.Sorted(maps.Keys(c.history.outcomes)) {
		status := copyMessage(c, cmp.Or(details[id].GetStatus(), c.history.outcomes[id]), &pb.Change{})
		status.Unchanged = details[id] != nil && status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE && status.GetAddedCount()+status.GetRemovedCount() == 0
		if status.GetAddedCount()+status.GetRemovedCount() > 0 {
			c.history.publications[id] = status.GetSnapshot()
		}
		contents := c.convertContents(id, details[id].GetContents())
		c.collectRemovals(status, contents)
		encoded, err := proto.Marshal(contents)
		c.recordError(err)
		c.addEndedChange(status, encoded)
	}
	for _, change := range c.pending.held {
		c.addEndedChange(&pb.Change{
			Id: change.GetId(), Dataset: change.GetDataset(), State: pb.ChangeState_CHANGE_STATE_FAILED, Error: heldChangeMessage,
			AddedCount: uint32(len(change.GetAdds())), RemovedCount: uint32(len(change.GetRemoves())),
			Author: change.GetAuthor(), SubmittedAtUnixMilliseconds: change.GetSubmittedAtUnixMilliseconds(),
		}, nil)
	}
}

func (c *converter) addEndedChange(status *pb.Change, contents []byte) {
	encoded, err := proto.Marshal(&pb.EndedChange{Status: status, Contents: contents})
	c.recordError(err)
	c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_EndedChange{EndedChange: encoded}})
}

// convertContents takes an encoded frozenpb.ChangeContents.
func (c *converter) convertContents(changeID uint64, encoded []byte) *pb.RevertContents {
	stored, contents := &frozenpb.ChangeContents{}, &pb.RevertContents{}
	c.recordError(proto.Unmarshal(encoded, stored))
	for _, added := range stored.GetAdded() {
		contents.Added = append(contents.Added, &pb.KeyRange{Start: added.GetStart(), End: added.GetEnd()})
	}
	for _, removed := range stored.GetRemoved() {
		version := c.convertVersion(removed)
		if changeID <= c.header.GetLastUndatedChange() {
			// Command version 2 did not record whether the root came from votes.
			version.Root = nil
		}
		contents.Removed = append(contents.Removed, version)
	}
	return contents
}
