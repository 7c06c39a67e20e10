package schedulercore

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps one operator's inventories from retiring a chunk's parts. placement.OpEndRestore
// joins each version that has more whole copies than copies of some part, and no join can be undone.

// minJoinOperators is the number of operators whose whole copies permit that join below the floor.
const minJoinOperators = 2

func isConfirmedReplica(replica placement.Replica) bool {
	return replica.State() == placement.Confirmed
}

// retireUncorroboratedCopies precedes placement.OpEndRestore. The planner reuses the retired copies for an ordinary join.
func (l *leader) retireUncorroboratedCopies(step *planner.Step) {
	isHeld := func(replica placement.Replica) bool {
		return replica.State() == placement.Listed || isConfirmedReplica(replica)
	}
	lacksCopy := func(part placement.Version) bool { return !part.HasReplica(isHeld) }
	retireCopy := func(version uint64, worker uint32) {
		step.Add(&pb.Operation{Kind: placement.OpRetire, Version: version, Worker: worker})
	}
	isAtRisk, planned := map[uint64]bool{}, step.Operations
	for version := range l.state.SplitVersions() {
		if version.CountOperators(isConfirmedReplica) >= min(minJoinOperators, version.Floor()) || !slices.ContainsFunc(version.Parts(), lacksCopy) {
			continue
		}
		isAtRisk[version.ID()] = true
		for replica := range version.Replicas() {
			if isConfirmedReplica(replica) {
				retireCopy(version.ID(), replica.Worker().ID())
			}
		}
	}
	// The state does not yet show the copies that this step confirms.
	for _, operation := range planned {
		confirmedIDs := placement.DecodeInventory(operation)
		if operation.GetKind() == placement.OpRecordComplete {
			confirmedIDs = []uint64{operation.GetVersion()}
		}
		for _, id := range confirmedIDs {
			if isAtRisk[id] {
				retireCopy(id, operation.GetWorker())
			}
		}
	}
}
