package frozen

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/tidwall/btree"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// A checkpoint or backup is a line that names the format and its version, followed
// by a gzip stream of length-delimited pb.CheckpointRecord. The format version is the
// command version, so that every scheduler of a cluster can read it.
const (
	formatLine       = "chunksched %s %d\n"
	checkpointFormat = "checkpoint"
	backupFormat     = "backup"
)

// Checkpoint is a copy-on-write view of the state at one moment. It is encoded
// while the state goes on applying commands.
type Checkpoint struct {
	state          *State
	commandVersion uint32
	header         *pb.CheckpointHeader
	workers        []*pb.WorkerRecord
	versions       *btree.Map[uint64, *Version]
	// preserved holds the original of each version that has changed since.
	preserved map[*Version]*Version
	changes   []Change
	history   changeHistory
	uploads   *btree.Map[string, upload]
	staged    *btree.Map[uint64, staging]
	calls     *btree.BTreeG[*callReceipt]
}

// BeginCheckpoint takes time in proportion to the workers and pending changes, not
// to the catalog. Like Release, it needs the exclusive access that Apply needs.
func (s *State) BeginCheckpoint() *Checkpoint {
	checkpoint := &Checkpoint{
		state:          s,
		commandVersion: s.commandVersion,
		header: &pb.CheckpointHeader{
			ClusterId: s.clusterID, Number: s.number, Term: s.term, Watermark: s.watermark,
			LastVersion: s.lastVersion, LastChange: s.lastChange, LastWorker: s.lastWorker, HistoryStart: s.historyStart,
			Settings: s.encodeSettings(), HeldRetentionNanoseconds: int64(s.heldRetention), HeldSince: s.heldSince,
			Restoring: s.restoring, LostNumber: s.lostNumber, RevokedNodes: s.revoked, Gateways: s.gateways, SilentGateways: s.silentGateways, DrainedWorkers: s.drainedWorkers,
			LastAmbiguousChange: s.lastAmbiguousChange, RestoreForced: s.isRestoreForced, RevocationsUnknown: s.areRevocationsUnknown, EpochChanges: s.epochChanges,
			PublishersPaused: s.arePublishersPaused, RestoreStart: s.restoreStart, RestoreEnd: s.restoreEnd, LastUndatedChange: s.lastUndatedChange,
			ProofsRequired: s.proofsRequired, ElapsedNanoseconds: int64(s.elapsed), CommitTimes: s.commitTimes,
		},
		versions:  s.versions.ordered.Copy(),
		preserved: map[*Version]*Version{},
		history:   s.history.clone(),
		uploads:   s.uploads.Copy(),
		staged:    s.staged.Copy(),
		calls:     s.calls.byAge.Copy(),
	}
	for dataset := range iterateValues(s.datasets.Scan) {
		checkpoint.header.DatasetDeletions = append(checkpoint.header.DatasetDeletions, dataset.deletedBy)
		checkpoint.header.Datasets = append(checkpoint.header.Datasets, dataset.ToProto())
		if s.HasVersion3() {
			checkpoint.header.DatasetKeyGenerations = append(checkpoint.header.DatasetKeyGenerations, dataset.keyGeneration)
			checkpoint.header.DatasetExplicitFormats = append(checkpoint.header.DatasetExplicitFormats, dataset.hasExplicitFormat)
			checkpoint.header.FormerKeyFields = append(checkpoint.header.FormerKeyFields, dataset.formerKeyFields...)
		}
	}
	for worker := range s.Workers() {
		checkpoint.workers = append(checkpoint.workers, &pb.WorkerRecord{
			Id: worker.ID, Incarnation: worker.Incarnation, Status: worker.ToStatus(), LastRemoval: worker.LastRemoval,
			SuspectSince: worker.suspectSince, SuspectNanoseconds: int64(worker.SuspectDuration),
			QuarantineCount: worker.QuarantineCount, QuarantineChangedAtNanoseconds: int64(worker.QuarantineChangedAt),
			DrainStartedAtNanoseconds: int64(worker.DrainStartedAt),
			Registration:              &pb.Registration{Name: worker.Name, Operator: worker.Operator, Session: worker.Session, Spec: worker.Spec},
		})
	}
	for change := range s.PendingChanges() {
		checkpoint.changes = append(checkpoint.changes, *change)
	}
	s.checkpoints = append(s.checkpoints, checkpoint)
	return checkpoint
}

// Release stops preserving the checkpoint. The caller holds the state's lock.
func (c *Checkpoint) Release() {
	c.state.checkpoints = slices.DeleteFunc(c.state.checkpoints, func(other *Checkpoint) bool { return other == c })
}

// Encode writes the whole state for Decode. The caller does not hold lock, which
// excludes Apply; Encode takes it briefly, many times.
func (c *Checkpoint) Encode(writer io.Writer, lock sync.Locker) error {
	return c.encode(writer, lock, checkpointFormat)
}

// EncodeBackup is like Encode, but writes no replica records, for DecodeBackup.
func (c *Checkpoint) EncodeBackup(writer io.Writer, lock sync.Locker) error {
	return c.encode(writer, lock, backupFormat)
}

