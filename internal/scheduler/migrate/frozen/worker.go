package frozen

import (
	"crypto/sha256"
	"slices"
	"time"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// Short names of the liveness values; see pb.Liveness.
const (
	Alive   = pb.Liveness_LIVENESS_ALIVE
	Suspect = pb.Liveness_LIVENESS_SUSPECT
	Dead    = pb.Liveness_LIVENESS_DEAD
)

// Usage sums replica records by state.
type Usage struct {
	Bytes [Dropping + 1]int64
	Count [Dropping + 1]int64
	// UsedBytes is the charge against capacity: every record but a link, at its full size.
	UsedBytes int64
}

func (u *Usage) add(replica *Replica, size, sign int64) {
	u.Bytes[replica.State] += sign * size
	u.Count[replica.State] += sign
	if !replica.isLink {
		u.UsedBytes += sign * size
	}
}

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

	// DrainStartedAt is the elapsed time at which the last drain began. It is zero if that
	// was before command version 3, or before this record was created.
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

	// links holds, by hash, the versions whose record has isLink.
	links map[[sha256.Size]byte][]*Version
}

// IsEligible reports whether the worker's replicas count toward a floor.
func (w *Worker) IsEligible() bool { return w.IsConnected() && !w.IsQuarantined() }

// IsConnected reports whether the worker is alive, has sent its inventory and has been reached.
func (w *Worker) IsConnected() bool { return w.Liveness == Alive && w.Reconciled && w.Reachable }

// IsQuarantined reports whether the worker's copies are distrusted. They are replaced
// like those of a dead worker, and stay listed until then.
func (w *Worker) IsQuarantined() bool { return w.QuarantineReason != "" }

// ToStatus returns the worker's committed condition.
func (w *Worker) ToStatus() *pb.WorkerStatus {
	return &pb.WorkerStatus{
		Liveness: w.Liveness, Reconciled: w.Reconciled, Reachable: w.Reachable, ProbeError: w.ProbeError,
		Draining: w.Draining, DrainIsVoluntary: w.DrainIsVoluntary, QuarantineReason: w.QuarantineReason,
	}
}

// ValidateWorkerSpec refuses a spec that the planner cannot compute with.
func ValidateWorkerSpec(spec *pb.WorkerSpec) error {
	const maxTextLength, maxCapacity, maxRate = 300, 1 << 47, 1e13
	switch {
	case spec.GetAddress() == "" || len(spec.GetAddress()) > maxTextLength:
		return Errorf(Invalid, "the advertised address must have 1 to %d characters", maxTextLength)
	case len(spec.GetSoftwareVersion()) > maxTextLength:
		return Errorf(Invalid, "the software version must have at most %d characters", maxTextLength)
	case len(spec.GetSite()) > maxTextLength:
		return Errorf(Invalid, "the site must have at most %d characters", maxTextLength)
	case !(spec.GetUploadLimit() >= 0 && spec.GetUploadLimit() <= maxRate):
		return Errorf(Invalid, "upload limit %g must be from 0 to %g bytes per second", spec.GetUploadLimit(), maxRate)
	case spec.GetCapacity() <= 0 || spec.GetCapacity() > maxCapacity:
		return Errorf(Invalid, "capacity %d must be from 1 to %d bytes", spec.GetCapacity(), maxCapacity)
	case !(spec.GetDownloadBudget() >= 1 && spec.GetDownloadBudget() <= maxRate):
		return Errorf(Invalid, "download budget %g must be from 1 to %g bytes per second", spec.GetDownloadBudget(), maxRate)
	case !(spec.GetQueryCapacity() >= 0 && spec.GetQueryCapacity() <= maxRate):
		return Errorf(Invalid, "query capacity %g must be from 0 to %g reads per second", spec.GetQueryCapacity(), maxRate)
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
		worker = &Worker{ID: s.lastWorker, Name: name, Liveness: Alive, Draining: s.removeDrainedName(name)}
		s.workers.Set(worker.ID, worker)
		s.workersByName[name] = worker
	} else if worker.Session == registration.GetSession() {
		return false
	}
	s.takeNumber()
	worker.Operator = registration.GetOperator()
	if registration.GetSpec().GetAdopts() && !worker.Spec.GetAdopts() {
		s.beginFirstMigration()
	}
	worker.Spec = registration.GetSpec()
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
	s.takeNumber()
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
		s.takeNumber()
		if s.HasVersion3() && draining && !worker.Draining {
			worker.DrainStartedAt = s.elapsed
		}
		worker.Draining, worker.DrainIsVoluntary = draining, isVoluntary
	}
}

func (s *State) removeWorker(worker *Worker) bool {
	if worker.Liveness != Dead || len(worker.Versions) > 0 {
		return false
	}
	s.takeNumber()
	s.workers.Delete(worker.ID)
	delete(s.workersByName, worker.Name)
	if s.HasVersion3() && worker.Draining && !worker.DrainIsVoluntary {
		const maxDrainedNames = 10_000
		names := append(slices.Clone(s.drainedWorkers), worker.Name)
		s.drainedWorkers = names[max(len(names)-maxDrainedNames, 0):]
	}
	return true
}

// removeDrainedName reports whether a worker of this name was removed during its drain.
func (s *State) removeDrainedName(name string) bool {
	index := slices.Index(s.drainedWorkers, name)
	if index >= 0 {
		s.drainedWorkers = slices.Concat(s.drainedWorkers[:index], s.drainedWorkers[index+1:])
	}
	return index >= 0
}

func (s *State) requireWorker(name string) (*Worker, error) {
	worker := s.workersByName[name]
	if worker == nil {
		return nil, Errorf(NotFound, "worker %q is not registered", name)
	}
	return worker, nil
}

func (s *State) applySetDraining(command *pb.SetDraining) error {
	if !command.GetDraining() && s.removeDrainedName(command.GetName()) {
		return nil
	}
	worker, err := s.requireWorker(command.GetName())
	if err == nil {
		s.setDraining(worker, command.GetDraining(), false)
	}
	return err
}

func (s *State) applyMarkDead(command *pb.MarkDead) error {
	var workers []*Worker
	for _, name := range command.GetNames() {
		if slices.Contains(s.silentGateways, name) {
			continue
		}
		worker, err := s.requireWorker(name)
		if err != nil {
			return err
		}
		if worker.Liveness == Alive {
			return Errorf(Conflict, "worker %q is alive: drain or revoke it instead", name)
		}
		workers = append(workers, worker)
	}
	s.forgetSilentGateways(command.GetNames()...)
	if len(command.GetNames()) == 0 {
		workers = slices.Collect(s.Workers())
	}
	for _, worker := range workers {
		if worker.Liveness == Suspect {
			s.setLiveness(worker, Dead)
		}
	}
	return nil
}

func (s *State) applyRevokeNode(command *pb.RevokeNode) error {
	name := command.GetName()
	if name == "" {
		return Errorf(Invalid, "the node name is empty")
	}
	index, found := slices.BinarySearch(s.revoked, name)
	if found {
		return nil
	}
	s.revoked = slices.Insert(slices.Clone(s.revoked), index, name)
	s.forgetSilentGateways(name)
	s.takeNumber()
	if worker := s.workersByName[name]; worker != nil {
		s.setLiveness(worker, Dead)
	}
	return nil
}
