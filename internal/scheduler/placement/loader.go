package placement

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"
	"unique"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// NewFromCatalog takes ownership of a catalog whose records are all archived. The state has no workers.
func NewFromCatalog(stored *catalog.Catalog) *State {
	s := &State{}
	s.loadCatalog(stored)
	s.buildIndexes()
	return s
}

// loadCatalog replaces the whole state. buildIndexes must follow.
func (s *State) loadCatalog(stored *catalog.Catalog) {
	*s = State{
		catalog: stored, number: stored.LastNumber(), routedSettings: stored.Settings(),
		suspects: map[Worker]bool{}, former: newFormerIndex(), contents: newContentIndex(&s.versions), workersByName: map[string]Worker{},
		context: newReplicaContext(),
	}
	stored.SetObserver(catalogObserver{State: s})
	var mutex sync.Mutex
	var indexed []Version
	s.versions = catalog.ConvertVersions(stored, func(stored catalog.Version, reference idtable.Reference) Version {
		version := Version{&versionRow{catalogVersion: stored, links: &s.context.emptyLinks, reference: reference}}
		if version.needsRowIndexes() {
			mutex.Lock()
			defer mutex.Unlock()
			indexed = append(indexed, version)
		}
		return version
	})
	slices.SortFunc(indexed, compareIDs)
	for _, version := range indexed {
		s.indexRow(version)
	}
	for change := range stored.PendingChanges() {
		s.linkChange(change)
	}
}

// Loader builds a state from a catalog and the records of Checkpoint.Records, in their order.
type Loader struct {
	state *State
	// decoders load pages. They finish before any other record is loaded.
	decoders errgroup.Group
}

// NewLoader takes ownership of the catalog.
func NewLoader(stored *catalog.Catalog) *Loader {
	loader := &Loader{state: &State{}}
	loader.decoders.SetLimit(runtime.GOMAXPROCS(0))
	loader.state.loadCatalog(stored)
	return loader
}

// Add takes ownership of the record, unless it has placements.
func (l *Loader) Add(record *pb.CheckpointRecord) error {
	s := l.state
	if record, isPage := record.GetRecord().(*pb.CheckpointRecord_PlacementPage); isPage {
		page := slices.Clone(record.PlacementPage)
		l.decoders.Go(func() error { return s.loadPlacementPage(page) })
		return nil
	}
	if err := l.decoders.Wait(); err != nil {
		return err
	}
	switch record := record.GetRecord().(type) {
	case *pb.CheckpointRecord_Header:
		return s.loadHeader(record.Header)
	case *pb.CheckpointRecord_Worker:
		return s.loadWorker(record.Worker)
	case *pb.CheckpointRecord_Placement:
		return s.loadPlacement(record.Placement)
	case *pb.CheckpointRecord_Unarchived:
		s.unarchived = append(s.unarchived, record.Unarchived)
	case *pb.CheckpointRecord_Staged:
		s.staged.Set(record.Staged.GetStagingId(), record.Staged)
	default:
		return fmt.Errorf("unexpected record type %T", record)
	}
	return nil
}

// Finish returns the state.
func (l *Loader) Finish() (*State, error) {
	s := l.state
	if err := l.decoders.Wait(); err != nil {
		return nil, err
	}
	if err := s.checkReservations(); err != nil {
		return nil, err
	}
	for index, record := range s.unarchived {
		if expected := s.ArchivedSequence() + uint64(index) + 1; record.GetSequence() != expected {
			return nil, fmt.Errorf("an unarchived record has the sequence %d, expected %d", record.GetSequence(), expected)
		}
	}
	s.buildIndexes()
	return s, nil
}

