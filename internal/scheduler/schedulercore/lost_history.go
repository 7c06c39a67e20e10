package schedulercore

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// This file has the leader's one rule for lost history. On a position that its history still lacks after a barrier,
// it stops, and the schedulers recover from the archive. If that lacks the position's record too, the recovery
// acknowledges, publishes and renews nothing, until the archive is put back or an administrator accepts the loss.

const rollbackAdvice = "nodes have seen a longer archive, so this one was rolled back or left by a move: " +
	"put that one back or give its URL to --archive, and empty the schedulers' data directories; " +
	"or accept the loss of acknowledged changes with 'chunksched recover'"

// gatewayWitness stands for all gateways. It is no valid worker name.
const gatewayWitness = ""

// lossEvidence is what nodes have shown beyond the leader's state.
type lossEvidence struct {
	positions []generation.Position
	// numbers has the applied numbers by witness. They are not authentic, but up to a heartbeat newer than positions.
	numbers map[string]uint64
}

func (e lossEvidence) isEmpty() bool { return len(e.positions)+len(e.numbers) == 0 }

// witnessTable delays evidence, because a follower can apply a commit first, and the leader can be deposed.
// What is reported becomes checked at the next barrier, and counts once that has committed.
type witnessTable struct {
	reported, checked lossEvidence
	// checkedBarrierCount is the number of barriers up to that one.
	checkedBarrierCount, committedBarrierCount uint64
	// proposed holds the positions whose loss this term has proposed.
	proposed []generation.Position
}

func (t *witnessTable) recordNumber(witness string, number uint64) {
	if t.reported.numbers == nil {
		t.reported.numbers = map[string]uint64{}
	}
	t.reported.numbers[witness] = max(t.reported.numbers[witness], number)
}

func (l *leader) observeUncoveredPosition(position generation.Position, now time.Duration) {
	if !l.core.coversPosition(position) && !l.state.Catalog().IsLossRecorded(position) && !l.fence.hasConflict {
		l.witnesses.reported.positions = addPosition(l.witnesses.reported.positions, position)
		l.extraBarrierAt = min(l.extraBarrierAt, now+getBatchDelay(l.settings))
	}
}

func (t *witnessTable) beginCheck(barrierCount uint64) {
	if t.checked.isEmpty() {
		t.reported, t.checked, t.checkedBarrierCount = lossEvidence{}, t.reported, barrierCount
	}
}

// finishWitnessCheck follows the commit of a barrier.
func (l *leader) finishWitnessCheck(now time.Duration) {
	t := &l.witnesses
	if t.committedBarrierCount++; t.checked.isEmpty() || t.committedBarrierCount < t.checkedBarrierCount {
		return
	}
	isAhead := func(witness string) bool { return t.checked.numbers[witness] > l.state.Number() }
	// A faulty gateway can cause only one recovery in each retention, and a minority of the workers none.
	needsSeal := isAhead(gatewayWitness) && !l.state.IsFormerHistoryRetained(l.core.getExpiredNumber(now)) ||
		2*countNames(l.getRoster(), isAhead) > len(l.getRoster())
	for _, position := range t.checked.positions {
		switch {
		case l.core.coversPosition(position):
		case l.state.IsRestoring() && !l.state.Catalog().CoversRecord(position):
			// This state is the archive's. The node may never report to the next leader.
			t.proposed = addPosition(t.proposed, position)
			l.core.output.Propose(placement.NewEffectCommand(catalog.NewLostPositionEffect(position)))
		default:
			l.core.rememberPosition(l.state.ClusterID(), position)
			needsSeal = true
		}
	}
	if t.checked = (lossEvidence{}); needsSeal && !l.mayHaveLostRecords() {
		l.reportLostCommits()
	}
}

func (l *leader) reportLostCommits() {
	if !l.fence.hasConflict && l.core.config.OnLostCommits != nil {
		l.core.config.OnLostCommits()
	}
	l.fence.hasConflict = true
}

// isArchiveRolledBack reports whether the recovery waits for an administrator.
func (l *leader) isArchiveRolledBack() bool { return l.state.Catalog().RolledBackNumber() != 0 }

