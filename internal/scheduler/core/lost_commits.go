package core

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// This file notices commits that the schedulers have lost. Only gateways are witnesses,
// because workers belong to volunteers.

type lossCheck struct {
	// awaitsGateways holds back cycles, which would soon pass a gateway's number, and the
	// acknowledgements with which a gateway starts. It is set after an outage, until every
	// gateway in contact has reported or had the time to reconnect.
	awaitsGateways bool
	// gatewayNumber goes into the next barrier. It can exceed the leader's number without any
	// loss, if a follower applied a commit first or the leader is deposed.
	gatewayNumber uint64
}

func (l *leader) beginLossCheck(now time.Duration) {
	l.loss.awaitsGateways = l.state.HasVersion3() && !l.state.IsRestoring() && len(l.state.Gateways()) > 0 && now >= l.core.lossCheckDueAt
}

func (l *leader) observeGatewayNumber(number uint64, now time.Duration) {
	isAhead := number > l.state.Number() && !nodeprotocol.IsAbandoned(number, l.state.Number())
	if isAhead && l.state.HasVersion3() && !l.state.IsRestoring() && !l.state.HasLostCommits() {
		l.loss.gatewayNumber = max(l.loss.gatewayNumber, number)
		l.extraBarrierAt = now
	}
}

// advanceLossCheck precedes a cycle, and reports whether one may run.
func (l *leader) advanceLossCheck(now time.Duration) bool {
	if l.loss.gatewayNumber != 0 {
		l.proposeBarrier(false, now)
	}
	if l.loss.awaitsGateways {
		isAwaited := func(gateway *gatewayTracker) bool { return !gateway.hasReported }
		if now-l.startedAt >= l.grace.length || !slices.ContainsFunc(l.gateways.byName.Values(), isAwaited) {
			l.loss.awaitsGateways, l.extraBarrierAt = false, now
		}
	}
	return !l.loss.awaitsGateways && !l.state.HasLostCommits()
}
