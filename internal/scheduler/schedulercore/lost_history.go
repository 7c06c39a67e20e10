package schedulercore

import (
	"cmp"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file covers a recovery from a backup, or from an archive that was rolled back. Only the nodes know of the history that followed it.

const rollbackAdvice = "nodes have seen a longer archive, so this one was rolled back or left by a move: put that one back or give its URL to --archive, " +
	"and empty the schedulers' data directories; or accept the loss of acknowledged changes with 'chunksched recover'"

// observeArchivedSequence takes zero from a node that knows no sequence.
func (l *leader) observeArchivedSequence(witness string, sequence uint64) {
	if l.state.IsRestoring() && sequence != 0 {
		l.recovery.witnessSequences[witness] = max(l.recovery.witnessSequences[witness], sequence)
	}
}

// findRollback is that of the catalog, but returns zero for a loss that was accepted.
func (c *Core) findRollback(number, sequence uint64) uint64 {
	current := c.state.Catalog()
	if sequence == 0 || current.IsLossAcceptedFor(number) {
		return 0
	}
	return current.FindRollback(number, sequence)
}

// findGatewayRollback needs no sequence for an epoch that the catalog has skipped: a gateway gets a snapshot only after the end of a recovery.
func (c *Core) findGatewayRollback(report *pb.GatewayReport) uint64 {
	return c.findRollback(report.GetApplied(), max(report.GetArchivedSequence(), 1))
}

// observeRollback takes a result of findRollback. After the end of a recovery it starts another, which waits for an administrator.
func (l *leader) observeRollback(lastKnownNumber uint64) {
	if lastKnownNumber == 0 {
		return
	}
	if known := l.getProvenRolledBackNumber(); l.state.IsRestoring() && l.state.CommandVersion() >= 5 && (known == 0 || lastKnownNumber < known) {
		// The witness may never report to the next leader.
		l.core.output.Propose(placement.NewEffectCommand(catalog.NewRollbackEffect(lastKnownNumber)))
	}
	l.witnesses.rolledBackNumber = selectLowerNonzero(l.witnesses.rolledBackNumber, lastKnownNumber)
	if !l.state.IsRestoring() && !l.fence.hasConflict {
		l.reportLostCommits()
	}
}

// GetRolledBackNumber returns catalog.RolledBackNumber for the next seal.
func (c *Core) GetRolledBackNumber() uint64 {
	if c.leader == nil {
		return c.state.Catalog().RolledBackNumber()
	}
	return selectLowerNonzero(c.leader.getProvenRolledBackNumber(), c.leader.findClaimedRollback())
}

// getProvenRolledBackNumber omits the claims that further or revoked workers can still outvote.
func (l *leader) getProvenRolledBackNumber() uint64 {
	return selectLowerNonzero(l.state.Catalog().RolledBackNumber(), l.witnesses.rolledBackNumber)
}

func selectLowerNonzero(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// observeLostNumber takes a number that witness has from before this recovery. Only that of a gateway shows
// a publication: a worker also stores the epoch of a recovery that has never ended.
func (l *leader) observeLostNumber(witness string, number uint64, now time.Duration) {
	epoch, own := nodeprotocol.GetEpoch(number), nodeprotocol.GetEpoch(l.state.Number())
	if epoch >= own && epoch < own+maxEpochIncrease {
		l.recordLostEpoch(witness, epoch, now)
		if witness == gatewayWitness && l.state.IsRestoring() && !l.state.Catalog().IsLossAcceptedFor(number) {
			l.recovery.isRollbackProven = true
		}
	}
}

func (l *leader) recordLostEpoch(witness string, epoch uint64, now time.Duration) {
	if !l.state.IsRestoring() {
		return
	}
	if epoch > nodeprotocol.GetEpoch(l.state.Number()) {
		l.recovery.refusedWitnesses[witness] = true
	}
	if epoch > l.recovery.nodeEpoch {
		l.recovery.nodeEpoch, l.recovery.nodeEpochAt = epoch, now
	}
}

// isNodeEpochCredible reports whether over a third of the workers that this term has heard have a later epoch.
func (l *leader) isNodeEpochCredible() bool {
	return 2*len(l.recovery.refusedWitnesses) > len(l.workers.byName)
}

// GetLostEpoch returns the epoch that the next seal must exceed although the archive lacks it, or zero.
func (c *Core) GetLostEpoch() uint64 {
	if c.leader == nil || !c.state.IsRestoring() {
		return 0
	}
	return c.leader.recovery.nodeEpoch
}

// IsLossAccepted reports whether the next seal must record a lost history, because an administrator has accepted that.
func (c *Core) IsLossAccepted() bool {
	return c.leader != nil && c.leader.recovery.isRollbackAccepted
}

// awaitsRevocations reports whether running workers may still return the revocations that followed a backup.
func (l *leader) awaitsRevocations(now time.Duration) bool {
	return l.state.Catalog().IsRecoveringFromLoss() && len(l.workers.byName) == 0 && now-l.startedAt < l.getFenceTimeout()
}

// mayServeLostHistory reports whether a running gateway may lack the first snapshot after an accepted loss.
func (l *leader) mayServeLostHistory(now time.Duration) bool {
	current := l.state.Catalog()
	switch {
	case len(current.LostHistories()) == 0:
		return false
	case l.gateways.byName.Len() == 0:
		// A refused gateway tries each scheduler about once in each timeout.
		return current.IsRecoveringFromLoss() && (now-l.startedAt < 2*l.getFenceTimeout() || now < l.core.foreignGatewayServesUntil)
	case l.state.IsRestoring():
		return current.IsRecoveringFromLoss()
	}
	return l.getServedNumber(now) < current.LostHistories()[len(current.LostHistories())-1].GetNextNumber()
}

// isArchiveRolledBack believes a proof, a gateway, or over a third of the workers that know a sequence.
// It does not use the roster, which is as old as the archive.
func (l *leader) isArchiveRolledBack() bool {
	if !l.state.IsRestoring() || l.recovery.isRollbackAccepted {
		return false
	}
	recovered, workerCount, aheadCount := l.state.Catalog().RecoveredSequence(), 0, 0
	for name, sequence := range l.recovery.witnessSequences {
		if name != gatewayWitness && !l.state.IsRevoked(name) {
			if workerCount++; sequence > recovered {
				aheadCount++
			}
		}
	}
	isProven := l.recovery.isRollbackProven || l.core.GetRolledBackNumber() != 0
	return isProven || l.recovery.witnessSequences[gatewayWitness] > recovered || 3*aheadCount > workerCount
}

// CheckArchiveIsCurrent fails until the nodes have had the time to reveal a longer archive, whose return would discard every new effect.
func (c *Core) CheckArchiveIsCurrent() error {
	l := c.leader
	// The workers that this epoch refuses have not reported their sequences.
	awaitsSeal := l != nil && l.awaitsHigherEpoch() && !c.state.Catalog().IsEpochFromBackup()
	switch {
	case !c.state.IsRestoring():
		return nil
	case l == nil:
		return ErrNotLeader
	case l.isArchiveRolledBack():
		return catalog.Errorf(catalog.Unavailable, rollbackAdvice)
	case c.IsLossAccepted():
	// Only the seal that accepts a loss cannot follow a rollback.
	case c.state.Catalog().IsEpochFromBackup() && !l.awaitsRevocations(l.lastTickAt),
		// A cluster without workers has no majority to wait for, and a running node reports within the timeout.
		// The empty roster of a backup does not show that there are none.
		len(l.getRoster()) == 0 && len(l.workers.byName) == 0 && !c.precedesFirstSubmission() && !c.state.Catalog().IsRecoveringFromLoss() &&
			l.lastTickAt-l.startedAt >= l.getFenceTimeout() && !awaitsSeal,
		l.recovery.hasMajority && l.lastTickAt-l.recovery.majorityAt >= l.getFenceTimeout() && !awaitsSeal:
		return nil
	}
	return catalog.Errorf(catalog.Unavailable, "the recovery has not yet heard the nodes, which may know of later changes: it waits for %s", cmp.Or(l.recovery.waitingReason, "their reports"))
}

// precedesFirstSubmission reports whether the catalog has no version, although the credentials record that this cluster had one.
func (c *Core) precedesFirstSubmission() bool {
	for range c.state.Catalog().Versions() {
		return false
	}
	return c.config.FormerClusterID == c.state.ClusterID()
}

// awaitsHigherEpoch reports whether a seal above nodeEpoch is due. Nodes can use up epochs here, so each needs an administrator's command.
func (l *leader) awaitsHigherEpoch() bool {
	return l.recovery.nodeEpoch != 0 && (l.state.Catalog().IsEpochFromBackup() || l.recovery.isWaived && l.isNodeEpochCredible())
}

// findLostHistory returns what the first snapshot waits for because of that history, or "".
func (l *leader) findLostHistory(now time.Duration) string {
	if l.isArchiveRolledBack() {
		// The next leader must hear the workers again.
		l.recovery.hasMajority = false
		return "an administrator, because " + rollbackAdvice
	}
	if l.recovery.isRollbackAccepted {
		return "the seal that records the accepted loss"
	}
	if l.awaitsHigherEpoch() {
		if now-l.recovery.nodeEpochAt >= l.getFenceTimeout() {
			l.reportLostCommits()
		}
		return "an epoch above those of the nodes"
	}
	if (l.state.Catalog().IsRecoveringFromLoss() || len(l.getRoster()) == 0) && len(l.workers.byName) == 0 && !l.recovery.hasMajority {
		return "a worker; to continue without any, run 'chunksched recover'"
	}
	return ""
}
