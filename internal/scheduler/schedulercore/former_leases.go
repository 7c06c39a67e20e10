package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// This file lets a gateway serve its snapshot until the first one after an accepted loss, which may wait for downloads.
// A lease is renewed only if that snapshot has every change of the catalog, and no gateway can have shown the recovered state.

type formerLeaseEnd struct {
	isProposed bool
	// sequence includes the record that has ended the renewals, or is zero.
	sequence uint64
}

func (c *Core) canRenewFormerLease(stream *gatewayStream) bool {
	current := c.state.Catalog()
	if !c.state.IsRestoring() || !current.HasRenewableSnapshots() || !stream.hasLease || current.RolledBackNumber() != 0 {
		return false
	}
	// A later seal may follow a rollback to the time of the wait. The leader's timer stays zero once a node has revealed that.
	hasHeardNodes := time.Duration(c.timers.GetRestoreMilliseconds())*time.Millisecond >= c.state.Settings().SilenceTimeout()
	losses := current.LostHistories()
	return (current.IsEpochFromBackup() || hasHeardNodes) &&
		stream.reportedNumber >= losses[len(losses)-1].GetLastKnownNumber() && c.precedesAcceptedLoss(stream.reportedNumber)
}

// endFormerLeases returns what the first snapshot waits for, or "". The archive must know that renewals
// have ended, because a later seal cannot tell otherwise whether a gateway has shown that snapshot.
func (l *leader) endFormerLeases() string {
	const reason = "a write to the archive"
	current, end := l.state.Catalog(), &l.recovery.formerLeaseEnd
	switch {
	case !current.IsRecoveringFromLoss() || l.state.CommandVersion() < 5:
		return ""
	case current.HasRenewableSnapshots():
		if !end.isProposed {
			end.isProposed = true
			l.core.output.Propose(placement.NewEffectCommand(catalog.NewEndFormerLeasesEffect()))
		}
		return reason
	case end.sequence == 0:
		end.sequence = current.Sequence()
	}
	if l.core.GetArchivedSequence() < end.sequence {
		return reason
	}
	return ""
}
