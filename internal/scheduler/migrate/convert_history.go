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
	deletedRanges := map[uint64][]*pb.KeyRange{}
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
			if tombstone := contents.Tombstone; c.isInEffect(tombstone.GetChange()) {
				frozenHashes = append(frozenHashes, tombstone.GetKey()...)
			} else if tombstone.GetChange()|tombstone.GetVersion()|tombstone.GetSequence() == 0 && tombstone.GetUnixMicroseconds() == 0 {
				collectedUploads = append(collectedUploads, tombstone.GetKey()...)
			}
		case *frozenpb.CheckpointRecord_Deletion:
			id := c.getCurrentDataset(contents.Deletion.GetDataset()).GetId()
			deletedRanges[id] = append(deletedRanges[id], c.listDeletedRanges(contents.Deletion)...)
		}
	}
	c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_FrozenHashes{FrozenHashes: frozenHashes}})
	c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_CollectedUploads{CollectedUploads: collectedUploads}})
	for _, id := range slices.Sorted(maps.Keys(deletedRanges)) {
		for _, keys := range joinRanges(deletedRanges[id]) {
			deleted := &pb.DeletedRange{Dataset: id, Start: keys.GetStart(), End: keys.GetEnd(), Stamp: c.number}
			c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_DeletedRange{DeletedRange: deleted}})
		}
	}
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
	dataset := c.getCurrentDataset(outcome.GetDataset())
	return !dataset.GetDefinition().GetDeleted() && id > dataset.GetPreviousDeletion()
}

// listDeletedRanges returns nothing for a deletion that is no longer in effect.
func (c *converter) listDeletedRanges(deletion *frozenpb.DeletionRecord) (ranges []*pb.KeyRange) {
	isInEffect := c.isInEffect(deletion.GetChange())
	if dataset := c.getCurrentDataset(deletion.GetDataset()); deletion.GetBeginning() != nil {
		// It found no chunk, and so made no change.
		isInEffect = !dataset.GetDefinition().GetDeleted() && deletion.GetBeginning().GetChange() >= dataset.GetPreviousDeletion()
	}
	for _, keys := range deletion.GetRanges() {
		if isInEffect {
			ranges = append(ranges, &pb.KeyRange{Start: keys.GetStart(), End: keys.GetEnd()})
		}
	}
	return ranges
}

func (c *converter) convertUpload(upload *frozenpb.UploadRecord) *pb.CatalogUpload {
	return &pb.CatalogUpload{
		Url: upload.GetUrl(), Size: upload.GetSize(), UsedAtNanoseconds: upload.GetUsedAtNanoseconds(), AwaitsSubmission: upload.GetAwaitsSubmission(),
		Collected: upload.GetCollected(), Inherited: upload.GetEpoch() != frozen.GetEpoch(c.number),
	}
}

func (c *converter) addEndedChanges() {
	details := map[uint64]*frozenpb.ChangeDetails{}
	for _, encoded := range c.history.details {
		decoded := &frozenpb.ChangeDetails{}
		c.recordError(proto.Unmarshal(encoded, decoded))
		details[decoded.GetStatus().GetId()] = decoded
	}
	for _, id := range slices.Sorted(maps.Keys(c.history.outcomes)) {
		status := copyMessage(c, cmp.Or(details[id].GetStatus(), c.history.outcomes[id]), &pb.Change{})
		status.Unchanged = details[id] != nil && status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE && status.GetAddedCount()+status.GetRemovedCount() == 0
		c.addEndedChange(status, c.convertContents(id, details[id].GetContents()))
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

// convertContents turns an encoded frozenpb.ChangeContents into an encoded pb.RevertContents.
func (c *converter) convertContents(changeID uint64, encoded []byte) []byte {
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
	encoded, err := proto.Marshal(contents)
	c.recordError(err)
	return encoded
}
