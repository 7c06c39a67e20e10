package placement

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/base/sortedlist"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Short names of the liveness values; see pb.Liveness.
const (
	Alive   = pb.Liveness_LIVENESS_ALIVE
	Suspect = pb.Liveness_LIVENESS_SUSPECT
	Dead    = pb.Liveness_LIVENESS_DEAD
)

// Worker is the committed record of a worker.
type Worker struct{ *workerRow }

type workerRow struct {
	id uint32
	// slot is its index in replicaContext.workers.
	slot     uint32
	name     string
	operator unique.Handle[string]
	// session identifies the process that commit incarnation registered.
	session, incarnation uint64
	// spec is replaced rather than modified.
	spec *pb.WorkerSpec

	// See pb.WorkerStatus.
	liveness                        pb.Liveness
	reconciled, reachable, draining bool
	wasReconciled                   bool
	probeError                      string
	drainIsVoluntary                bool
	quarantineReason                string

	// route is replaced rather than modified.
	route *pb.WorkerRoute

	// drainStartedAt is the elapsed time at which the last drain began. It is zero if that is unknown.
	drainStartedAt time.Duration

	// quarantineCount and the elapsed time quarantineChangedAt determine the backoff of a release.
	quarantineCount     uint32
	quarantineChangedAt time.Duration

	// suspectDuration is the committed time since the commit suspectSince made the
	// worker suspect. Both are zero for a worker that is not suspect.
	suspectDuration time.Duration
	suspectSince    uint64

	// extendedLeaseEnd is State.extendedLeaseEnd when the worker was last alive. It is zero while the worker is alive.
	extendedLeaseEnd time.Duration

	// versions holds each version that has a record on this worker. Its order can
	// differ between schedulers, so Apply must not depend on it.
	versions   sortedlist.List[idtable.Reference]
	table      *idtable.Table[Version]
	usage      Usage
	savedBytes savedCharges
	// lastRemoval is the last commit that removed one of the records. An earlier
	// report cannot tell which copies the records lack.
	lastRemoval uint64

	openUsage openUsage

	checksum uint64
	// No commit after entriesNumber has changed its assignment's entries. It can differ between schedulers.
	entriesNumber uint64
	// delta collects the current transaction's changes, or is nil.
	delta *workerDelta
}

// IsEligible reports whether the worker's replicas count toward a floor.
func (w Worker) IsEligible() bool { return w.IsConnected() && !w.IsQuarantined() }

// IsConnected reports whether the worker is alive, has sent its inventory and has been reached.
func (w Worker) IsConnected() bool { return w.liveness == Alive && w.reconciled && w.reachable }

// IsQuarantined reports whether the worker's copies are distrusted. They are replaced
// like those of a dead worker, and stay listed until then.
func (w Worker) IsQuarantined() bool { return w.quarantineReason != "" }

// IsMember reports whether the worker's replicas are expected to stay.
func (w Worker) IsMember() bool { return w.liveness != Dead && !w.draining && !w.IsQuarantined() }

// HasAssignment reports whether the entries that the worker had at commit applied, with this checksum, are current.
func (w Worker) HasAssignment(applied, checksum uint64) bool {
	return applied >= w.entriesNumber && checksum == w.checksum
}

// ToStatus returns the worker's committed condition.
func (w Worker) ToStatus() *pb.WorkerStatus {
	return &pb.WorkerStatus{
		Liveness: w.liveness, Reconciled: w.reconciled, WasReconciled: w.wasReconciled, Reachable: w.reachable, ProbeError: w.probeError,
		Draining: w.draining, DrainIsVoluntary: w.drainIsVoluntary, QuarantineReason: w.quarantineReason, Route: w.route,
	}
}

// ToRouting returns the worker's entry in the routing snapshot.
func (w Worker) ToRouting() *pb.RoutingWorker {
	return &pb.RoutingWorker{
		Id: w.id, Name: w.name, Address: w.GetRoutingAddress(), Relays: w.route.GetRelays(), Liveness: w.liveness,
		Operator: w.Operator(), Site: w.spec.GetSite(), Quarantined: w.IsQuarantined(), FeatureLevel: w.spec.GetFeatureLevel(),
	}
}