func (s *State) loadHeader(header *pb.CheckpointHeader) (err error) {
	s.number, s.term, s.watermark = header.GetNumber(), header.GetTerm(), header.GetWatermark()
	s.lastWorker, s.historyStart, s.restoring, s.recoveryEnd = header.GetLastWorker(), header.GetHistoryStart(), header.GetRestoring(), header.GetRecoveryEnd()
	s.reservations, s.commitCount = decodeReservations(header.GetReservations()), header.GetCommitCount()
	s.usageHour, s.servedBatches = header.GetUsageHourUnixSeconds(), header.GetServedBatches()
	s.fenceNumber = header.GetFenceNumber()
	s.gateways, s.silentGateways = header.GetGateways(), header.GetSilentGateways()
	s.elapsed, s.commitTimes = time.Duration(header.GetElapsedNanoseconds()), header.GetCommitTimes()
	s.extendedLeaseEnd = time.Duration(header.GetExtendedLeaseEndNanoseconds())
	for _, id := range header.GetStartedChanges() {
		change := s.PendingChange(id)
		if change.IsZero() {
			return fmt.Errorf("the started change %d is not pending", id)
		}
		change.started = true
	}
	if header.GetRoutedSettings() != nil {
		s.routedSettings, err = settings.FromProto(header.GetRoutedSettings())
	}
	return err
}

func (s *State) loadPlacement(record *pb.PlacementRecord) error {
	version := s.Version(record.GetVersion())
	if (version.IsZero()) == (record.GetExpired() == nil) {
		return fmt.Errorf("version %d must be either in the catalog or expired", record.GetVersion())
	}
	if version.IsZero() {
		expired, err := s.decodeExpiredVersion(record.GetVersion(), record.GetExpired())
		if err != nil {
			return err
		}
		version = s.addRow(expired)
	}
	version.extraReplicas, version.hasSchedulerCheck = uint16(record.GetExtraReplicas()), record.GetSchedulerChecksObject()
	for _, replica := range record.GetReplicas() {
		decoded := replicaRecord{state: replica.GetState(), reason: replica.GetReason(), since: replica.GetSince(), source: replica.GetSourceWorker(), sizeDifference: replica.GetSizeDifference()}
		if err := s.loadReplica(version, replica.GetWorker(), decoded); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) loadReplica(version Version, workerID uint32, record replicaRecord) error {
	if record.worker = s.Worker(workerID); record.worker.IsZero() || record.state <= Gone || record.state > Dropping {
		return fmt.Errorf("version %d has an invalid replica on worker %d", version.ID(), workerID)
	}
	version.appendRecord(record)
	return nil
}

func (s *State) decodeExpiredVersion(id uint64, record *pb.CatalogVersion) (catalog.Version, error) {
	if record.GetDataset() == 0 {
		return catalog.NewUnknownVersion(id, record.GetSize()), nil
	}
	dataset := s.catalog.DatasetByID(record.GetDataset())
	if dataset.IsZero() {
		return catalog.Version{}, fmt.Errorf("version %d has the unknown dataset %d", id, record.GetDataset())
	}
	record.Id, record.Phase = id, uint32(catalog.Expired)
	return catalog.DecodeVersion(record, dataset)
}

func (s *State) loadWorker(record *pb.WorkerRecord) error {
	registration, status := record.GetRegistration(), record.GetStatus()
	worker := Worker{&workerRow{
		id: record.GetId(), name: registration.GetName(), operator: unique.Make(registration.GetOperator()), spec: registration.GetSpec(),
		session: registration.GetSession(), incarnation: record.GetIncarnation(), lastRemoval: record.GetLastRemoval(),
		liveness: status.GetLiveness(), reconciled: status.GetReconciled(), wasReconciled: status.GetWasReconciled(), reachable: status.GetReachable(),
		draining: status.GetDraining(), drainIsVoluntary: status.GetDrainIsVoluntary(), probeError: status.GetProbeError(), route: status.GetRoute(),
		quarantineReason: status.GetQuarantineReason(), suspectSince: record.GetSuspectSince(), suspectDuration: time.Duration(record.GetSuspectNanoseconds()),
		quarantineCount: record.GetQuarantineCount(), quarantineChangedAt: time.Duration(record.GetQuarantineChangedAtNanoseconds()),
		extendedLeaseEnd: time.Duration(record.GetExtendedLeaseEndNanoseconds()),
		drainStartedAt:   time.Duration(record.GetDrainStartedAtNanoseconds()), openUsage: s.decodeOpenUsage(record.GetUsage()),
	}}
	if worker.liveness == Suspect {
		s.suspects[worker] = true
	}
	if !s.Worker(worker.id).IsZero() {
		return fmt.Errorf("two workers have the ID %d", worker.id)
	}
	s.addWorker(worker)
	s.countEngineWorker(worker, +1)
	return ValidateWorkerSpec(worker.spec)
}
