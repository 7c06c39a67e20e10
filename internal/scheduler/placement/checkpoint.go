package placement

import (
	"iter"
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// expiredBatchSize is the number of expired versions read for each acquisition of the lock.
const expiredBatchSize = 256

// Checkpoint is a copy-on-write view of the state at one moment. It is read
// while the state goes on applying commands. Package checkpoint has its stored formats.
type Checkpoint struct {
	state    *State
	catalog  *catalog.Checkpoint
	sequence uint64
	header   *pb.CheckpointHeader
	workers  []*pb.WorkerRecord
	// Of workersBySlot, only the IDs are read.
	workersBySlot []Worker
	versions      idtable.View[Version]
	// preserved holds the original of each version that has changed since.
	preserved  map[Version]versionCopy
	unarchived []*pb.CatalogRecord
	staged     []*pb.StagedEffect
}

// versionCopy needs no lock: of the catalog's version, it reads only the ID, unless that is expired and so immutable.
type versionCopy struct {
	versionRow
	isExpired bool
}

// BeginCheckpoint takes time in proportion to the workers and pending changes, not
// to the catalog. Like Release, it needs the exclusive access that Apply needs.
func (s *State) BeginCheckpoint() *Checkpoint {
	checkpoint := &Checkpoint{
		state: s, catalog: s.catalog.BeginCheckpoint(), sequence: s.catalog.Sequence(),
		header: &pb.CheckpointHeader{
			Number: s.number, Term: s.term, Watermark: s.watermark, LastWorker: s.lastWorker, HistoryStart: s.historyStart, Restoring: s.restoring, RecoveryEnd: s.recoveryEnd,
			Gateways: s.gateways, SilentGateways: s.silentGateways, ElapsedNanoseconds: int64(s.elapsed), CommitTimes: s.commitTimes,
			FenceNumber:                 s.fenceNumber,
			ExtendedLeaseEndNanoseconds: int64(s.extendedLeaseEnd),
			Reservations:                encodeReservations(s.reservations), CommitCount: s.commitCount,
			UsageHourUnixSeconds: s.usageHour, ServedBatches: s.servedBatches,
		},
		versions: s.versions.TakeView(), workersBySlot: slices.Clone(s.context.workers),
		preserved: map[Version]versionCopy{}, unarchived: s.unarchived, staged: s.staged.Values(),
	}
	if s.routedSettings != s.Settings() {
		checkpoint.header.RoutedSettings = s.routedSettings.ToProto()
	}
	for worker := range s.Workers() {
		checkpoint.workers = append(checkpoint.workers, worker.toRecord())
	}
	for change := range s.PendingChanges() {
		if change.started {
			checkpoint.header.StartedChanges = append(checkpoint.header.StartedChanges, change.ID())
		}
	}
	s.checkpoints = append(s.checkpoints, checkpoint)
	return checkpoint
}

// Release stops preserving the checkpoint. The caller holds the state's lock.
func (c *Checkpoint) Release() {
	c.catalog.Release()
	c.state.checkpoints = slices.DeleteFunc(c.state.checkpoints, func(other *Checkpoint) bool { return other == c })
}

// Sequence is that of the catalog's last record.
func (c *Checkpoint) Sequence() uint64 { return c.sequence }

// CommandVersion is that of the state.
func (c *Checkpoint) CommandVersion() uint32 { return c.catalog.CommandVersion() }

// Number is the newest commit number.
func (c *Checkpoint) Number() uint64 { return c.header.GetNumber() }

// CatalogRecords yields the catalog. A record is valid until the next one. The caller does not
// hold lock, which excludes Apply; the iteration takes it briefly, many times.
func (c *Checkpoint) CatalogRecords(lock sync.Locker) iter.Seq[*pb.CatalogCheckpointRecord] {
	return c.catalog.Records(lock)
}

// Records is like CatalogRecords, for the rest of the state.
func (c *Checkpoint) Records(lock sync.Locker) iter.Seq[*pb.CheckpointRecord] {
	return func(yield func(*pb.CheckpointRecord) bool) {
		isActive := true
		emit := func(record *pb.CheckpointRecord) bool {
			isActive = isActive && yield(record)
			return isActive
		}
		emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Header{Header: c.header}})
		for _, worker := range c.workers {
			emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Worker{Worker: worker}})
		}
		c.emitPlacements(lock, emit)
		for _, record := range c.unarchived {
			emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Unarchived{Unarchived: record}})
		}
		for _, staged := range c.staged {
			emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Staged{Staged: staged}})
		}
	}
}

