package schedulercore

import (
	"slices"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file notices commits that the schedulers have lost. Only gateways are witnesses,
// because workers belong to volunteers.

type lossCheck struct {
	// awaitsGateways holds back cycles, which would soon pass a gateway's number, and the
	// acknowledgements with which a gateway starts. It is set after an outage, until every
	// gateway in contact has reported or had the time to reconnect.
	awaitsGateways bool
	// needsSkip makes the next barrier skip the numbers and IDs that lost commits may have used.
	needsSkip bool
	// gatewayNumber goes into the next barrier. It can exceed the leader's number without any
	// loss, if a follower applied a commit first or the leader is deposed.
	gatewayNumber  uint64
	gatewayDiffers bool
}

func (l *leader) beginLossCheck(now time.Duration) {
	// The first barrier raises the command version of disks from before the upgrade.
	hasVersion3 := l.state.HasVersion3() || l.core.getRaisedCommandVersion() >= 3
	hasJointRecovery := l.core.countJointRecoveries() != l.core.recoveryCountAtSkip
	if !hasVersion3 || l.state.ClusterID() == "" || l.state.IsRestoring() || now < l.core.lossCheckDueAt && !hasJointRecovery {
		return
	}
	l.loss.awaitsGateways = len(l.state.Gateways()) > 0
	l.loss.needsSkip = hasJointRecovery || l.core.config.MayHaveLostCommits != nil && l.core.config.MayHaveLostCommits()
}

func (c *Core) countJointRecoveries() uint64 {
	if c.config.CountJointRecoveries == nil {
		return 0
	}
	return c.config.CountJointRecoveries()
}

func (l *leader) commitLossCheck(barrier *pb.Barrier) {
	barrier.AwaitsGateways, barrier.GatewayNumber, barrier.GatewayDiffers = l.loss.awaitsGateways, l.loss.gatewayNumber, l.loss.gatewayDiffers
	if l.loss.needsSkip {
		barrier.SkipUnixMilliseconds = l.core.config.ReadWallClock().UnixMilli()
	}
	l.loss = lossCheck{awaitsGateways: l.loss.awaitsGateways}
}

// AwaitsGateways reports whether a new version could take the ID of a lost one.
func (c *Core) AwaitsGateways() bool {
	return c.leader != nil && (c.leader.loss.awaitsGateways || c.leader.loss.needsSkip)
}

// mayServeLostSnapshot reports whether a worker must keep the lost assignment of number, by which gateways may route.
func (c *Core) mayServeLostSnapshot(number uint64) bool {
	return (c.isLossCheckRunning || c.state.HasLostCommits()) && c.state.IsSkippedNumber(number)
}

// discardDisputedChecksums keeps a snapshot of a diverged scheduler from counting as a lost one.
func (c *Core) discardDisputedChecksums() {
	if c.config.HasDifferingPeer != nil && c.config.HasDifferingPeer() {
		clear(c.machine.checksums)
	}
}

// isLostSnapshot recognizes a gateway's snapshot after this history has reused its number,
// which happens only after a loss without an unproven disk.
func (c *Core) isLostSnapshot(number, checksum uint64) bool {
	c.discardDisputedChecksums()
	return c.state.HasVersion3() && c.machine.hasOtherChecksum(number, checksum)
}

func (l *leader) observeGatewaySnapshot(report *pb.GatewayReport, tracker *gatewayTracker, now time.Duration) {
	number := report.GetApplied()
	if !l.core.isLostSnapshot(number, report.GetAppliedChecksum()) {
		tracker.differsSince = 0
	} else if tracker.differsSince == 0 {
		tracker.differsSince = now
	}
	// The delay lets the schedulers notice a divergence first.
	differs := tracker.differsSince != 0 && now-tracker.differsSince >= l.settings.HeartbeatInterval/2
	isAhead := number > l.state.Number() && !l.state.IsAbandonedNumber(number) || l.state.IsSkippedNumber(number)
	if (isAhead || differs) && l.state.HasVersion3() && !l.state.IsRestoring() && !l.state.HasLostCommits() {
		l.loss.gatewayNumber, l.loss.gatewayDiffers = max(l.loss.gatewayNumber, number), l.loss.gatewayDiffers || differs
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
		if now-l.startedAt >= l.grace.length || !slices.ContainsFunc(l.gateways.listProcesses(), isAwaited) {
			l.loss.awaitsGateways, l.extraBarrierAt = false, now
		}
	}
	return !l.loss.awaitsGateways && !l.state.HasLostCommits()
}
