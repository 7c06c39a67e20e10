package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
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

// Version is one immutable chunk version and its replicas.
type Version struct {
	// Its Dataset is nil for a copy of a version that the catalog no longer had when a worker reported it.
	*catalog.Version
	// Change adds this version. It is nil unless the version is pending.
	Change *Change
	// Replicas holds at most one record for each worker.
	Replicas []Replica
	// shared is described in charge.go.
	shared *sharedContents
	// ExtraReplicas is the target number above the floor, for query load.
	ExtraReplicas uint16
	// hasSchedulerCheck means that the schedulers check or have checked its object, so that no worker has to read it.
	hasSchedulerCheck bool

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
}

func (r *Replica) isComplete() bool {
	return r.State == Confirmed || r.State == Listed || r.State == Retired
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

// ToDownloadOrder describes a live version to a worker.
func (v *Version) ToDownloadOrder(reason pb.Reason, number uint64) *pb.DownloadOrder {
	return &pb.DownloadOrder{Dataset: v.Dataset.Name, KeyField: v.GetKeyField(), Chunk: v.ToSpec(), Reason: reason, Number: number, Published: v.HasPublishedBytes()}
}

func (v *Version) hashEntry(replicaState pb.ReplicaState) uint64 {
	return nodeprotocol.HashEntry(v.ID, replicaState, !v.IsLive())
}

// addRecord, updateRecord and removeRecord keep the indexes, the usage and the
// assignment checksum in step with Version.Replicas.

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
	s.addReference(version, &replica, +1)
}

func (s *State) updateRecord(version *Version, replica *Replica, replicaState pb.ReplicaState) {
	s.accountRecord(version, replica, -1)
	replica.State, replica.Since, replica.Source = replicaState, s.transaction.number, 0
	s.accountRecord(version, replica, +1)
}

func (s *State) removeRecord(version *Version, replica *Replica) {
	worker := replica.Worker
	s.addReference(version, replica, -1)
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
	replica.Worker.Usage.addRecord(version, replica, sign)
	s.totals.addRecord(version, replica, sign)
	replica.Worker.checksum += uint64(sign) * version.hashEntry(replica.State)
}

// setReplica moves the worker's replica of version to replicaState, creating or
// removing the record as needed.
func (s *State) setReplica(version *Version, worker *Worker, replicaState pb.ReplicaState) {
	s.touchEntry(version, worker)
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

// addVersion enters a version without records into the indexes.
func (s *State) addVersion(stored *catalog.Version) *Version {
	version := &Version{Version: stored}
	s.versions.Set(version.ID, version)
	s.contents.addVersion(version)
	s.indexPhase(version)
	return version
}

func (s *State) removeVersion(version *Version) {
	s.versions.Delete(version.ID)
	s.contents.removeVersion(version)
	s.former.removeVersion(version)
}

func (s *State) indexPhase(version *Version) {
	if !version.IsLive() && version.Dataset != nil {
		s.former.addVersion(version)
	}
	if version.Phase == catalog.Replaced {
		s.replaced.Set(version.ID, version)
	}
}

// enterPhase follows the catalog's change of the version's phase, and tells its holders.
func (s *State) enterPhase(version *Version, previous catalog.Phase) {
	version.Change = nil
	s.indexPhase(version)
	switch {
	case version.Phase == catalog.Visible:
		for _, replica := range version.Replicas {
			if replica.State == Confirmed && replica.Worker.IsEligible() {
				s.setReplica(version, replica.Worker, Listed)
			}
		}
	case previous == catalog.Replaced:
		s.releaseReplicas(version)
		s.replaced.Delete(version.ID)
		s.historyStart = max(s.historyStart, version.ReplacedAt)
	default:
		for _, replica := range version.Replicas {
			s.touchEntry(version, replica.Worker)
			replica.Worker.checksum += version.hashEntry(replica.State) - nodeprotocol.HashEntry(version.ID, replica.State, false)
		}
		s.releaseReplicas(version)
	}
}