// ValidateWorkerSpec refuses a spec that the planner cannot compute with.
func ValidateWorkerSpec(spec *pb.WorkerSpec) error {
	const maxTextLength, maxCapacity, maxRate, maxBlockSize = 300, 1 << 47, 1e13, 1 << 24
	switch {
	case spec.GetAddress() == "" || len(spec.GetAddress()) > maxTextLength:
		return catalog.Errorf(catalog.Invalid, "the advertised address must have 1 to %d characters", maxTextLength)
	case len(spec.GetSoftwareVersion()) > maxTextLength:
		return catalog.Errorf(catalog.Invalid, "the software version must have at most %d characters", maxTextLength)
	case len(spec.GetSite()) > maxTextLength:
		return catalog.Errorf(catalog.Invalid, "the site must have at most %d characters", maxTextLength)
	case len(spec.GetProvider()) > maxTextLength:
		return catalog.Errorf(catalog.Invalid, "the provider must have at most %d characters", maxTextLength)
	case !(spec.GetUploadLimit() >= 0 && spec.GetUploadLimit() <= maxRate):
		return catalog.Errorf(catalog.Invalid, "upload limit %g must be from 0 to %g bytes per second", spec.GetUploadLimit(), maxRate)
	case spec.GetBlockSize() > maxBlockSize:
		return catalog.Errorf(catalog.Invalid, "block size %d must be at most %d bytes", spec.GetBlockSize(), maxBlockSize)
	case spec.GetCapacity() <= 0 || spec.GetCapacity() > maxCapacity:
		return catalog.Errorf(catalog.Invalid, "capacity %d must be from 1 to %d bytes", spec.GetCapacity(), maxCapacity)
	case !(spec.GetDownloadBudget() >= 1 && spec.GetDownloadBudget() <= maxRate):
		return catalog.Errorf(catalog.Invalid, "download budget %g must be from 1 to %g bytes per second", spec.GetDownloadBudget(), maxRate)
	case !(spec.GetQueryCapacity() >= 0 && spec.GetQueryCapacity() <= maxRate):
		return catalog.Errorf(catalog.Invalid, "query capacity %g must be from 0 to %g reads per second", spec.GetQueryCapacity(), maxRate)
	}
	return nil
}

func (s *State) registerWorker(registration *pb.Registration) bool {
	name := registration.GetName()
	if name == "" || registration.GetSession() == 0 || s.IsRevoked(name) || s.workers.Len() == maxWorkerCount || ValidateWorkerSpec(registration.GetSpec()) != nil {
		return false
	}
	worker := s.workersByName[name]
	if s.catalog.IsOperatorRevoked(registration.GetOperator()) {
		return false
	}
	// A recovery has lost the record of such a worker, whose first registration has had its effects.
	isReadmitted := worker.IsZero() && s.catalog.FindContact(name) != nil && s.CommandVersion() >= 6
	if worker.IsZero() {
		s.lastWorker++
		worker = Worker{&workerRow{id: s.lastWorker, name: name, liveness: Alive, draining: s.catalog.IsDrained(name)}}
		s.addWorker(worker)
	} else if worker.session == registration.GetSession() {
		return false
	}
	s.touchStatus(worker)
	if operator := unique.Make(registration.GetOperator()); worker.operator != operator {
		s.closeUsage(worker)
		worker.operator = operator
		s.indexIrregular(worker.Versions())
	}
	if registration.GetSpec().GetAdopts() && !worker.spec.GetAdopts() && !isReadmitted {
		s.beginFirstMigration()
	}
	s.countEngineWorker(worker, -1)
	s.setSpec(worker, registration.GetSpec())
	s.countEngineWorker(worker, +1)
	worker.session, worker.incarnation = registration.GetSession(), s.transaction.number
	s.requireInventory(worker)
	worker.reachable, worker.probeError = false, ""
	if worker.route.GetKeepsAddress() {
		// No probe ends such a route, because relays use the tunnels once those exist.
		worker.route = nil
	}
	// A delete order names an incarnation, and the disk may have been swapped.
	for version := range worker.Versions() {
		if version.FindReplica(worker).State() == Dropping {
			s.setReplica(version, worker, Retired)
		}
	}
	return true
}

