package schedulercore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file decides when a recovery publishes its first snapshot. The workers' inventories
// rebuild the replica records meanwhile. The waits for a majority, and for first copies after an accepted loss, have no timeout.

// minReplicasPerCycle is far below the inventory entries that a cycle can record.
const minReplicasPerCycle = 1500

const recoveryCyclesPerPeriod = 100

type recoveryProgress struct {
	// hasMajority means that most workers had stored the epoch at majorityAt, or that an
	// administrator then waived that. It is cleared repair_delay later, once the recovery has ended.
	hasMajority bool
	majorityAt  time.Duration
	// gatewayDeadline is when gateways have had the time to get the first snapshot.
	gatewayDeadline time.Duration
	waitingReason   string
	// inventoryDeadline is when the next page of an inventory would have arrived.
	inventoryDeadline time.Duration
	// sealedNames has the workers that have stored a position of this epoch.
	sealedNames                                map[string]bool
	isRollbackAccepted, isConfirmationProposed bool
	// repeatedRevocations has the names that this term has revoked on a worker's evidence.
	repeatedRevocations map[string]bool
	isWaived            bool
	downloads           recoveryDownloads
}

func resumeRecovery(timers *pb.LeaderTimers, now time.Duration) recoveryProgress {
	return recoveryProgress{
		sealedNames: map[string]bool{}, repeatedRevocations: map[string]bool{},
		hasMajority: timers.GetRestoreMilliseconds() > 0, majorityAt: resumeTimer(timers.GetRestoreMilliseconds(), now),
	}
}

// encodeTimer returns pb.LeaderTimers.RestoreMilliseconds.
func (r *recoveryProgress) encodeTimer(now time.Duration) int64 {
	if !r.hasMajority {
		return 0
	}
	return max((now - r.majorityAt).Milliseconds(), 1)
}

// WaiveWorkerMajority lets the recovery continue with the workers that it has, and with an archive
// that was rolled back. It reports whether one was waiting for that.
func (c *Core) WaiveWorkerMajority(now time.Duration) (bool, error) {
	if c.leader == nil {
		return false, ErrNotLeader
	}
	if c.leader.waiveFence(now) {
		return true, nil
	}
	recovery := &c.leader.recovery
	switch {
	case c.leader.isArchiveRolledBack() && !recovery.isRollbackAccepted:
		recovery.isRollbackAccepted = true
		c.leader.reportLostCommits()
	case len(recovery.downloads.versions) > 0:
		recovery.downloads.isWaived = true
	case !c.state.IsRestoring() || recovery.hasMajority || recovery.isRollbackAccepted:
		return false, nil
	default:
		recovery.hasMajority, recovery.majorityAt, recovery.isWaived = true, now, true
	}
	return true, nil
}

// awaitsInventories reports whether a worker of the roster may still report the copies that versions lack.
func (l *leader) awaitsInventories(now time.Duration) bool {
	isReconciled := func(name string) bool {
		worker := l.state.WorkerByName(name)
		return l.state.IsRevoked(name) || !worker.IsZero() && (worker.IsReconciled() || worker.Liveness() == placement.Dead)
	}
	isRecent := l.recovery.hasMajority && now-l.recovery.majorityAt < l.settings.RepairDelay
	return isRecent && countNames(l.getRoster(), isReconciled) < len(l.getRoster())
}

// advanceRecovery follows the planner.
func (l *leader) advanceRecovery(step *planner.Step) {
	recovery := &l.recovery
	if !l.state.IsRestoring() {
		recovery.hasMajority = l.awaitsInventories(step.Now)
		return
	}
	recovery.gatewayDeadline = step.Now + l.settings.SilenceTimeout()
	if slices.ContainsFunc(step.Operations, func(operation *pb.Operation) bool { return operation.GetKind() == placement.OpListInventory }) {
		recovery.inventoryDeadline = step.Now + l.settings.SilenceTimeout()
	}
	if recovery.waitingReason = l.findRecoveryObstacle(step); recovery.waitingReason == "" {
		l.retireUncorroboratedCopies(step)
		step.Add(&pb.Operation{Kind: placement.OpEndRestore})
	}
}

// findRecoveryObstacle returns what the first snapshot waits for, or "".
func (l *leader) findRecoveryObstacle(step *planner.Step) string {
	if reason := l.findLostHistory(); reason != "" {
		return reason
	}
	if !l.recovery.hasMajority {
		if reason := cmp.Or(l.explainMissingWorkers(), l.explainFormerLeases(step.Now)); reason != "" {
			return reason
		}
		l.recovery.hasMajority, l.recovery.majorityAt = true, step.Now
	}
	switch waited := step.Now - l.recovery.majorityAt; {
	case waited < l.getFenceTimeout():
		return "the workers' inventories"
	case waited >= l.getInventoryTimeout() || len(l.recovery.downloads.versions) > 0:
	case step.IsHalfFull() || !l.planner.IsIdle() || step.Now < l.recovery.inventoryDeadline && l.hasIncompleteInventory():
		return "the workers' inventories"
	case waited < l.getHolderTimeout() && (len(step.Operations) > 0 || !l.isFleetConnected()):
		if count := l.countChunksWithoutHolder(); count > 0 {
			if len(step.Operations) == 0 && l.mustPreserveLeases() {
				// The leases would not outlast one wait after the other.
				l.findAwaitedDownloads(step)
			}
			return "a holder of " + english.Plural(count, "chunk", "") + ", for at most " + l.getHolderTimeout().String()
		}
	}
	return l.findAwaitedDownloads(step)
}

