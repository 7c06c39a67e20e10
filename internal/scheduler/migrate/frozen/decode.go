package frozen

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// Decode reads what Checkpoint.Encode wrote.
func Decode(reader io.Reader) (*State, error) {
	return decodeFormat(reader, checkpointFormat)
}

// DecodeBackup reads what Checkpoint.EncodeBackup wrote, and returns a restoring
// state in an epoch above both the backup's and that of current. Its deletions
// are paused, and its workers have to register again.
func DecodeBackup(reader io.Reader, current *State) (*State, error) {
	return DecodeBackupWithOptions(reader, current, nil)
}

// DecodeBackupWithOptions takes nil options below command version 3.
func DecodeBackupWithOptions(reader io.Reader, current *State, options *pb.RestoreOptions) (*State, error) {
	s, err := decodeFormat(reader, backupFormat)
	if err != nil {
		return nil, err
	}
	epoch := GetEpoch(max(s.number, current.number)) + 1
	if epoch > maxEpoch {
		return nil, Errorf(Conflict, "the limit of %d restores is reached", maxEpoch)
	}
	epoch = max(epoch, min(options.GetNodeEpoch()+1, maxEpoch))
	var counter uint64
	if options != nil {
		counter = ComputeRestoredCounter(options.GetUnixMilliseconds(), s.number, current.number)
	}
	s.restoring, s.settings.PauseDeletions = true, true
	s.watermark, s.gateways, s.silentGateways, s.commitTimes = 0, nil, nil, nil
	backupRestoreStart := s.restoreStart
	// Both are one-way, and nodes may have seen the current values, unless those are another cluster's.
	isOtherCluster, backupVersion := current.HasVersion3() && current.clusterID != s.clusterID, s.commandVersion
	s.commandVersion, s.proofsRequired = max(s.commandVersion, current.commandVersion), s.proofsRequired || current.proofsRequired && !isOtherCluster
	if current.HasVersion3() {
		s.restoreStart, s.restoreEnd = &pb.HistoryPosition{Change: s.lastChange, UnixMicroseconds: time.UnixMilli(options.GetUnixMilliseconds()).UnixMicro()}, nil
	}
	s.number = s.enterEpoch(epoch, counter)
	s.isRestoreForced, s.arePublishersPaused = options.GetForce(), false
	// Nodes discard their former revocations when a restore ends, so a second vote cannot recover them.
	s.areRevocationsUnknown = s.areRevocationsUnknown || current.areRevocationsUnknown && !isOtherCluster
	s.usesSecondReleaseRules, s.lostNumber = current.usesSecondReleaseRules, 0
	s.staged.Clear()
	s.inheritCalls(current)
	s.restartUploadAges(current)
	s.markCollectedObjects()
	if current.HasVersion3() {
		s.migrateBackup(backupVersion)
		if !isOtherCluster {
			s.inheritDiscardedHistory(current)
		}
		s.raiseRestoreStartTime(backupRestoreStart)
		s.holdPendingChanges(current)
		s.markMissingObjects(options.GetMissingVersions())
	}
	// The revocations of empty schedulers are the operator's, and those of another cluster's backup are not.
	if !isOtherCluster || GetEpoch(current.number) == 0 {
		s.revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.revoked, current.revoked))))
	}
	// Gateways may still route by the settings of the state that is replaced.
	if retention := max(s.Retention(), current.Retention()); retention > s.settings.Retention() && current.clusterID == s.clusterID {
		s.heldRetention, s.heldSince = retention, s.number
	}
	for worker := range s.Workers() {
		worker.Session, worker.Incarnation, worker.Reconciled = 0, s.number, false
	}
	return s, nil
}

func decodeFormat(reader io.Reader, expectedFormat string) (*State, error) {
	buffered := bufio.NewReader(reader)
	version, err := readFormatLine(buffered, expectedFormat)
	if err != nil {
		return nil, err
	}
	if version < firstCommandVersion || version > CommandVersion {
		return nil, Errorf(Invalid, "the %s has format version %d, and this release reads versions up to %d", expectedFormat, version, CommandVersion)
	}
	s := New()
	s.commandVersion = version
	if err := s.readRecords(buffered); err != nil {
		return nil, Errorf(Invalid, "the %s is damaged: %v", expectedFormat, err)
	}
	s.rebuildHeads()
	s.countUploadReferences()
	return s, nil
}

