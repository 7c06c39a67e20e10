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
type Version struct{ *versionRow }

type versionRow struct {
	// Its Dataset is zero for a copy of a version that the catalog no longer had when a worker reported it.
	catalogVersion
	// change adds this version. It is zero unless the version is pending.
	change Change
	// replicas holds at most one record for each worker.
	replicas []replicaRow
	// shared is described in charge.go.
	shared *sharedContents
	// family is set for a version with unexpired parts, and for those parts.
	family *partFamily
	// extraReplicas is the target number above the floor, for query load.
	extraReplicas uint16
	// hasSchedulerCheck means that the schedulers check or have checked its object, so that no worker has to read it.
	hasSchedulerCheck bool

	touched bool
}

// Replica is the record of one version on one worker.
type Replica struct{ *replicaRow }

type replicaRow struct {
	worker Worker
	// since is the commit that set state.
	since  uint64
	state  pb.ReplicaState
	reason pb.Reason
	// index is the position of the version in workerRow.versions.
	index int32
	// source is the ID of the peer that an assigned replica is downloaded from, or zero for the origin.
	source uint32
	// sizeDifference is the size that the worker reported, minus Version.Size. It is zero
	// unless the version has no dataset, and so has the size that its first holder reported.
	sizeDifference int64
}

func (r Replica) isComplete() bool {
	return r.state == Confirmed || r.state == Listed || r.state == Retired
}

// FindReplica returns the record of the worker, or zero. The handle is valid
// until the next Apply.
func (v Version) FindReplica(worker Worker) Replica {
	for i := range v.replicas {
		if v.replicas[i].worker == worker {
			return Replica{&v.replicas[i]}
		}
	}
	return Replica{}
}

// CountEligible counts the replicas in the given state on eligible workers.
func (v Version) CountEligible(replicaState pb.ReplicaState) int {
	return v.count(func(replica Replica) bool { return replica.state == replicaState && replica.worker.IsEligible() })
}

func (v Version) count(matches func(Replica) bool) int {
	count := 0
	for i := range v.replicas {
		if matches(Replica{&v.replicas[i]}) {
			count++
		}
	}
	return count
}

// CountOperators counts the distinct operators among the matching replicas.
func (v Version) CountOperators(matches func(Replica) bool) int {
	operators := make([]string, 0, 8)
	for i := range v.replicas {
		if replica := (Replica{&v.replicas[i]}); matches(replica) && !slices.Contains(operators, replica.worker.operator) {
			operators = append(operators, replica.worker.operator)
		}
	}
	return len(operators)
}

// ToDownloadOrder describes a live version to a worker.
func (v Version) ToDownloadOrder(reason pb.Reason, number uint64) *pb.DownloadOrder {
	order := &pb.DownloadOrder{Dataset: v.Dataset().Name(), KeyField: v.GetKeyField(), Chunk: v.ToSpec(), Reason: reason, Number: number, Published: v.HasPublishedBytes()}
	v.describeParts(order)
	return order
}

func (v Version) hashEntry(replicaState pb.ReplicaState) uint64 {
	return nodeprotocol.HashEntry(v.ID(), replicaState, !v.IsLive())
}

// addRecord, updateRecord and removeRecord keep the indexes, the usage and the
// assignment checksum in step with versionRow.replicas.

func (s *State) addRecord(version Version, replica replicaRow) {
	worker := replica.worker
	replica.index = int32(len(worker.versions))
	worker.versions = append(worker.versions, version)
	if version.replicas == nil && !version.Dataset().IsZero() {
		version.replicas = make([]replicaRow, 0, version.Floor())
	} else if count := len(version.replicas); count == cap(version.replicas) {
		// A move needs one more record. Doubling the capacity would cost memory for every chunk that ever moved.
		version.replicas = append(make([]replicaRow, 0, count+1), version.replicas...)
	}
	version.replicas = append(version.replicas, replica)
	s.accountRecord(version, Replica{&replica}, +1)
	s.addReference(version, Replica{&replica}, +1)
}

