package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file charges a worker's capacity. Its files are named by their contents, so its
// records of versions with the same bytes share one charge.

// Usage sums replica records by state.
type Usage struct {
	Count [Dropping + 1]int64
	// Bytes sums their sizes, and Charges the space that each would occupy by itself.
	Bytes, Charges [Dropping + 1]int64
	// UsedBytes is the charge against capacity.
	UsedBytes int64
	// PartBytes sums the charges of the replicas of parts by state. Charges includes them.
	PartBytes [Dropping + 1]int64
	// RetiredPartSize is the share of parts in Bytes[Retired] and Bytes[Dropping].
	RetiredPartSize int64
}

// ActiveBytes sums the charges of the replicas that are not on their way out.
func (u *Usage) ActiveBytes() int64 {
	return u.Charges[Assigned] + u.Charges[Confirmed] + u.Charges[Listed]
}

// addRecord omits UsedBytes.
func (u *Usage) addRecord(version Version, replica Replica, sign int64) {
	u.addCopy(version, replica.State(), version.GetCopySize(replica), version.getCopyCharge(replica), sign)
}

func (u *Usage) addCopy(version Version, state pb.ReplicaState, size, charge, sign int64) {
	u.Count[state] += sign
	u.Bytes[state] += sign * size
	u.Charges[state] += sign * charge
	if version.IsPart() {
		u.PartBytes[state] += sign * charge
		if state == Retired || state == Dropping {
			u.RetiredPartSize += sign * version.Size()
		}
	}
}

func (u *Usage) addUsage(other *Usage) {
	u.UsedBytes += other.UsedBytes
	u.RetiredPartSize += other.RetiredPartSize
	for state := range u.Count {
		u.Count[state] += other.Count[state]
		u.Bytes[state] += other.Bytes[state]
		u.Charges[state] += other.Charges[state]
		u.PartBytes[state] += other.PartBytes[state]
	}
}

// GetCopySize returns the size of the replica's file.
func (v Version) GetCopySize(replica Replica) int64 {
	if !replica.isWide() {
		return v.Size()
	}
	return v.Size() + replica.getRecord().sizeDifference
}

func (v Version) getCopyCharge(replica Replica) int64 {
	return nodeprotocol.GetCopyCharge(replica.Worker().spec, v.GetCopySize(replica))
}

// GetCharge returns the space that a copy of version occupies on the worker.
func (w Worker) GetCharge(version Version) int64 {
	return nodeprotocol.GetCopyCharge(w.spec, version.Size())
}

// sharedContents exists only for bytes that have had two versions at once.
type sharedContents struct {
	versionCount int
	// referenceCounts holds the number of records of each worker that has any.
	referenceCounts map[Worker]int64
	// setCounts divides them by recordSet.
	setCounts map[Worker][recordSetCount]int64
}

// addReference charges the worker for its first record with these bytes, or releases the charge with the last.
func (s *State) addReference(version Version, replica Replica, sign int64) {
	worker := replica.Worker()
	if shared := version.links.shared; shared != nil {
		previousCount := shared.referenceCounts[worker]
		shared.referenceCounts[worker] += sign
		if previousCount+sign == 0 {
			delete(shared.referenceCounts, worker)
		} else if previousCount != 0 {
			return
		}
	}
	charge := sign * version.getCopyCharge(replica)
	worker.usage.UsedBytes += charge
	s.totals.UsedBytes += charge
}

// setSpec charges the worker's records anew if its block size changes.
func (s *State) setSpec(worker Worker, spec *pb.WorkerSpec) {
	accountRecords := func(sign int64) {
		for version := range worker.Versions() {
			s.accountRecord(version, version.FindReplica(worker), sign)
			s.addReference(version, version.FindReplica(worker), sign)
		}
	}
	if worker.spec.GetBlockSize() == spec.GetBlockSize() {
		worker.spec = spec
		return
	}
	accountRecords(-1)
	worker.spec = spec
	accountRecords(+1)
}

// ListContentHolders returns the workers that need neither space nor a transfer for a copy of version,
// whatever their condition.
func (s *State) ListContentHolders(version Version) (holders []Worker) {
	if version.links.shared == nil || s.needsObjectRead(version) {
		return nil
	}
	for worker := range s.iterateHolders(version.SHA256()) {
		if version.links.shared.referenceCounts[worker] > 0 && version.FindReplica(worker).IsZero() && !slices.Contains(holders, worker) {
			holders = append(holders, worker)
		}
	}
	return holders
}

func (s *State) hasSpace(worker Worker, version Version) bool {
	return worker.GetCharge(version) <= worker.spec.GetCapacity()-worker.usage.UsedBytes || slices.Contains(s.ListContentHolders(version), worker)
}

// setCapacity may leave the worker above its capacity, as a registration can.
func (s *State) setCapacity(worker Worker, capacity int64) bool {
	spec := proto.CloneOf(worker.spec)
	if spec.Capacity = capacity; capacity == worker.spec.GetCapacity() || ValidateWorkerSpec(spec) != nil {
		return false
	}
	s.touchStatus(worker)
	worker.spec = spec
	return true
}