func readFormatLine(reader *bufio.Reader, expectedFormat string) (version uint32, err error) {
	var format string
	line, _ := reader.ReadSlice('\n') // An incomplete line fails the next check.
	if _, err := fmt.Sscanf(string(line), formatLine, &format, &version); err != nil || format != expectedFormat {
		return 0, Errorf(Invalid, "the data is not a chunksched %s", expectedFormat)
	}
	return version, nil
}

func (s *State) readRecords(compressed io.Reader) error {
	decompressor, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	reader := bufio.NewReaderSize(decompressor, 1<<16)
	var buffer bytes.Buffer
	for {
		record, err := readRecord(reader, &buffer)
		if err != nil {
			return err
		}
		if record.GetEnd() {
			// Reading to the end verifies the gzip checksum.
			_, err := io.Copy(io.Discard, reader)
			return err
		}
		if err := s.loadRecord(restrictToVersion(record, s.commandVersion)); err != nil {
			return err
		}
	}
}

// readRecord has no size limit, because one change can name every chunk of the catalog. Unlike
// protodelim, it grows buffer only as bytes arrive, so a damaged length allocates nothing.
func readRecord(reader *bufio.Reader, buffer *bytes.Buffer) (*pb.CheckpointRecord, error) {
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	buffer.Reset()
	if _, err := io.CopyN(buffer, reader, int64(min(size, math.MaxInt64))); err != nil {
		return nil, err
	}
	record := &pb.CheckpointRecord{}
	return record, proto.Unmarshal(buffer.Bytes(), record)
}

func (s *State) loadRecord(record *pb.CheckpointRecord) error {
	switch record := record.GetRecord().(type) {
	case *pb.CheckpointRecord_Header:
		return s.loadHeader(record.Header)
	case *pb.CheckpointRecord_Worker:
		return s.loadWorker(record.Worker)
	case *pb.CheckpointRecord_Version:
		return s.loadVersion(record.Version)
	case *pb.CheckpointRecord_PendingChange:
		return s.loadPendingChange(record.PendingChange)
	case *pb.CheckpointRecord_RecentChange:
		s.history.addDetails(&pb.ChangeDetails{Status: record.RecentChange})
	case *pb.CheckpointRecord_ChangeDetails:
		return s.history.loadDetails(record.ChangeDetails)
	case *pb.CheckpointRecord_Upload:
		s.loadUpload(record.Upload)
	case *pb.CheckpointRecord_Outcome:
		dataset, err := s.RequireDatasetRecord(record.Outcome.GetDataset())
		if err != nil {
			return err
		}
		if successor := record.Outcome.GetSupersededBy(); record.Outcome.GetState() == pb.ChangeState_CHANGE_STATE_SUPERSEDED && successor <= record.Outcome.GetId() {
			return fmt.Errorf("change %d is superseded by change %d, which is not later", record.Outcome.GetId(), successor)
		}
		s.history.recordOutcome(dataset, record.Outcome)
	case *pb.CheckpointRecord_Receipt:
		entry := record.Receipt
		s.history.receipts.Set(receipt{entry.GetKeyHigh(), entry.GetKeyLow(), entry.GetRequestHash(), entry.GetChange()})
	case *pb.CheckpointRecord_Tombstone:
		entry := tombstone{change: record.Tombstone.GetChange(), version: record.Tombstone.GetVersion(), sequence: record.Tombstone.GetSequence()}
		entry.unixMicroseconds = record.Tombstone.GetUnixMicroseconds()
		copy(entry.key[:], record.Tombstone.GetKey())
		s.history.tombstones.Set(entry)
	case *pb.CheckpointRecord_Deletion:
		return s.loadDeletion(record.Deletion)
	case *pb.CheckpointRecord_CallReceipt:
		call := record.CallReceipt.GetCall()
		s.calls.addReceipt(newCallReceipt(call.GetReceiptKey(), call, record.CallReceipt.GetOutcome()))
	case *pb.CheckpointRecord_Staged:
		s.applyStageChunks(record.Staged)
	default:
		return errors.New("unknown record type")
	}
	return nil
}