func (s *State) updateRecord(version Version, replica Replica, replicaState pb.ReplicaState) {
	s.accountRecord(version, replica, -1)
	replica.state, replica.since, replica.source = replicaState, s.transaction.number, 0
	s.accountRecord(version, replica, +1)
}

func (s *State) removeRecord(version Version, replica Replica) {
	worker := replica.worker
	s.addReference(version, replica, -1)
	s.accountRecord(version, replica, -1)
	last := len(worker.versions) - 1
	moved := worker.versions[last]
	worker.versions[replica.index] = moved
	moved.FindReplica(worker).index = replica.index
	worker.versions[last] = Version{}
	worker.versions = worker.versions[:last]
	worker.lastRemoval = s.transaction.number
	version.replicas = slices.DeleteFunc(version.replicas, func(other replicaRow) bool { return other.worker == worker })
}

func (s *State) accountRecord(version Version, replica Replica, sign int64) {
	replica.worker.usage.addRecord(version, replica, sign)
	s.totals.addRecord(version, replica, sign)
	replica.worker.checksum += uint64(sign) * version.hashEntry(replica.state)
}

// setReplica moves the worker's replica of version to replicaState, creating or
// removing the record as needed.
func (s *State) setReplica(version Version, worker Worker, replicaState pb.ReplicaState) {
	s.touchEntry(version, worker)
	switch replica := version.FindReplica(worker); {
	case replica.IsZero():
		s.addRecord(version, replicaRow{worker: worker, state: replicaState, since: s.transaction.number})
	case replicaState == Gone:
		s.removeRecord(version, replica)
	default:
		s.updateRecord(version, replica, replicaState)
	}
}

// releaseReplicas cancels the downloads of version and retires its copies.
func (s *State) releaseReplicas(version Version) {
	for _, replica := range version.replicas {
		switch replica.state {
		case Assigned:
			s.setReplica(version, replica.worker, Cancelling)
		case Confirmed, Listed:
			s.setReplica(version, replica.worker, Retired)
		}
	}
}

// listConfirmed needs no eligible workers during a recovery, like listInventory.
func (s *State) listConfirmed(version Version) {
	for replica := range version.Replicas() {
		if replica.State() == Confirmed && (replica.Worker().IsEligible() || s.restoring) {
			s.setReplica(version, replica.Worker(), Listed)
		}
	}
}

// addVersion enters a version without records into the indexes.
func (s *State) addVersion(stored catalog.Version) Version {
	version := Version{&versionRow{catalogVersion: stored}}
	s.versions.Set(version.ID(), version)
	s.contents.addVersion(version)
	s.linkPart(version)
	s.indexSplitVersion(version)
	s.indexPhase(version)
	return version
}

func (s *State) removeVersion(version Version) {
	s.versions.Delete(version.ID())
	s.contents.removeVersion(version)
	s.former.removeVersion(version)
}

func (s *State) indexPhase(version Version) {
	if !version.IsLive() && !version.Dataset().IsZero() {
		s.former.addVersion(version)
	}
	if version.Phase() == catalog.Replaced {
		s.replaced.Set(version.ID(), version)
	}
}

// enterPhase follows the catalog's change of the version's phase, and tells its holders.
func (s *State) enterPhase(version Version, previous catalog.Phase) {
	version.change = Change{}
	version.unlinkExpiredPart()
	s.indexPhase(version)
	switch {
	case version.Phase() == catalog.Visible:
		if !version.HasParts() {
			s.listConfirmed(version)
		}
	case previous == catalog.Replaced:
		s.releaseReplicas(version)
		s.replaced.Delete(version.ID())
		s.historyStart = max(s.historyStart, version.ReplacedAt())
	default:
		for _, replica := range version.replicas {
			s.touchEntry(version, replica.worker)
			replica.worker.checksum += version.hashEntry(replica.state) - nodeprotocol.HashEntry(version.ID(), replica.state, false)
		}
		s.releaseReplicas(version)
	}
}
