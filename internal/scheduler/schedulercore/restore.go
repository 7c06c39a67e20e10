package schedulercore

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file runs a restore. It first waits for the workers' inventories, with a timeout, so
// that no worker can postpone it. A later worker is treated like a returning one. It ends
// once the chunks are placed and the revocations recovered, in an epoch that no node has seen.

const (
	// minReplicasPerCycle is a quarter of the inventory entries that a cycle can record.
	minReplicasPerCycle = 1500
	// maxEpochIncrease bounds the restores that nodes can prove to have followed the backup.
	// Without it, one false report would use up all epochs, and no later backup could be restored.
	maxEpochIncrease = 100
	// minWitnessCount keeps one operator's workers from revoking a name or from expiring the cursors.
	minWitnessCount = 2
	// Nodes below restoreFeatureLevel ignore a restore in progress.
	restoreFeatureLevel = 2
)

type restoreProgress struct {
	// duration is the time until measuredAt in which the fleet could send inventories.
	duration, measuredAt time.Duration
	// gatewayDeadline is when gateways have had the time to get the first snapshot.
	gatewayDeadline time.Duration
	// foreignNumber is the highest reported number that this history never reached.
	foreignNumber uint64
	// foreignCounter is the highest plausible counter of those numbers, in any epoch. It exceeds
	// that of this history only if a clock was wrong.
	foreignCounter uint64
	// firstRetainedNumber is above every replacement whose retention a gateway saw end, or zero.
	firstRetainedNumber uint64
	// recentNumber is the lowest GatewayReport.former_recent_number, or zero.
	recentNumber uint64
	// firstEpoch is the epoch at the start of the term.
	firstEpoch uint64
	// abandonedNumbers holds each operator's last number from an abandoned history.
	abandonedNumbers map[string]uint64
	placement        restoredPlacement
	revocations      revocationVotes
	// areRevocationsRecovered means that further votes are not awaited before administrators' calls.
	areRevocationsRecovered bool
	// isVoteInconclusive means that the votes so far may miss a revocation.
	isVoteInconclusive bool
}

func (l *leader) observeNumber(number uint64) {
	if number > l.state.Number() || nodeprotocol.HasHigherCounter(number, l.state.Number()) {
		l.observeForeignNumber(number)
	}
}

// observeForeignNumber takes a commit number or a version ID of another history.
func (l *leader) observeForeignNumber(number uint64) {
	isPlausible := nodeprotocol.GetEpoch(max(number, l.state.Number())) < l.restore.firstEpoch+maxEpochIncrease
	if !l.state.IsRestoring() || !isPlausible {
		return
	}
	l.restore.foreignNumber = max(l.restore.foreignNumber, number)
	if nodeprotocol.HasHigherCounter(number, l.state.Number()) {
		l.restore.foreignCounter = max(l.restore.foreignCounter, nodeprotocol.ReplaceEpoch(number, 0))
	}
}

func (l *leader) observeGatewayHistory(report *pb.GatewayReport) {
	if l.state.IsRestoring() && report.FormerHistoryStart != nil {
		l.restore.firstRetainedNumber = max(l.restore.firstRetainedNumber, report.GetFormerHistoryStart()+1)
		if number := report.GetFormerRecentNumber(); number != 0 {
			l.restore.recentNumber = min(cmp.Or(l.restore.recentNumber, number), number)
		}
	}
}

// observeAbandonedGateway lets a gateway that has missed the whole restore follow this history.
func (l *leader) observeAbandonedGateway(number uint64) {
	if l.isAbandoned(number) {
		l.restore.foreignNumber = max(l.restore.foreignNumber, number)
	}
}

// observeAbandonedWorker does the same for workers, once enough operators agree.
func (l *leader) observeAbandonedWorker(report *pb.WorkerReport) {
	if !l.isAbandoned(report.GetApplied()) {
		return
	}
	if l.restore.abandonedNumbers == nil {
		l.restore.abandonedNumbers = map[string]uint64{}
	}
	l.restore.abandonedNumbers[report.GetOperator()] = report.GetApplied()
}

func (l *leader) isAbandoned(number uint64) bool {
	return l.state.HasVersion3() && l.state.IsAbandonedNumber(number) && nodeprotocol.GetEpoch(number) < l.restore.firstEpoch+maxEpochIncrease
}

// getMinWitnessCount is lower only in a fleet of one operator.
func (l *leader) getMinWitnessCount() int {
	operators := map[string]bool{}
	for worker := range l.state.Workers() {
		if operators[worker.Operator] = true; len(operators) == minWitnessCount {
			break
		}
	}
	return max(len(operators), 1)
}

// observeStoredEpoch covers a worker that remembers an epoch but no number in it.
// Until the worker has registered, this restore cannot be where it saw that epoch.
func (l *leader) observeStoredEpoch(registration *pb.WorkerReport) {
	worker := l.state.WorkerByName(registration.GetName())
	if (worker == nil || worker.Session == 0) && nodeprotocol.GetEpoch(registration.GetApplied()) == nodeprotocol.GetEpoch(l.state.Number()) {
		l.observeNumber(placement.GetLastNumber(nodeprotocol.GetEpoch(l.state.Number())))
	}
}