// getRecoveryEvidence counts the acceptance of a loss as the waiver for its own epoch only: that epoch's leader may
// have published without the archive.
func (l *leader) getRecoveryEvidence() generation.RecoveryEvidence {
	current := l.state.Catalog()
	return generation.RecoveryEvidence{
		RosterSize: len(l.getRoster()), SealedCount: countNames(l.getRoster(), l.hasLeftFormerEpoch),
		HasDiskPosition: current.HasDiskPosition(), IsWaived: current.IsEpochFromBackup(),
	}
}

// explainMissingWorkers returns "" once enough workers have reported.
func (l *leader) explainMissingWorkers() string {
	evidence := l.getRecoveryEvidence()
	switch {
	case (l.state.Catalog().IsRecoveringFromLoss() || evidence.RosterSize == 0) && len(l.workers.byName) == 0:
		return "a worker; to continue without any, run 'chunksched recover'"
	case evidence.PermitsPublication():
		return ""
	case evidence.RosterSize == 0:
		return "an administrator, because the archive names no worker, " +
			"and no scheduler's disk shows that it is current; " +
			"start the cluster's workers, and then run 'chunksched recover'"
	}
	return fmt.Sprintf("a majority of the workers, and has %d of %d; "+
		"if the others are lost and no former scheduler runs, run 'chunksched recover'",
		evidence.SealedCount, evidence.RosterSize)
}

// observeStoredPosition takes a worker's report.
func (l *leader) observeStoredPosition(report *pb.WorkerReport) {
	if !l.state.IsRestoring() || l.recovery.sealedNames[report.GetName()] {
		return
	}
	position, isAuthentic := l.core.DecodePosition(l.state.ClusterID(), report.GetSignedPosition())
	if isAuthentic && position.Number >= l.state.Catalog().EpochStart() {
		l.recovery.sealedNames[report.GetName()] = true
	}
}

// hasLeftFormerEpoch relies on a former leader refusing a revoked worker. One that is rewound
// to before the revocation does not, but gets that worker's vote only under an extended lease.
func (l *leader) hasLeftFormerEpoch(name string) bool {
	return l.state.IsRevoked(name) || l.hasStoredEpoch(name)
}

// hasStoredEpoch reports whether the worker has registered, and has a position on its disk that no earlier leader
// covers. Such a leader would otherwise get its votes, and renew leases on the versions that this one replaces.
func (l *leader) hasStoredEpoch(name string) bool {
	tracker := l.workers.byName[name]
	return l.recovery.sealedNames[name] && tracker != nil && tracker.applied >= l.state.Catalog().EpochStart()
}

func (l *leader) hasIncompleteInventory() bool {
	for worker := range l.state.Workers() {
		if worker.Liveness() == placement.Alive && !worker.IsReconciled() && worker.VersionCount() > 0 {
			return true
		}
	}
	return false
}

// isFleetConnected reports whether no further inventory is expected. A backup has no
// roster, but a running worker registers within the fence's timeout.
func (l *leader) isFleetConnected() bool {
	names := slices.Clone(l.getRoster())
	for worker := range l.state.Workers() {
		if worker.Liveness() == placement.Alive {
			names = append(names, worker.Name())
		}
	}
	return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
		worker := l.state.WorkerByName(name)
		return !l.state.IsRevoked(name) && (worker.IsZero() || !worker.IsConnected())
	})
}

// getHolderTimeout leaves most of a gateway's lease for the outage before the recovery, which renews none.
func (l *leader) getHolderTimeout() time.Duration {
	return min(l.settings.RepairDelay, l.settings.GraceWindow/4)
}

// getInventoryTimeout keeps a worker whose inventory never ends from postponing the recovery.
func (l *leader) getInventoryTimeout() time.Duration {
	replicaCount := 0
	for dataset := range l.state.Datasets() {
		replicaCount += int(dataset.VisibleChunks()) * dataset.Replicas()
	}
	return l.getHolderTimeout() + time.Duration(replicaCount/minReplicasPerCycle)*l.settings.Cycle
}

func isReadableReplica(replica placement.Replica) bool {
	return (replica.State() == placement.Listed || replica.State() == placement.Confirmed) && replica.Worker().IsConnected()
}

func (l *leader) countChunksWithoutHolder() (count int) {
	lacksHolder := func(version placement.Version) bool { return !version.HasReplica(isReadableReplica) }
	for version := range l.state.UnsettledVersions() {
		switch {
		case version.Phase() != catalog.Visible || version.IsPart():
		case !version.HasParts() && lacksHolder(version):
			count++
		case slices.ContainsFunc(version.Parts(), lacksHolder) && version.CountOperators(isReadableReplica) < version.Floor():
			// Whole copies below their floor may be false claims, and would replace the parts.
			count++
		}
	}
	return count
}
