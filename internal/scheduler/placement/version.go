package placement

import (
	"cmp"
	"slices"
	"unique"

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

// Replica is the record of one version on one worker.
type Replica struct {
	*replicaRow
	version Version
}

// IsComplete reports whether the worker has all bytes, and may not delete them. r may be zero.
func (r Replica) IsComplete() bool {
	return !r.IsZero() && (r.State() == Confirmed || r.State() == Listed || r.State() == Retired)
}

// FindReplica returns the record of the worker, or zero. The handle is valid
// until the next Apply.
func (v Version) FindReplica(worker Worker) Replica {
	if worker.IsZero() {
		return Replica{}
	}
	for i := range v.replicas {
		if v.replicas[i].getSlot() == worker.slot {
			return v.ReplicaAt(i)
		}
	}
	return Replica{}
}

// CountEligible counts the replicas in the given state on eligible workers.
func (v Version) CountEligible(replicaState pb.ReplicaState) int {
	return v.count(func(replica Replica) bool { return replica.State() == replicaState && replica.Worker().IsEligible() })
}

func (v Version) count(matches func(Replica) bool) int {
	count := 0
	for i := range v.replicas {
		if matches(v.ReplicaAt(i)) {
			count++
		}
	}
	return count
}

// CountOperators counts the distinct operators among the matching replicas.
func (v Version) CountOperators(matches func(Replica) bool) int {
	operators := make([]unique.Handle[string], 0, 16)
	for i := range v.replicas {
		if replica := v.ReplicaAt(i); matches(replica) && !slices.Contains(operators, replica.Worker().operator) {
			operators = append(operators, replica.Worker().operator)
		}
	}
	return len(operators)
}

// ToDownloadOrder describes a live version to a worker.
func (v Version) ToDownloadOrder(reason pb.Reason, number uint64) *pb.DownloadOrder {
	order := &pb.DownloadOrder{Dataset: v.Dataset().Name(), KeyField: v.GetKeyField(), Chunk: v.ToSpec(), Reason: reason, Number: number, Published: v.HasPublishedBytes()}
	if !v.HasPublishedBytes() {
		order.Chunk.Tables = v.Tables()
	}
	v.describeParts(order)
	return order
}

func (v Version) hashEntry(replicaState pb.ReplicaState) uint64 {
	return nodeprotocol.HashEntry(v.ID(), replicaState, !v.IsLive())
}

// addRecord, updateRecord and removeRecord keep the indexes, the usage and the
// assignment checksum in step with versionRow.replicas.

func (s *State) addRecord(version Version, record replicaRecord) {
	record.worker.versions.Set(version.reference)
	replica := version.appendRecord(record)
	s.accountRecord(version, replica, +1)
	s.addReference(version, replica, +1)
}

func (s *State) updateRecord(version Version, replica Replica, replicaState pb.ReplicaState) {
	s.accountRecord(version, replica, -1)
	record := replica.getRecord()
	record.state, record.since, record.source = replicaState, s.transaction.number, 0
	replica.setRecord(record)
	s.accountRecord(version, replica, +1)
}

func (s *State) removeRecord(version Version, replica Replica) {
	worker := replica.Worker()
	s.addReference(version, replica, -1)
	s.accountRecord(version, replica, -1)
	worker.versions.Delete(version.reference.Key())
	replica.setRecord(replicaRecord{worker: worker}) // This removes a wide record.
	worker.lastRemoval = s.transaction.number
	version.replicas = slices.DeleteFunc(version.replicas, func(other replicaRow) bool { return other.getSlot() == worker.slot })
}

func (s *State) accountRecord(version Version, replica Replica, sign int64) {
	replica.Worker().usage.addRecord(version, replica, sign)
	s.totals.addRecord(version, replica, sign)
	s.accountDuplicate(version, replica, sign)
	replica.Worker().checksum += uint64(sign) * version.hashEntry(replica.State())
}

// setReplica moves the worker's replica of version to replicaState, creating or
// removing the record as needed.
func (s *State) setReplica(version Version, worker Worker, replicaState pb.ReplicaState) {
	s.touchEntry(version, worker)
	switch replica := version.FindReplica(worker); {
	case replica.IsZero():
		s.addRecord(version, replicaRecord{worker: worker, state: replicaState, since: s.transaction.number})
	case replicaState == Gone:
		s.removeRecord(version, replica)
	default:
		s.updateRecord(version, replica, replicaState)
	}
}

// releaseReplicas cancels the downloads of version and retires its copies.
func (s *State) releaseReplicas(version Version) {
	for replica := range version.Replicas() {
		switch replica.State() {
		case Assigned:
			s.setReplica(version, replica.Worker(), Cancelling)
		case Confirmed, Listed:
			s.setReplica(version, replica.Worker(), Retired)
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
	version := s.addRow(stored)
	s.contents.addVersion(version)
	return version
}

// addRow omits the indexes of buildIndexes.
func (s *State) addRow(stored catalog.Version) Version {
	version := Version{&versionRow{catalogVersion: stored, links: &s.context.emptyLinks}}
	version.reference = s.versions.Set(version.ID(), version)
	s.indexRow(version)
	return version
}

func (s *State) indexRow(version Version) {
	s.linkPart(version)
	s.indexSplitVersion(version)
	s.indexPhase(version)
}

// needsRowIndexes is false if indexRow would do nothing for a new row.
func (v Version) needsRowIndexes() bool { return !v.IsLive() || v.IsPart() || v.HasParts() }

func compareIDs(a, b Version) int { return cmp.Compare(a.ID(), b.ID()) }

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
	version.setChange(Change{})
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
		for replica := range version.Replicas() {
			s.touchEntry(version, replica.Worker())
			replica.Worker().checksum += version.hashEntry(replica.State()) - nodeprotocol.HashEntry(version.ID(), replica.State(), false)
		}
		s.releaseReplicas(version)
	}
}

// HistoryStart is at least the ReplacedAt of every expired chunk, and the end of the last recovery.
func (s *State) HistoryStart() uint64 { return s.historyStart }

// getRoutedHistoryStart is that of the routing snapshot, whose history continues across a recovery.
func (s *State) getRoutedHistoryStart() uint64 { return min(s.historyStart, s.catalog.HistoryStart()) }