func (c *Checkpoint) encode(writer io.Writer, lock sync.Locker, format string) error {
	return encodeFormat(writer, format, c.commandVersion, c.iterateRecords(lock, format == backupFormat))
}

func encodeFormat(writer io.Writer, format string, formatVersion uint32, records iter.Seq[*pb.CheckpointRecord]) error {
	if _, err := fmt.Fprintf(writer, formatLine, format, formatVersion); err != nil {
		return err
	}
	compressor, err := gzip.NewWriterLevel(writer, gzip.BestSpeed)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(compressor, 1<<16)
	for record := range records {
		// Unlike protodelim.MarshalTo, this allocates nothing for a record that fits the buffer.
		data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(protowire.AppendVarint(buffer.AvailableBuffer(), uint64(proto.Size(record))), record)
		if err == nil {
			_, err = buffer.Write(data)
		}
		if err != nil {
			return err
		}
	}
	if err := buffer.Flush(); err != nil {
		return err
	}
	return compressor.Close()
}

func (c *Checkpoint) iterateRecords(lock sync.Locker, isBackup bool) iter.Seq[*pb.CheckpointRecord] {
	return func(yield func(*pb.CheckpointRecord) bool) {
		active := true
		emit := func(record *pb.CheckpointRecord) bool {
			active = active && yield(record)
			return active
		}
		emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Header{Header: c.header}})
		for _, worker := range c.workers {
			emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Worker{Worker: worker}})
		}
		c.iterateVersionRecords(lock, isBackup)(emit)
		for i := range c.changes {
			emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_PendingChange{PendingChange: c.changes[i].toRecord()}})
		}
		c.history.recent.Scan(func(_ uint64, details changeDetails) bool { return emit(details.toRecord(c.commandVersion)) })
		c.uploads.Scan(func(_ string, entry upload) bool {
			return emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Upload{Upload: entry.toRecord()}})
		})
		c.history.outcomes.Scan(func(id uint64, ending outcome) bool {
			return emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Outcome{Outcome: ending.toProto(id)}})
		})
		c.history.receipts.Scan(func(entry receipt) bool {
			record := &pb.ReceiptRecord{KeyHigh: entry.keyHigh, KeyLow: entry.keyLow, RequestHash: entry.requestHash, Change: entry.change}
			return emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Receipt{Receipt: record}})
		})
		c.history.tombstones.Scan(func(entry tombstone) bool {
			record := &pb.TombstoneRecord{Key: entry.key[:], Change: entry.change, Version: entry.version, Sequence: entry.sequence, UnixMicroseconds: entry.unixMicroseconds}
			return emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Tombstone{Tombstone: record}})
		})
		c.history.deletions.Scan(func(changeID uint64, entry deletion) bool {
			return emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Deletion{Deletion: entry.toRecord(changeID)}})
		})
		iterateCallReceiptRecords(c.calls)(emit)
		c.staged.Scan(func(id uint64, entry staging) bool {
			for index := range entry.parts {
				emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Staged{Staged: entry.toRecord(id, index)}})
			}
			return active
		})
		emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_End{End: true}})
	}
}

func (c *Change) toRecord() *pb.PendingChangeRecord {
	record := &pb.PendingChangeRecord{
		Id: c.ID, Dataset: c.Dataset.Name, Priority: c.Priority, Started: c.Started, Held: c.isHeld,
		SkippedCount: c.skippedCount, SkipReason: c.skipReason, NewObjects: c.NewObjects, NeedsRows: c.needsRows,
		Author: c.author, SubmittedAtUnixMilliseconds: c.submittedAt, Reverts: c.reverts, RevertTargets: c.revertTargets, Irreversible: c.isIrreversible,
		RequestedRanges: encodeRanges(c.requestedKeys), AlteredRanges: encodeRanges(c.alteredKeys), Conditional: c.isConditional, FirstProtectedVersion: c.firstProtectedID,
	}
	for _, version := range c.Adds {
		record.Adds = append(record.Adds, version.ID)
	}
	for _, version := range c.Removes {
		record.Removes = append(record.Removes, version.ID)
	}
	for _, dependency := range c.dependencies {
		record.Dependencies = append(record.Dependencies, dependency.ID)
	}
	return record
}

// IterateVersion3Records yields the records that the checkpoint has once command version 3 is committed.
// A record is valid until the next one. The caller does not hold lock.
func (c *Checkpoint) IterateVersion3Records(lock sync.Locker) (iter.Seq[*pb.CheckpointRecord], error) {
	if c.commandVersion == CommandVersion {
		return c.iterateRecords(lock, false), nil
	}
	// The copy also lacks what no checkpoint of an earlier version stores, which differs between replicas.
	var encoded bytes.Buffer
	if err := c.Encode(&encoded, lock); err != nil {
		return nil, err
	}
	copied, err := Decode(&encoded)
	if err != nil {
		return nil, err
	}
	copied.commandVersion = CommandVersion
	copied.migrateBackup(c.commandVersion)
	return copied.BeginCheckpoint().iterateRecords(&sync.Mutex{}, false), nil
}