func (s *State) loadHeader(header *pb.CheckpointHeader) (err error) {
	s.clusterID, s.number, s.term, s.watermark = header.GetClusterId(), header.GetNumber(), header.GetTerm(), header.GetWatermark()
	s.lastVersion, s.lastChange, s.lastWorker = header.GetLastVersion(), header.GetLastChange(), header.GetLastWorker()
	s.heldRetention, s.heldSince = time.Duration(header.GetHeldRetentionNanoseconds()), header.GetHeldSince()
	s.historyStart, s.restoring, s.lostNumber = header.GetHistoryStart(), header.GetRestoring(), header.GetLostNumber()
	s.revoked, s.gateways, s.silentGateways = header.GetRevokedNodes(), header.GetGateways(), header.GetSilentGateways()
	s.isRestoreForced, s.areRevocationsUnknown, s.epochChanges = header.GetRestoreForced(), header.GetRevocationsUnknown(), header.GetEpochChanges()
	s.drainedWorkers, s.arePublishersPaused = header.GetDrainedWorkers(), header.GetPublishersPaused()
	s.restoreStart, s.restoreEnd, s.lastUndatedChange = header.GetRestoreStart(), header.GetRestoreEnd(), header.GetLastUndatedChange()
	s.proofsRequired, s.elapsed, s.commitTimes = header.GetProofsRequired(), time.Duration(header.GetElapsedNanoseconds()), header.GetCommitTimes()
	s.lastAmbiguousChange = header.GetLastAmbiguousChange()
	for index, dataset := range header.GetDatasets() {
		if err := validateReplicas(dataset.GetReplicas()); err != nil {
			return err
		}
		loaded := &Dataset{
			Name: dataset.GetName(), KeyField: dataset.GetKeyField(), Replicas: int(dataset.GetReplicas()),
			Format: dataset.GetFormat(), isDeleted: dataset.GetDeleted(),
		}
		if index < len(header.GetDatasetDeletions()) {
			loaded.deletedBy = header.GetDatasetDeletions()[index]
		}
		loaded.keyGeneration = loaded.deletedBy
		if index < min(len(header.GetDatasetKeyGenerations()), len(header.GetDatasetExplicitFormats())) {
			loaded.keyGeneration, loaded.hasExplicitFormat = header.GetDatasetKeyGenerations()[index], header.GetDatasetExplicitFormats()[index]
		}
		s.datasets.Set(loaded.Name, loaded)
	}
	for _, former := range header.GetFormerKeyFields() {
		dataset, err := s.RequireDatasetRecord(former.GetDataset())
		if err != nil {
			return err
		}
		dataset.formerKeyFields = append(dataset.formerKeyFields, former)
	}
	s.settings, err = decodeSettings(header.GetSettings())
	return err
}

func (s *State) loadWorker(record *pb.WorkerRecord) error {
	registration, status := record.GetRegistration(), record.GetStatus()
	worker := &Worker{
		ID: record.GetId(), Name: registration.GetName(), Operator: registration.GetOperator(), Spec: registration.GetSpec(),
		Session: registration.GetSession(), Incarnation: record.GetIncarnation(), LastRemoval: record.GetLastRemoval(),
		Liveness: status.GetLiveness(), Reconciled: status.GetReconciled(), Reachable: status.GetReachable(),
		Draining: status.GetDraining(), DrainIsVoluntary: status.GetDrainIsVoluntary(), ProbeError: status.GetProbeError(),
		QuarantineReason: status.GetQuarantineReason(), suspectSince: record.GetSuspectSince(), SuspectDuration: time.Duration(record.GetSuspectNanoseconds()),
		QuarantineCount: record.GetQuarantineCount(), QuarantineChangedAt: time.Duration(record.GetQuarantineChangedAtNanoseconds()),
		DrainStartedAt: time.Duration(record.GetDrainStartedAtNanoseconds()),
	}
	if worker.Liveness == Suspect {
		s.suspects[worker] = true
	}
	s.workers.Set(worker.ID, worker)
	s.workersByName[worker.Name] = worker
	return ValidateWorkerSpec(worker.Spec)
}

