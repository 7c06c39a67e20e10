package schedulercore

import "time"

// This file notices that a rewound machine has lost commits without catalog records, which the
// archive cannot show. The nodes that applied them would follow no commit below their numbers.

// gatewayWitness stands for all gateways. It is no valid worker name.
const gatewayWitness = ""

type witnessTable struct {
	// reported holds the numbers above the leader's, by witness. A follower can apply a commit first, and the
	// leader can be deposed, so they become checked at the next barrier, and count once that has committed.
	reported, checked map[string]uint64
	// checkedBarrierCount is the number of barriers up to that one.
	checkedBarrierCount, committedBarrierCount uint64
}

func (t *witnessTable) recordNumber(witness string, number uint64) {
	if t.reported == nil {
		t.reported = map[string]uint64{}
	}
	t.reported[witness] = max(t.reported[witness], number)
}

func (t *witnessTable) beginCheck(barrierCount uint64) {
	if t.checked == nil {
		t.reported, t.checked, t.checkedBarrierCount = nil, t.reported, barrierCount
	}
}

// finishWitnessCheck follows the commit of a barrier.
func (l *leader) finishWitnessCheck(now time.Duration) {
	t := &l.witnesses
	if t.committedBarrierCount++; t.checked == nil || t.committedBarrierCount < t.checkedBarrierCount {
		return
	}
	isAhead := func(witness string) bool { return t.checked[witness] > l.state.Number() }
	// A faulty gateway can use up only one epoch in each retention, and a minority of the workers none.
	hasGatewayWitness := isAhead(gatewayWitness) && !l.state.IsFormerHistoryRetained(l.core.getExpiredNumber(now))
	if !l.fence.hasConflict && !l.isArchiveRolledBack() && (hasGatewayWitness || 2*countNames(l.getRoster(), isAhead) > len(l.getRoster())) {
		l.reportLostCommits()
	}
	t.checked = nil
}

func (l *leader) reportLostCommits() {
	if l.fence.hasConflict = true; l.core.config.OnLostCommits != nil {
		l.core.config.OnLostCommits()
	}
}
