package frozen

import (
	"crypto/sha256"
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// Short names of the replica states; see pb.ReplicaState.
const (
	Gone       = pb.ReplicaState_REPLICA_STATE_UNSPECIFIED
	Assigned   = pb.ReplicaState_REPLICA_STATE_ASSIGNED
	Cancelling = pb.ReplicaState_REPLICA_STATE_CANCELLING
	Confirmed  = pb.ReplicaState_REPLICA_STATE_CONFIRMED
	Listed     = pb.ReplicaState_REPLICA_STATE_LISTED
	Retired    = pb.ReplicaState_REPLICA_STATE_RETIRED
	Dropping   = pb.ReplicaState_REPLICA_STATE_DROPPING
)

// Phase is the stage of a version's life. The values are stored.
type Phase uint8

const (
	// Pending versions belong to a change that is not yet visible.
	Pending Phase = iota
	// Visible versions are routed to by key.
	Visible
	// Replaced versions stay readable by ID until their retention ends.
	Replaced
	// Expired versions have a record only while some worker has a copy. They
	// include versions that were never visible.
	Expired
)

func (p Phase) String() string {
	return [...]string{"pending", "visible", "replaced", "expired"}[p]
}

// Version is one immutable chunk version and its replicas.
type Version struct {
	ID         uint64
	Start, End int64
	Size       int64
	URL        string
	SHA256     [sha256.Size]byte
	// Dataset is nil for a copy of a version that the catalog no longer has.
	Dataset *Dataset
	// Change adds this version. It is nil unless the version is pending.
	Change *Change
	// Replicas holds at most one record for each worker.
	Replicas []Replica
	// The version is visible in snapshots [VisibleFrom, ReplacedAt).
	VisibleFrom, ReplacedAt uint64
	// Root is that of the Merkle tree, or zero if it is not yet known.
	Root [32]byte
	// Patch is nil if the version has none.
	Patch *Patch
	// Format is declaredFormat or, if the publisher named none, the inherited or detected one.
	Format, declaredFormat pb.ChunkFormat
	Object                 pb.ObjectState
	// ExtraReplicas is the target number above the floor, for query load.
	ExtraReplicas uint16
	Phase         Phase

	touched bool
}

// Replica is the record of one version on one worker.
type Replica struct {
	Worker *Worker
	// Since is the commit that set State.
	Since  uint64
	State  pb.ReplicaState
	Reason pb.Reason
	// index is the position of the version in Worker.Versions.
	index int32
	// Source is the ID of the peer that an assigned replica is downloaded from, or zero for the origin.
	Source uint32
	// sizeDifference is the size that the worker reported, minus Version.Size. It is zero
	// unless the version has no dataset, and so has the size that its first holder reported.
	sizeDifference int64
	// FormerState is the worker's claim of the state before a restore.
	FormerState pb.ReplicaState
	// isLink means that another record of the worker is charged for the same file.
	isLink bool
}

func (r *Replica) isComplete() bool {
	return r.State == Confirmed || r.State == Listed || r.State == Retired
}

// GetCopySize returns the bytes that the replica's worker is charged, unless it is a link.
func (v *Version) GetCopySize(replica *Replica) int64 { return v.Size + replica.sizeDifference }

// IsLive reports whether the version is or may become visible.
func (v *Version) IsLive() bool { return v.Phase <= Visible }

// Floor is the replica floor of a live version.
func (v *Version) Floor() int { return v.Dataset.Replicas }

// GetKeyField returns the key field that the version was submitted with. It differs
// from Dataset.KeyField if the dataset has since been created again with another one.
func (v *Version) GetKeyField() string {
	for _, former := range v.Dataset.formerKeyFields {
		if v.ID <= former.GetLastVersion() {
			return former.GetKeyField()
		}
	}
	return v.Dataset.KeyField
}

// FindReplica returns the record of the worker, or nil. The pointer is valid
// until the next Apply.
func (v *Version) FindReplica(worker *Worker) *Replica {
	for i := range v.Replicas {
		if v.Replicas[i].Worker == worker {
			return &v.Replicas[i]
		}
	}
	return nil
}

// CountEligible counts the replicas in the given state on eligible workers.
func (v *Version) CountEligible(replicaState pb.ReplicaState) int {
	return v.count(func(replica *Replica) bool { return replica.State == replicaState && replica.Worker.IsEligible() })
}

func (v *Version) count(matches func(*Replica) bool) int {
	count := 0
	for i := range v.Replicas {
		if matches(&v.Replicas[i]) {
			count++
		}
	}
	return count
}

// CountOperators counts the distinct operators among the matching replicas.
func (v *Version) CountOperators(matches func(*Replica) bool) int {
	operators := make([]string, 0, 8)
	for i := range v.Replicas {
		if replica := &v.Replicas[i]; matches(replica) && !slices.Contains(operators, replica.Worker.Operator) {
			operators = append(operators, replica.Worker.Operator)
		}
	}
	return len(operators)
}

// addRecord, updateRecord and removeRecord keep the indexes and the usage in step with Version.Replicas.

func (s *State) addRecord(version *Version, replica Replica) {
	worker := replica.Worker
	replica.index = int32(len(worker.Versions))
	worker.Versions = append(worker.Versions, version)
	if version.Replicas == nil && version.Dataset != nil {
		version.Replicas = make([]Replica, 0, version.Floor())
	} else if count := len(version.Replicas); count == cap(version.Replicas) {
		// A move needs one more record. Doubling the capacity would cost memory for every chunk that ever moved.
		version.Replicas = append(make([]Replica, 0, count+1), version.Replicas...)
	}
	version.Replicas = append(version.Replicas, replica)
	s.accountRecord(version, &replica, +1)
	if replica.isLink {
		worker.addLink(version)
	}
}

func (s *State) updateRecord(version *Version, replica *Replica, replicaState pb.ReplicaState) {
	s.accountRecord(version, replica, -1)
	replica.State, replica.Since, replica.Source = replicaState, s.transaction.number, 0
	s.accountRecord(version, replica, +1)
}

func (s *State) removeRecord(version *Version, replica *Replica) {
	worker := replica.Worker
	s.transferCharge(version, replica)
	s.accountRecord(version, replica, -1)
	last := len(worker.Versions) - 1
	moved := worker.Versions[last]
	worker.Versions[replica.index] = moved
	moved.FindReplica(worker).index = replica.index
	worker.Versions[last] = nil
	worker.Versions = worker.Versions[:last]
	worker.LastRemoval = s.transaction.number
	version.Replicas = slices.DeleteFunc(version.Replicas, func(other Replica) bool { return other.Worker == worker })
}

func (s *State) accountRecord(version *Version, replica *Replica, sign int64) {
	replica.Worker.Usage.add(replica, version.GetCopySize(replica), sign)
	s.totals.add(replica, version.GetCopySize(replica), sign)
}

// setReplica moves the worker's replica of version to replicaState, creating or
// removing the record as needed.
func (s *State) setReplica(version *Version, worker *Worker, replicaState pb.ReplicaState) {
	s.touchEntry(version)
	switch replica := version.FindReplica(worker); {
	case replica == nil:
		s.addRecord(version, Replica{Worker: worker, State: replicaState, Since: s.transaction.number})
	case replicaState == Gone:
		s.removeRecord(version, replica)
	default:
		s.updateRecord(version, replica, replicaState)
	}
}

// releaseReplicas cancels the downloads of version and retires its copies.
func (s *State) releaseReplicas(version *Version) {
	for _, replica := range version.Replicas {
		switch replica.State {
		case Assigned:
			s.setReplica(version, replica.Worker, Cancelling)
		case Confirmed, Listed:
			s.setReplica(version, replica.Worker, Retired)
		}
	}
}

// endVersion moves a live version to the phase Replaced or Expired, and tells its holders.
func (s *State) endVersion(version *Version, phase Phase) {
	s.touchVersion(version)
	s.releaseReplicas(version)
	if len(version.Replicas) > 0 {
		s.takeNumber()
	}
	version.Phase, version.Change = phase, nil
	if phase == Expired {
		s.addUploadReferences(version, -1)
	}
}