func (c *Checkpoint) preserveVersion(version Version) {
	if _, isPreserved := c.preserved[version]; !isPreserved {
		original := versionCopy{*version.versionRow, version.Phase() == catalog.Expired}
		original.replicas = slices.Clone(version.replicas)
		c.preserved[version] = original
	}
}

// versionBatch holds copies of versions. Their replicas are slices of replicas. It is reused, because
// an allocation under the lock would have to assist the garbage collector, and so delay Apply.
type versionBatch struct {
	versions []versionCopy
	replicas []replicaRow
}

// readVersions replaces the batch by the checkpoint's contents of versions.
func (c *Checkpoint) readVersions(lock sync.Locker, versions []Version, batch *versionBatch) {
	batch.versions, batch.replicas = batch.versions[:0], batch.replicas[:0]
	lock.Lock()
	defer lock.Unlock()
	for _, version := range versions {
		copied, isPreserved := c.preserved[version]
		if !isPreserved {
			copied = versionCopy{*version.versionRow, version.Phase() == catalog.Expired}
			offset := len(batch.replicas)
			batch.replicas = append(batch.replicas, version.replicas...)
			copied.replicas = batch.replicas[offset:]
		}
		batch.versions = append(batch.versions, copied)
	}
}

// emitPlacements writes the expired versions last, because a single record interrupts the parallel decoding of pages.
func (c *Checkpoint) emitPlacements(lock sync.Locker, emit func(*pb.CheckpointRecord) bool) {
	var batch versionBatch
	var expired []Version
	page := &pb.CheckpointRecord_PlacementPage{}
	pageRecord := &pb.CheckpointRecord{Record: page}
	for versions := range c.versions {
		c.readVersions(lock, versions, &batch)
		if page.PlacementPage = appendPlacementPage(page.PlacementPage[:0], batch.versions, c.workersBySlot); !emit(pageRecord) {
			return
		}
		for index, version := range versions {
			if batch.versions[index].isExpired {
				expired = append(expired, version)
			}
		}
	}
	for versions := range slices.Chunk(expired, expiredBatchSize) {
		c.readVersions(lock, versions, &batch)
		for index := range versions {
			emit(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Placement{Placement: Version{&batch.versions[index].versionRow}.toExpiredRecord(c.workersBySlot)}})
		}
	}
}

func (v Version) toExpiredRecord(workers []Worker) *pb.PlacementRecord {
	record := &pb.PlacementRecord{Version: v.ID(), ExtraReplicas: uint32(v.extraReplicas), SchedulerChecksObject: v.hasSchedulerCheck, Expired: &pb.CatalogVersion{Size: v.Size()}}
	if !v.Dataset().IsZero() {
		record.Expired = catalog.EncodeVersion(v.catalogVersion)
	}
	for replica := range v.Replicas() {
		decoded := replica.decodeRecord(workers)
		record.Replicas = append(record.Replicas, &pb.ReplicaRecord{
			Worker: decoded.worker.id, State: decoded.state, Reason: decoded.reason, Since: decoded.since, SourceWorker: decoded.source, SizeDifference: decoded.sizeDifference,
		})
	}
	return record
}

func (w Worker) toRecord() *pb.WorkerRecord {
	return &pb.WorkerRecord{
		Id: w.id, Incarnation: w.incarnation, Status: w.ToStatus(), LastRemoval: w.lastRemoval,
		SuspectSince: w.suspectSince, SuspectNanoseconds: int64(w.suspectDuration), ExtendedLeaseEndNanoseconds: int64(w.extendedLeaseEnd),
		QuarantineCount: w.quarantineCount, QuarantineChangedAtNanoseconds: int64(w.quarantineChangedAt),
		DrainStartedAtNanoseconds: int64(w.drainStartedAt), Usage: w.openUsage.toRecord(),
		Registration: &pb.Registration{Name: w.name, Operator: w.Operator(), Session: w.session, Spec: w.spec},
	}
}