// advanceRestore leaves an epoch that an earlier restore of the same backup has used,
// and runs the timer of the inventories, except while much of the fleet is silent.
func (l *leader) advanceRestore(step *planner.Step) {
	if numbers := l.restore.abandonedNumbers; len(numbers) > 0 && len(numbers) >= l.getMinWitnessCount() {
		l.restore.foreignNumber = max(l.restore.foreignNumber, findQuorumNumber(slices.Collect(maps.Values(numbers)), l.getMinWitnessCount()))
	}
	if l.state.IsRestoring() && nodeprotocol.HasHigherCounter(l.restore.foreignCounter, l.state.Number()) {
		l.restore.foreignNumber = nodeprotocol.ReplaceEpoch(l.restore.foreignCounter, nodeprotocol.GetEpoch(max(l.restore.foreignNumber, l.state.Number())))
	}
	if l.restore.foreignNumber > l.state.Number() {
		step.Add(&pb.Operation{Kind: placement.OpRaiseEpoch, Applied: l.restore.foreignNumber})
		l.restore.foreignNumber, l.restore.abandonedNumbers = 0, nil
	}
	if !l.state.IsRestoring() {
		l.restore.duration, l.restore.placement, l.restore.revocations = 0, restoredPlacement{}, nil
		return
	}
	l.restore.gatewayDeadline = step.Now + l.settings.SilenceTimeout()
	if !step.MassFailure {
		l.restore.duration += min(step.Now-l.restore.measuredAt, l.settings.Cycle)
	}
	l.restore.measuredAt, step.HasInventories = step.Now, l.restore.duration >= l.getInventoryTimeout()
	l.recoverRevocations(false)
}

func (l *leader) getInventoryTimeout() time.Duration {
	replicaCount := 0
	for dataset := range l.state.Datasets() {
		replicaCount += int(dataset.VisibleChunks) * dataset.Replicas
	}
	return l.settings.RepairDelay + time.Duration(replicaCount/minReplicasPerCycle)*l.settings.Cycle
}

// finishRestore follows the planner, and requires current verdicts.
func (l *leader) finishRestore(step *planner.Step) {
	if !l.state.IsRestoring() || !step.HasInventories && !l.areInventoriesListed(step) {
		return
	}
	// Barriers replicate the timer, so the next leader does not wait again.
	l.restore.duration = max(l.restore.duration, l.getInventoryTimeout())
	isInconclusive, hasRevoked := l.recoverRevocations(true)
	if l.advancePlacement(step) && !hasRevoked && l.core.delayedSettingsCallCount == 0 {
		operation := &pb.Operation{Kind: placement.OpEndRestore, Applied: l.findFirstRetainedNumber()}
		if isInconclusive {
			operation.Amount = 1
		}
		step.Add(operation)
	}
}

// findFirstRetainedNumber returns the first replacement whose versions are kept without a reported copy, or
// zero for none. A gateway can miss an expiry, so the times of the backup's changes are a second bound,
// except for the replacements that a gateway has timed itself.
func (l *leader) findFirstRetainedNumber() uint64 {
	gatewayBound := l.restore.firstRetainedNumber
	if l.core.config.ReadWallClock == nil {
		return gatewayBound
	}
	lastExpired, firstRetained := l.state.FindReplacementsAround(l.core.config.ReadWallClock().Add(-l.state.Retention()))
	if gatewayBound != 0 {
		return max(gatewayBound, min(lastExpired, cmp.Or(l.restore.recentNumber, lastExpired))+1)
	}
	for worker := range l.state.Workers() {
		if !worker.Reconciled {
			// Its inventory may have copies.
			return firstRetained
		}
	}
	return 0
}

// areInventoriesListed does not wait for silent workers, unless they are the majority, or
// so many that their chunks are not to be downloaded again.
func (l *leader) areInventoriesListed(step *planner.Step) bool {
	for worker := range l.state.Workers() {
		if worker.Liveness == placement.Alive && !worker.IsConnected() && !worker.IsQuarantined() {
			return false
		}
	}
	belowFloorCount, _ := l.planner.CountEndangered()
	isMajoritySilent := l.workers.byLiveness[placement.Suspect].Len() > l.workers.byLiveness[placement.Alive].Len()
	if step.MassFailure && (isMajoritySilent || belowFloorCount > 0) {
		return false
	}
	return len(step.Operations) == 0 && l.planner.IsIdle()
}

// explainRestore returns what the restore is waiting for, or "" if there is none.
func (l *leader) explainRestore() string {
	if !l.state.IsRestoring() {
		return ""
	}
	return cmp.Or(l.explainPlacement(), "the workers' inventories")
}