// mayHaveLostRecords is isArchiveRolledBack, but includes the positions that are still being checked or recorded.
func (l *leader) mayHaveLostRecords() bool {
	t := &l.witnesses
	isLost := func(position generation.Position) bool { return !l.state.Catalog().CoversRecord(position) }
	return l.state.IsRestoring() && (l.isArchiveRolledBack() ||
		slices.ContainsFunc(slices.Concat(t.reported.positions, t.checked.positions, t.proposed), isLost))
}

// GetAcceptedLoss returns placement.Recovery.LastKnownNumber for the next seal.
func (c *Core) GetAcceptedLoss() uint64 {
	if !c.IsLossAccepted() {
		return 0
	}
	return c.state.Catalog().RolledBackNumber()
}

// IsLossAccepted reports whether the next seal must start a lineage, because an administrator has accepted a loss.
func (c *Core) IsLossAccepted() bool { return c.leader != nil && c.leader.recovery.isRollbackAccepted }

// findLostHistory returns what the first snapshot waits for because of a lost history, or "".
func (l *leader) findLostHistory() string {
	switch {
	case l.recovery.isRollbackAccepted:
		return "the seal that records the accepted loss"
	case l.isArchiveRolledBack():
		return "an administrator, because " + rollbackAdvice
	case l.mayHaveLostRecords():
		return "the comparison of a node's position with the archive"
	}
	return ""
}

// CheckArchiveIsCurrent fails until the nodes have had the time to reveal a longer archive, whose return would
// discard every new effect.
func (c *Core) CheckArchiveIsCurrent() error {
	l := c.leader
	switch {
	case !c.state.IsRestoring():
		return nil
	case l == nil:
		return ErrNotLeader
	case l.isArchiveRolledBack() && !l.recovery.isRollbackAccepted:
		return catalog.Errorf(catalog.Unavailable, rollbackAdvice)
	case c.state.Catalog().IsRecoveryConfirmed() && !l.mayHaveLostRecords():
		return nil
	}
	return catalog.Errorf(catalog.Unavailable,
		"the recovery has not yet heard the nodes, which may know of later changes: it waits for %s",
		cmp.Or(l.recovery.waitingReason, "their reports"))
}

// confirmRecovery lets the recovery acknowledge calls once it has heard the nodes.
func (l *leader) confirmRecovery(now time.Duration) {
	current, recovery := l.state.Catalog(), &l.recovery
	if !l.state.IsRestoring() || current.IsRecoveryConfirmed() || recovery.isConfirmationProposed ||
		l.mayHaveLostRecords() || l.fence.hasConflict {
		return
	}
	// A cluster without workers has no majority to wait for, and a running node reports within the timeout.
	isWithoutWorkers := len(l.getRoster())+len(l.workers.byName) == 0 && !current.IsRecoveringFromLoss() &&
		l.getRecoveryEvidence().PermitsPublication() && now-l.startedAt >= l.getFenceTimeout()
	// Only the seal that accepts a loss cannot follow a rollback.
	if isWithoutWorkers || current.IsEpochFromBackup() && !l.awaitsRevocations(now) ||
		recovery.hasMajority && now-recovery.majorityAt >= l.getFenceTimeout() {
		recovery.isConfirmationProposed = true
		l.core.output.Propose(placement.NewEffectCommand(catalog.NewConfirmRecoveryEffect()))
	}
}

// mayServeLostHistory reports whether a running gateway may lack the first snapshot after an accepted loss.
func (l *leader) mayServeLostHistory(now time.Duration) bool {
	current := l.state.Catalog()
	switch {
	case len(current.LostHistories()) == 0:
		return false
	case l.gateways.byName.Len() == 0:
		// A refused gateway tries each scheduler about once in each timeout.
		return current.IsRecoveringFromLoss() &&
			(now-l.startedAt < 2*l.getFenceTimeout() || now < l.core.foreignGatewayServesUntil)
	case l.state.IsRestoring():
		return current.IsRecoveringFromLoss()
	}
	return l.getServedNumber(now) < current.LostHistories()[len(current.LostHistories())-1].GetNextNumber()
}
