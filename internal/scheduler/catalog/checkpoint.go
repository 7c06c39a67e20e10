package catalog

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/scheduler/usage"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// checkpointBatchSize limits the versions or changes read for each acquisition of the lock.
	checkpointBatchSize = 512
	// maxDeferredRows are written together, because each run of single records interrupts the parallel decoding of pages.
	maxDeferredRows = 1 << 14
	hashesPerRecord = 4096
)

type checkpointRecord = pb.CatalogCheckpointRecord

// Checkpoint is a copy-on-write view of a catalog.
type Checkpoint struct {
	catalog        *Catalog
	header         *pb.CatalogHeader
	commandVersion uint32
	datasets       []*pb.CatalogDataset
	deletedRanges  []*btree.Map[int64, stampedRange]
	versions       preservedTable[Version, versionRow]
	changes        preservedTable[Change, changeRow]

	// historyQueues has those of altering changes, appends and unchanged requests.
	historyQueues       [3]*btree.Map[uint64, historyEntry]
	idempotencyReceipts *btree.BTreeG[idempotencyReceipt]
	callReceipts        *btree.BTreeG[*callReceipt]
	uploads             *btree.Map[string, upload]
	collectedUploads    *btree.Map[uint64, truncatedHash]
	frozenHashes        []truncatedHash
	writers             *btree.Map[string, *pb.Writer]
	invitations         *btree.Map[string, *pb.Invitation]
	ledger              usage.Ledger
}

// preservedTable is a view of entries that are modified in place.
type preservedTable[Handle, T any] struct {
	entries idtable.View[Handle]
	getRow  func(Handle) *T
	// originals has a copy of each entry that has been modified since the view began.
	originals map[*T]*T
}

func newPreservedTable[Handle, T any](entries idtable.View[Handle], getRow func(Handle) *T) preservedTable[Handle, T] {
	return preservedTable[Handle, T]{entries, getRow, map[*T]*T{}}
}

func (t preservedTable[Handle, T]) preserveEntry(entry *T) {
	if t.originals[entry] == nil {
		t.originals[entry] = new(*entry)
	}
}

// iterateBatches allocates nothing under the lock, where assisting the garbage collector would delay Apply.
// A batch is valid until the next is yielded.
func (t preservedTable[Handle, T]) iterateBatches(lock sync.Locker) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		batch := make([]T, checkpointBatchSize)
		t.entries(func(handles []Handle) bool {
			lock.Lock()
			for index, handle := range handles {
				entry := t.getRow(handle)
				batch[index] = *cmp.Or(t.originals[entry], entry)
			}
			lock.Unlock()
			return yield(batch[:len(handles)])
		})
	}
}

func (c *Catalog) preserveVersion(version Version) {
	for _, checkpoint := range c.checkpoints {
		checkpoint.versions.preserveEntry(version.versionRow)
	}
}

func (c *Catalog) preserveChange(change Change) {
	for _, checkpoint := range c.checkpoints {
		checkpoint.changes.preserveEntry(change.changeRow)
	}
}

// BeginCheckpoint needs the same lock as Apply. Its time does not depend on the number of chunks.
func (c *Catalog) BeginCheckpoint() *Checkpoint {
	checkpoint := &Checkpoint{
		catalog: c, commandVersion: c.commandVersion,
		header: &pb.CatalogHeader{
			ClusterId: c.clusterID, Sequence: c.sequence, LastNumber: c.lastNumber, LastVersion: c.lastVersion, LastChange: c.lastChange, LastDataset: c.lastDataset,
			History: c.encodeLineage(), CommitAges: c.commitAges, ServedBatches: c.servedBatches,
			Settings: c.settings.ToProto(), HeldRetentionNanoseconds: int64(c.heldRetention), HeldSince: c.heldSince,
			RevokedNodes: c.revoked, DrainedWorkers: c.drained.byAge.Values(), Archive: c.archive, EpochStart: c.epochStart, LostHistories: c.lostHistories,
			Recovery:  c.recovery,
			EpochEnds: c.epochEnds, RolledBackNumber: c.rolledBackNumber, NodeHasReported: c.hasNodeReported,
			Roster: c.roster, RecoveredSequence: c.recoveredSequence, PartsEnabled: c.arePartsEnabled, CreatedWithParts: c.wasCreatedWithParts,
		},
		versions:            newPreservedTable(c.versions.TakeView(), func(version Version) *versionRow { return version.versionRow }),
		changes:             newPreservedTable(slices.Chunk(c.pendingChanges.Values(), checkpointBatchSize), func(change Change) *changeRow { return change.changeRow }),
		historyQueues:       [...]*btree.Map[uint64, historyEntry]{c.history.altering.entries.Copy(), c.history.appends.entries.Copy(), c.history.unchanged.entries.Copy()},
		idempotencyReceipts: c.history.receiptsByChange.Copy(),
		callReceipts:        c.calls.byAge.Copy(),
		uploads:             c.uploads.Copy(),
		collectedUploads:    c.collectedUploads.byAge.Copy(),
		frozenHashes:        c.frozenHashes,
		writers:             c.writers.Copy(),
		invitations:         c.invitations.Copy(),
		ledger:              c.ledger.Copy(),
	}
	for _, dataset := range c.datasets.Scan {
		checkpoint.datasets = append(checkpoint.datasets, dataset.toRecord())
		checkpoint.deletedRanges = append(checkpoint.deletedRanges, dataset.deletedRanges.Copy())
	}
	c.checkpoints = append(c.checkpoints, checkpoint)
	return checkpoint
}

