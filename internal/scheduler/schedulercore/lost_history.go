package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// This file covers a recovery from a backup, or from an archive that was rolled back. Only the nodes know of the history that followed it.

func (l *leader) observeArchivedSequence(witness string, sequence uint64) {
	if recovered := l.state.Catalog().RecoveredSequence(); l.state.IsRestoring() && recovered != 0 && sequence > recovered {
		l.recovery.rollbackWitnesses[witness] = true
	}
}

// observeLostNumber takes a number that a node has from before this recovery.
func (l *leader) observeLostNumber(number uint64, now time.Duration) {
	epoch, own := nodeprotocol.GetEpoch(number), nodeprotocol.GetEpoch(l.state.Number())
	if l.state.IsRestoring() && epoch >= own && epoch < own+maxEpochIncrease && epoch > l.recovery.nodeEpoch {
		l.recovery.nodeEpoch, l.recovery.nodeEpochAt = epoch, now
	}
}

// GetLostEpoch returns the epoch that the next seal must exceed although the archive lacks it, or zero.
func (c *Core) GetLostEpoch() uint64 {
	if c.leader == nil || !c.state.IsRestoring() {
		return 0
	}
	return c.leader.recovery.nodeEpoch
}

func (l *leader) isArchiveRolledBack() bool {
	isWitness := func(name string) bool { return l.recovery.rollbackWitnesses[name] }
	return !l.recovery.isRollbackAccepted && (isWitness(gatewayWitness) || 2*countNames(l.getRoster(), isWitness) > len(l.getRoster()))
}

// findLostHistory returns what the first snapshot waits for because of that history, or "".
func (l *leader) findLostHistory(now time.Duration) string {
	if l.isArchiveRolledBack() {
		return "an administrator, because nodes have seen a longer archive: put that one back and empty the schedulers' data directories, " +
			"or accept the loss of acknowledged changes with 'chunksched recover'"
	}
	isBackup := l.state.Catalog().RecoveredSequence() == 0
	// One node can use up epochs here, so each such seal needs an administrator's command.
	if l.recovery.nodeEpoch != 0 && (isBackup || l.recovery.isWaived) {
		if now-l.recovery.nodeEpochAt >= l.getFenceTimeout() {
			l.reportLostCommits()
		}
		return "an epoch above those of the nodes"
	}
	if isBackup && len(l.workers.byName) == 0 && !l.recovery.hasMajority {
		return "a worker; to continue without any, run 'chunksched recover'"
	}
	return ""
}