func (s *State) requireInventory(worker Worker) {
	worker.wasReconciled = worker.wasReconciled || worker.reconciled && s.CommandVersion() >= 5
	worker.reconciled = false
}

func (s *State) addWorker(worker Worker) {
	worker.table, worker.entriesNumber, s.workersByName[worker.name] = &s.versions, s.number, worker
	s.workers.Set(uint64(worker.id), worker)
	s.context.addWorker(worker)
}

func (s *State) setLiveness(worker Worker, liveness pb.Liveness) bool {
	if worker.liveness == liveness || liveness < Alive || liveness > Dead || (liveness != Dead && s.IsRevoked(worker.name)) {
		return false
	}
	s.touchStatus(worker)
	if liveness == Alive {
		worker.extendedLeaseEnd = 0
	} else if worker.liveness == Alive {
		worker.extendedLeaseEnd = s.extendedLeaseEnd
	}
	worker.liveness, worker.suspectSince, worker.suspectDuration = liveness, 0, 0
	delete(s.suspects, worker)
	if liveness == Suspect {
		worker.suspectSince, s.suspects[worker] = s.transaction.number, true
	}
	if liveness == Dead {
		// Its records may now be forgotten, so a return needs a new inventory.
		s.requireInventory(worker)
	}
	return true
}

func (s *State) setDraining(worker Worker, draining, isVoluntary bool) {
	if worker.draining != draining || worker.drainIsVoluntary != isVoluntary {
		s.touchStatus(worker)
		if draining && !worker.draining {
			worker.drainStartedAt = s.elapsed
		}
		// The leader may have set it for this drain only.
		worker.wasReconciled = worker.wasReconciled && draining
		worker.draining, worker.drainIsVoluntary = draining, isVoluntary
	}
}

func (s *State) removeWorker(worker Worker) bool {
	if worker.liveness != Dead || worker.VersionCount() > 0 {
		return false
	}
	s.touchStatus(worker)
	s.closeUsage(worker)
	s.workers.Delete(uint64(worker.id))
	s.context.removeWorker(worker)
	s.countEngineWorker(worker, -1)
	delete(s.workersByName, worker.name)
	return true
}

func (s *State) requireWorker(name string) (Worker, error) {
	worker := s.workersByName[name]
	if worker.IsZero() {
		return Worker{}, catalog.Errorf(catalog.NotFound, "worker %q is not registered", name)
	}
	return worker, nil
}

func (s *State) applySetDraining(effect *pb.CatalogEffect) catalog.Outcome {
	name, isDraining := effect.GetSetDraining().GetName(), effect.GetSetDraining().GetDraining()
	worker, err := s.requireWorker(name)
	if err != nil && (isDraining || !s.catalog.IsDrained(name)) {
		effect = catalog.NewRefusalEffect(effect.GetCall(), err)
	}
	outcome := s.applyEffect(effect)
	if outcome.Err == nil && !outcome.IsRepeated && !worker.IsZero() {
		s.setDraining(worker, isDraining, false)
	}
	return outcome
}

func (s *State) checkMarkDead(names []string) error {
	for _, name := range names {
		if slices.Contains(s.silentGateways, name) {
			continue
		}
		worker, err := s.requireWorker(name)
		if err != nil {
			return err
		}
		if worker.liveness == Alive {
			return catalog.Errorf(catalog.Conflict, "worker %q is alive: drain or revoke it instead", name)
		}
	}
	return nil
}

func (s *State) applyMarkDead(command *pb.MarkDead) error {
	names := command.GetNames()
	receipt := cmp.Or(catalog.EncodeRefusal(s.checkMarkDead(names)), &pb.CallOutcome{})
	outcome := s.applyEffect(&pb.CatalogEffect{Call: command.GetCall(), Effect: &pb.CatalogEffect_RecordOutcome{RecordOutcome: receipt}})
	if outcome.Err != nil || outcome.IsRepeated {
		return outcome.Err
	}
	s.forgetSilentGateways(names...)
	for worker := range s.Workers() {
		if worker.liveness == Suspect && (len(names) == 0 || slices.Contains(names, worker.name)) {
			s.setLiveness(worker, Dead)
		}
	}
	return nil
}
