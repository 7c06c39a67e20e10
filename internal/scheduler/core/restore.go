package core

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file ends a restore once every worker's inventory is recorded and listed. So that
// no worker can postpone that, inventories have a timeout. A later worker is treated like a
// returning one.

const (
	// minReplicasPerCycle is a quarter of the inventory entries that a cycle can record.
	minReplicasPerCycle = 1500
	// maxEpochIncrease bounds the restores that nodes can prove to have followed the backup.
	// Without it, one false report would use up all epochs, and no later backup could be restored.
	maxEpochIncrease = 100
)

type restoreProgress struct {
	// duration is the time until measuredAt in which the fleet could send inventories.
	duration, measuredAt time.Duration
	// foreignNumber is the highest reported number that this history never reached.
	foreignNumber uint64
	// firstEpoch is the epoch at the start of the term.
	firstEpoch uint64
}

func (l *leader) observeNumber(number uint64) {
	if number > l.state.Number() {
		l.observeForeignNumber(number)
	}
}

// observeForeignNumber takes a commit number or a version ID of another history.
func (l *leader) observeForeignNumber(number uint64) {
	isPlausible := nodeprotocol.GetEpoch(number) < l.restore.firstEpoch+maxEpochIncrease
	if l.state.IsRestoring() && isPlausible {
		l.restore.foreignNumber = max(l.restore.foreignNumber, number)
	}
}

// observeStoredEpoch covers a worker that remembers an epoch but no number in it.
// Until the worker has registered, this restore cannot be where it saw that epoch.
func (l *leader) observeStoredEpoch(registration *pb.WorkerReport) {
	worker := l.state.WorkerByName(registration.GetName())
	if (worker == nil || worker.Session == 0) && nodeprotocol.GetEpoch(registration.GetApplied()) == nodeprotocol.GetEpoch(l.state.Number()) {
		l.observeNumber(state.GetLastNumber(nodeprotocol.GetEpoch(l.state.Number())))
	}
}

// advanceRestore leaves an epoch that an earlier restore of the same backup has used,
// and runs the timer of the inventories, except while much of the fleet is silent.
func (l *leader) advanceRestore(step *planner.Step) {
	if !l.state.IsRestoring() {
		l.restore.duration = 0
		return
	}
	if l.restore.foreignNumber > l.state.Number() {
		step.Add(&pb.Operation{Kind: state.OpRaiseEpoch, Applied: l.restore.foreignNumber})
		l.restore.foreignNumber = 0
	}
	if !step.MassFailure {
		l.restore.duration += min(step.Now-l.restore.measuredAt, l.settings.Cycle)
	}
	l.restore.measuredAt = step.Now
}

func (l *leader) haveInventoriesTimedOut() bool {
	replicaCount := 0
	for dataset := range l.state.Datasets() {
		replicaCount += int(dataset.VisibleChunks) * dataset.Replicas
	}
	return l.restore.duration >= l.settings.RepairDelay+time.Duration(replicaCount/minReplicasPerCycle)*l.settings.Cycle
}

func (l *leader) canEndRestore(step *planner.Step) bool {
	return l.state.IsRestoring() && (l.haveInventoriesTimedOut() || l.areInventoriesListed(step))
}

func (l *leader) areInventoriesListed(step *planner.Step) bool {
	for worker := range l.state.Workers() {
		if worker.Liveness != state.Dead && !worker.IsConnected() && !worker.IsQuarantined() {
			return false
		}
	}
	return len(step.Operations) == 0 && l.planner.IsIdle()
}
