package schedulercore

import (
	"maps"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file withdraws the decisions that cannot be published, because each delays all later generations.
//
// A rewound leader must not withdraw a change that was shown. If the archive has missed that publication, most of the
// committee has it. So a withdrawal waits until most members have reported a position that the catalog contains.

// withdrawalPollsPerHeartbeat is the rate of cycles while a withdrawal waits.
const withdrawalPollsPerHeartbeat = 8

// addWithdrawals follows the planner, in a full step.
func (l *leader) addWithdrawals(step *planner.Step) {
	now, former := step.Now, maps.Clone(l.blockedSince)
	clear(l.blockedSince)
	addWithdrawal := func(change placement.Change, delay time.Duration) {
		since, wasBlocked := former[change.ID()]
		if !wasBlocked {
			since = now
		}
		if _, isListed := l.blockedSince[change.ID()]; isListed {
			return
		}
		if l.blockedSince[change.ID()] = since; now-since >= delay && !step.IsFull() && l.hasCommitteeReported(since, now) {
			step.Add(&pb.Operation{Kind: placement.OpWithdrawDecision, Change: change.ID()})
		}
	}
	for _, change := range l.state.ListDecisionsToWithdraw() {
		addWithdrawal(change, 0)
	}
	// A silent holder may report soon, as after a failover. The delay is about the cost of a withdrawal.
	for _, change := range step.BlockingChanges {
		addWithdrawal(change, l.settings.HeartbeatInterval/4)
	}
}

// scheduleWithdrawals follows each full step.
func (l *leader) scheduleWithdrawals(now time.Duration) {
	if len(l.blockedSince) > 0 {
		l.requestCycle(now + l.settings.HeartbeatInterval/withdrawalPollsPerHeartbeat)
	}
}

// hasCommitteeReported counts a member without a lease too, which votes for no leader.
func (l *leader) hasCommitteeReported(since, now time.Duration) bool {
	committee := &l.core.committee
	hasMajority := func(members []string) bool {
		return len(members) == 0 || 2*countNames(members, func(name string) bool {
			return l.fence.votes[name].containedAt > since || now >= committee.memberLeases[name]
		}) > len(members)
	}
	// This leader renews no lease of a member whose position it lacks.
	return now-since >= l.settings.WitnessLease() ||
		hasMajority(committee.members) && (l.isRosterDurable() || hasMajority(committee.previousMembers))
}
