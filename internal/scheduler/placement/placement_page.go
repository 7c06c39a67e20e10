package placement

import (
	"cmp"
	"fmt"

	"github.com/fathom-archive/chunksched/internal/base/varints"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file defines pb.CheckpointRecord.placement_page, which is a stored format. A page
// holds versions of the catalog, and is decoded independently of all others.

// appendPlacementPage skips the expired versions. workers is by slot.
func appendPlacementPage(page []byte, versions []versionCopy, workers []Worker) []byte {
	var previousID, previousSince uint64
	for index := range versions {
		version := Version{&versions[index].versionRow}
		if versions[index].isExpired {
			continue
		}
		flags := uint64(version.extraReplicas) << 1
		if version.hasSchedulerCheck {
			flags |= 1
		}
		page, previousID = varints.Append(page, version.ID()-previousID, flags, uint64(len(version.replicas))), version.ID()
		for replica := range version.Replicas() {
			record := replica.decodeRecord(workers)
			page = varints.Append(page, uint64(record.worker.id)|uint64(record.source)<<32, uint64(record.state)|uint64(record.reason)<<reasonShift, record.since^previousSince)
			previousSince = record.since
		}
	}
	return page
}

// loadPlacementPage modifies only the rows of the page's versions.
func (s *State) loadPlacementPage(page []byte) error {
	var id, since uint64
	reader := varints.Reader{Unread: page}
	for len(reader.Unread) > 0 {
		id += reader.ReadUint()
		version, flags, replicaCount := s.Version(id), reader.ReadUint(), reader.ReadUint()
		if version.IsZero() || replicaCount > uint64(s.workers.Len()) {
			return cmp.Or(reader.Err, fmt.Errorf("version %d is not in the catalog, or its %d replicas exceed the workers", id, replicaCount))
		}
		version.extraReplicas, version.hasSchedulerCheck = uint16(flags>>1), flags&1 != 0
		for range replicaCount {
			workerIDs, stateAndReason := reader.ReadUint(), reader.ReadUint()
			since ^= reader.ReadUint()
			record := replicaRecord{since: since, state: pb.ReplicaState(stateAndReason & stateMask), reason: pb.Reason(stateAndReason >> reasonShift), source: uint32(workerIDs >> 32)}
			if err := s.loadReplica(version, uint32(workerIDs), record); err != nil {
				return cmp.Or(reader.Err, err)
			}
		}
	}
	return reader.Err
}
