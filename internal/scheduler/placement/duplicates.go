package placement

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// This file derives the space that a worker's files occupy if several of its versions have equal bytes: those
// share one file, and each has its own metadata. Only the planner and the reports read the result; Apply and the digest use Usage.

// recordSet selects replica records by state.
type recordSet int

const (
	allRecords recordSet = iota
	activeRecords
	listedRecords
	recordSetCount
)

// savedCharges sums, for each set, the charges of the records that share an earlier one's file, without their metadata.
type savedCharges [recordSetCount]int64

func (s recordSet) containsReplica(replica Replica) bool {
	switch state := replica.State(); s {
	case activeRecords:
		return state == Assigned || state == Confirmed || state == Listed
	case listedRecords:
		return state == Listed
	default:
		return true
	}
}

// countRecord adds sign to each set that contains the replica, and returns the change in its worker's duplicates.
func (c *sharedContents) countRecord(replica Replica, sign int64) (duplicateCounts [recordSetCount]int64) {
	counts := c.setCounts[replica.Worker()]
	for set := range recordSetCount {
		if set.containsReplica(replica) {
			duplicateCounts[set] = max(counts[set]+sign, 1) - max(counts[set], 1)
			counts[set] += sign
		}
	}
	if c.setCounts[replica.Worker()] = counts; counts[allRecords] == 0 {
		delete(c.setCounts, replica.Worker())
	}
	return duplicateCounts
}

func (s *State) accountDuplicate(version Version, replica Replica, sign int64) {
	if version.links.shared == nil {
		return
	}
	worker := replica.Worker()
	savedBytes := worker.getSharedCharge(version)
	for set, count := range version.links.shared.countRecord(replica, sign) {
		worker.savedBytes[set] += count * savedBytes
		s.savedBytes[set] += count * savedBytes
	}
}

// GetOccupiedBytes returns the space of all the worker's replicas. It is never below Usage.UsedBytes.
func (w Worker) GetOccupiedBytes() (byteCount int64) {
	for _, charge := range w.usage.Charges {
		byteCount += charge
	}
	return byteCount - w.savedBytes[allRecords]
}

// GetActiveBytes returns the space of the worker's assigned, confirmed and listed replicas.
func (w Worker) GetActiveBytes() int64 { return w.usage.ActiveBytes() - w.savedBytes[activeRecords] }

// GetListedBytes returns the space of the worker's listed replicas.
func (w Worker) GetListedBytes() int64 { return w.usage.Charges[Listed] - w.savedBytes[listedRecords] }

// GetListedBytes sums that of the workers.
func (s *State) GetListedBytes() int64 { return s.totals.Charges[Listed] - s.savedBytes[listedRecords] }

// GetAddedBytes returns what a new replica of version adds to GetOccupiedBytes and to GetActiveBytes.
func (w Worker) GetAddedBytes(version Version) (occupiedBytes, activeBytes int64) {
	getCharge := func(set recordSet) int64 {
		if shared := version.links.shared; shared != nil && shared.setCounts[w][set] > 0 {
			return nodeprotocol.GetMetadataCharge(w.spec, version.Size())
		}
		return w.GetCharge(version)
	}
	return getCharge(allRecords), getCharge(activeRecords)
}

// computeSavedCharges derives the worker's savedBytes from its records alone.
func computeSavedCharges(worker Worker) (saved savedCharges) {
	var isCharged [recordSetCount]map[*sharedContents]bool
	for version := range worker.Versions() {
		for set := range recordSetCount {
			switch shared := version.links.shared; {
			case shared == nil || !set.containsReplica(version.FindReplica(worker)):
			case isCharged[set][shared]:
				saved[set] += worker.getSharedCharge(version)
			case isCharged[set] == nil:
				isCharged[set] = map[*sharedContents]bool{shared: true}
			default:
				isCharged[set][shared] = true
			}
		}
	}
	return saved
}

// getSharedCharge returns the part of GetCharge that versions with equal bytes share.
func (w Worker) getSharedCharge(version Version) int64 {
	return w.GetCharge(version) - nodeprotocol.GetMetadataCharge(w.spec, version.Size())
}
