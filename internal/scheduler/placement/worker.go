package placement

import (
	"cmp"
	"slices"
	"time"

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
type Worker struct {
	ID             uint32
	Name, Operator string
	// Session identifies the process that commit Incarnation registered.
	Session, Incarnation uint64
	// Spec is replaced rather than modified.
	Spec *pb.WorkerSpec

	// See pb.WorkerStatus.
	Liveness                        pb.Liveness
	Reconciled, Reachable, Draining bool
	ProbeError                      string
	DrainIsVoluntary                bool
	QuarantineReason                string

	// DrainStartedAt is the elapsed time at which the last drain began. It is zero if that is unknown.
	DrainStartedAt time.Duration

	// QuarantineCount and the elapsed time QuarantineChangedAt determine the backoff of a release.
	QuarantineCount     uint32
	QuarantineChangedAt time.Duration

	// SuspectDuration is the committed time since the commit suspectSince made the
	// worker suspect. Both are zero for a worker that is not suspect.
	SuspectDuration time.Duration
	suspectSince    uint64

	// Versions holds each version that has a record on this worker. Its order can
	// differ between schedulers, so Apply must not depend on it.
	Versions []*Version
	Usage    Usage
	// LastRemoval is the last commit that removed one of the records. An earlier
	// report cannot tell which copies the records lack.
	LastRemoval uint64

	checksum uint64
	// delta collects the current transaction's changes, or is nil.
	delta *workerDelta
}

// IsEligible reports whether the worker's replicas count toward a floor.
func (w *Worker) IsEligible() bool { return w.IsConnected() && !w.IsQuarantined() }

// IsConnected reports whether the worker is alive, has sent its inventory and has been reached.
func (w *Worker) IsConnected() bool { return w.Liveness == Alive && w.Reconciled && w.Reachable }

// IsQuarantined reports whether the worker's copies are distrusted. They are replaced
// like those of a dead worker, and stay listed until then.
func (w *Worker) IsQuarantined() bool { return w.QuarantineReason != "" }

// IsMember reports whether the worker's replicas are expected to stay.
func (w *Worker) IsMember() bool { return w.Liveness != Dead && !w.Draining && !w.IsQuarantined() }

// ToStatus returns the worker's committed condition.
func (w *Worker) ToStatus() *pb.WorkerStatus {
	return &pb.WorkerStatus{
		Liveness: w.Liveness, Reconciled: w.Reconciled, Reachable: w.Reachable, ProbeError: w.ProbeError,
		Draining: w.Draining, DrainIsVoluntary: w.DrainIsVoluntary, QuarantineReason: w.QuarantineReason,
	}
}

// ToRouting returns the worker's entry in the routing snapshot.
func (w *Worker) ToRouting() *pb.RoutingWorker {
	return &pb.RoutingWorker{
		Id: w.ID, Name: w.Name, Address: w.Spec.GetAddress(), Liveness: w.Liveness,
		Operator: w.Operator, Site: w.Spec.GetSite(), Quarantined: w.IsQuarantined(), FeatureLevel: w.Spec.GetFeatureLevel(),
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
	if name == "" || registration.GetSession() == 0 || s.IsRevoked(name) || ValidateWorkerSpec(registration.GetSpec()) != nil {
		return false
	}
	worker := s.workersByName[name]
	if worker == nil {
		s.lastWorker++
		worker = &Worker{ID: s.lastWorker, Name: name, Liveness: Alive, Draining: s.catalog.IsDrained(name)}
		s.workers.Set(worker.ID, worker)
		s.workersByName[name] = worker
	} else if worker.Session == registration.GetSession() {
		return false
	}
	s.touchStatus(worker)
	if worker.Operator != registration.GetOperator() {
		worker.Operator = registration.GetOperator()
		s.indexIrregular(slices.Values(worker.Versions))
	}
	if registration.GetSpec().GetAdopts() && !worker.Spec.GetAdopts() {
		s.beginFirstMigration()
	}
	s.setSpec(worker, registration.GetSpec())
	worker.Session, worker.Incarnation = registration.GetSession(), s.transaction.number
	worker.Reconciled, worker.Reachable, worker.ProbeError = false, false, ""
	// A delete order names an incarnation, and the disk may have been swapped.
	for _, version := range worker.Versions {
		if version.FindReplica(worker).State == Dropping {
			s.setReplica(version, worker, Retired)
		}
	}
	return true
}

func (s *State) setLiveness(worker *Worker, liveness pb.Liveness) bool {
	if worker.Liveness == liveness || liveness < Alive || liveness > Dead || (liveness != Dead && s.IsRevoked(worker.Name)) {
		return false
	}
	s.touchStatus(worker)
	worker.Liveness, worker.suspectSince, worker.SuspectDuration = liveness, 0, 0
	delete(s.suspects, worker)
	if liveness == Suspect {
		worker.suspectSince, s.suspects[worker] = s.transaction.number, true
	}
	if liveness == Dead {
		// Its records may now be forgotten, so a return needs a new inventory.
		worker.Reconciled = false
	}
	return true
}

func (s *State) setDraining(worker *Worker, draining, isVoluntary bool) {
	if worker.Draining != draining || worker.DrainIsVoluntary != isVoluntary {
		s.touchStatus(worker)
		if draining && !worker.Draining {
			worker.DrainStartedAt = s.elapsed
		}
		worker.Draining, worker.DrainIsVoluntary = draining, isVoluntary
	}
}

func (s *State) removeWorker(worker *Worker) bool {
	if worker.Liveness != Dead || len(worker.Versions) > 0 {
		return false
	}
	s.touchStatus(worker)
	s.workers.Delete(worker.ID)
	delete(s.workersByName, worker.Name)
	return true
}

func (s *State) requireWorker(name string) (*Worker, error) {
	worker := s.workersByName[name]
	if worker == nil {
		return nil, catalog.Errorf(catalog.NotFound, "worker %q is not registered", name)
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
	if outcome.Err == nil && !outcome.IsRepeated && worker != nil {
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
		if worker.Liveness == Alive {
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
		if worker.Liveness == Suspect && (len(names) == 0 || slices.Contains(names, worker.Name)) {
			s.setLiveness(worker, Dead)
		}
	}
	return nil
}