// Release ends the view. It needs the same lock as Apply.
func (c *Checkpoint) Release() {
	c.catalog.checkpoints = slices.DeleteFunc(c.catalog.checkpoints, func(other *Checkpoint) bool { return other == c })
}

// Sequence is that of the last record that the checkpoint includes.
func (c *Checkpoint) Sequence() uint64 { return c.header.GetSequence() }

// CommandVersion is that of the catalog.
func (c *Checkpoint) CommandVersion() uint32 { return c.commandVersion }

// Records may run concurrently with Apply, whose lock it takes briefly. A record is valid until the next is yielded.
func (c *Checkpoint) Records(lock sync.Locker) iter.Seq[*pb.CatalogCheckpointRecord] {
	return func(yield func(*checkpointRecord) bool) {
		isOpen := true
		emit := func(record *checkpointRecord) bool {
			isOpen = isOpen && yield(record)
			return isOpen
		}
		emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_Header{Header: c.header}})
		if c.commandVersion > BaseCommandVersion {
			emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_CommandVersion{CommandVersion: c.commandVersion}})
		}
		c.emitDatasets(emit)
		c.emitVersions(lock, emit)
		for rows := range c.changes.iterateBatches(lock) {
			for index := range rows {
				emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_PendingChange{PendingChange: Change{&rows[index]}.toRecord()}})
			}
		}
		c.emitHistory(emit)
		for _, writer := range c.writers.Scan {
			emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_Writer{Writer: writer}})
		}
		for _, invitation := range c.invitations.Scan {
			emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_Invitation{Invitation: invitation}})
		}
		for account := range c.ledger.Accounts() {
			emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_UsageAccount{UsageAccount: account}})
		}
		c.uploads.Scan(func(_ string, entry upload) bool {
			return emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_Upload{Upload: entry.toRecord()}})
		})
		for hashes := range slices.Chunk(c.collectedUploads.Values(), hashesPerRecord) {
			emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_CollectedUploads{CollectedUploads: concatenateHashes(hashes)}})
		}
		for hashes := range slices.Chunk(c.frozenHashes, hashesPerRecord) {
			emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_FrozenHashes{FrozenHashes: concatenateHashes(hashes)}})
		}
	}
}

func (c *Checkpoint) emitVersions(lock sync.Locker, emit func(*checkpointRecord) bool) {
	page, contents := &pb.CatalogCheckpointRecord_VersionPage{}, &pb.CatalogVersion{}
	pageRecord, versionRecord := &checkpointRecord{Record: page}, &checkpointRecord{Record: &pb.CatalogCheckpointRecord_Version{Version: contents}}
	var deferredRows []versionRow
	emitDeferredRows := func() {
		for index := range deferredRows {
			Version{&deferredRows[index]}.fillRecord(contents)
			emit(versionRecord)
		}
		deferredRows = deferredRows[:0]
	}
	for rows := range c.versions.iterateBatches(lock) {
		if page.VersionPage = appendVersionPage(page.VersionPage[:0], rows); !emit(pageRecord) {
			return
		}
		for index := range rows {
			if !rows[index].fitsPage() {
				deferredRows = append(deferredRows, rows[index])
			}
		}
		if len(deferredRows) >= maxDeferredRows {
			emitDeferredRows()
		}
	}
	emitDeferredRows()
}

func (c *Checkpoint) emitDatasets(emit func(*checkpointRecord) bool) {
	for index, dataset := range c.datasets {
		emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_Dataset{Dataset: dataset}})
		c.deletedRanges[index].Scan(func(_ int64, deleted stampedRange) bool {
			return emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_DeletedRange{DeletedRange: &pb.DeletedRange{
				Dataset: dataset.GetId(), Start: deleted.start, End: deleted.end, Stamp: deleted.stamp.number, StampChange: deleted.stamp.change,
			}}})
		})
	}
}

func (c *Checkpoint) emitHistory(emit func(*checkpointRecord) bool) {
	emitEntry := func(entry historyEntry) bool {
		encoded := marshalMessage(&pb.EndedChange{Status: entry.decodeStatus(), Contents: entry.contents, StampedKeys: entry.stampedKeys, IsAppend: entry.isAppend})
		return emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_EndedChange{EndedChange: encoded}})
	}
	iterateInOrder(c.historyQueues[0], c.historyQueues[1], false)(emitEntry)
	c.historyQueues[2].Scan(func(_ uint64, entry historyEntry) bool { return emitEntry(entry) })
	c.idempotencyReceipts.Scan(func(receipt idempotencyReceipt) bool {
		return emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_IdempotencyReceipt{IdempotencyReceipt: &pb.IdempotencyReceipt{
			KeyHigh: receipt.keyHigh, KeyLow: receipt.keyLow, RequestHash: receipt.requestHash, Change: receipt.change,
		}}})
	})
	c.callReceipts.Scan(func(receipt *callReceipt) bool {
		return emit(&checkpointRecord{Record: &pb.CatalogCheckpointRecord_CallReceipt{CallReceipt: receipt.toRecord()}})
	})
}

func concatenateHashes(hashes []truncatedHash) (encoded []byte) {
	for _, hash := range hashes {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}