func (s *State) loadVersion(record *pb.VersionRecord) (err error) {
	dataset, _ := s.datasets.Get(record.GetDataset())
	version := &Version{
		ID: record.GetId(), Dataset: dataset, Start: record.GetStart(), End: record.GetEnd(),
		Size: record.GetSize(), URL: record.GetUrl(), Phase: Phase(record.GetPhase()), Object: record.GetObjectState(),
		declaredFormat: record.GetFormat(), Format: cmp.Or(record.GetResolvedFormat(), record.GetFormat()),
		VisibleFrom: record.GetVisibleFrom(), ReplacedAt: record.GetReplacedAt(), ExtraReplicas: uint16(record.GetExtraReplicas()),
	}
	copy(version.SHA256[:], record.GetSha256())
	copy(version.Root[:], record.GetRoot())
	if version.Patch, err = parsePatch(record.GetPatch()); err != nil {
		return err
	}
	if version.Phase > Expired || (version.Dataset == nil && version.Phase != Expired) {
		return fmt.Errorf("version %d has phase %d and dataset %q", version.ID, record.GetPhase(), record.GetDataset())
	}
	for _, replica := range record.GetReplicas() {
		worker := s.Worker(replica.GetWorker())
		if worker == nil || replica.GetState() <= Gone || replica.GetState() > Dropping {
			return fmt.Errorf("version %d has an invalid replica on worker %d", version.ID, replica.GetWorker())
		}
		s.addRecord(version, Replica{
			Worker: worker, State: replica.GetState(), Reason: replica.GetReason(), Since: replica.GetSince(), Source: replica.GetSourceWorker(),
			sizeDifference: replica.GetSizeDifference(), FormerState: replica.GetFormerState(), isLink: replica.GetLink(),
		})
	}
	s.versions.Set(version.ID, version)
	switch version.Phase {
	case Visible:
		version.Dataset.accountVisible(version, +1)
	case Replaced:
		s.replaced.Load(version.ID, version)
	}
	return nil
}

func (s *State) loadPendingChange(record *pb.PendingChangeRecord) (err error) {
	change := &Change{
		ID: record.GetId(), Priority: record.GetPriority(), Started: record.GetStarted(), isHeld: record.GetHeld(), State: pb.ChangeState_CHANGE_STATE_PENDING,
		skippedCount: record.GetSkippedCount(), skipReason: record.GetSkipReason(), NewObjects: record.GetNewObjects(), needsRows: record.GetNeedsRows(),
		author: record.GetAuthor(), submittedAt: record.GetSubmittedAtUnixMilliseconds(), reverts: record.GetReverts(), revertTargets: record.GetRevertTargets(),
		isIrreversible: record.GetIrreversible(), isConditional: record.GetConditional(), firstProtectedID: record.GetFirstProtectedVersion(),
		requestedKeys: newKeySet(record.GetRequestedRanges()), alteredKeys: newKeySet(record.GetAlteredRanges()),
	}
	if change.Dataset, err = s.RequireDataset(record.GetDataset()); err != nil {
		return err
	}
	if change.Adds, err = s.findLiveVersions(record.GetAdds()); err != nil {
		return err
	}
	if change.Removes, err = s.findLiveVersions(record.GetRemoves()); err != nil {
		return err
	}
	for _, version := range change.Adds {
		change.AddedBytes += version.Size
	}
	for _, id := range record.GetDependencies() {
		if dependency := s.PendingChange(id); dependency != nil {
			change.dependencies = append(change.dependencies, dependency)
		}
	}
	s.linkChange(change)
	return nil
}

func (s *State) findLiveVersions(ids []uint64) ([]*Version, error) {
	versions := make([]*Version, len(ids))
	for i, id := range ids {
		if versions[i] = s.Version(id); versions[i] == nil || !versions[i].IsLive() {
			return nil, fmt.Errorf("a pending change names version %d, which is not live", id)
		}
	}
	return versions, nil
}

// rebuildHeads enters each live version that no pending change removes.
func (s *State) rebuildHeads() {
	isRemoved := map[*Version]bool{}
	for change := range s.PendingChanges() {
		for _, version := range change.Removes {
			isRemoved[version] = true
		}
	}
	for version := range s.Versions() {
		if version.IsLive() && !isRemoved[version] {
			version.Dataset.head.Load(version.Start, version)
		} else if version.Dataset != nil {
			s.former.Set(version)
		}
	}
}
