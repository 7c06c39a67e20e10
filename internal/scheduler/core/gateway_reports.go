package core

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxSequenceGap is more reports than can be lost while a gateway counts as in contact.
const maxSequenceGap = 1 << 20

// gatewayTable holds the gateways in contact. Barriers replicate their names, so
// that a new leader knows whom a change must reach before it counts as served.
type gatewayTable struct {
	byName    btree.Map[string, *gatewayTracker]
	isChanged bool
}

type gatewayTracker struct {
	site              string
	featureLevel      uint32
	sequence, applied uint64
	// hasReported is false for a gateway that is known only from an earlier term.
	hasReported bool
	// differsSince is the time of the first of its consecutive reports of a lost snapshot, or zero.
	differsSince time.Duration
	// firstHeardAt is the start of the gateway's process or of this term.
	firstHeardAt, heardAt time.Duration
	// unreachableWorkers is the last list that was recorded.
	unreachableWorkers []uint32
}

func (t *gatewayTable) initialize(core *Core, now time.Duration) {
	for _, name := range core.state.Gateways() {
		t.byName.Set(name, &gatewayTracker{firstHeardAt: now, heardAt: resumeTimer(core.timers.GetGatewaySilenceMilliseconds()[name], now)})
	}
}

func (l *leader) receiveGatewayReport(report *pb.GatewayReport, now time.Duration) {
	l.observeAbandonedGateway(report.GetApplied())
	l.observeGatewayHistory(report)
	l.receiveRevocations(report.GetName(), witness{gateway: report.GetName()}, report.GetFormerRevocations())
	tracker, found := l.gateways.byName.Get(report.GetName())
	if !found {
		tracker, l.gateways.isChanged = &gatewayTracker{}, true
		l.gateways.byName.Set(report.GetName(), tracker)
	}
	age := tracker.sequence - report.GetSequence()
	if age > 0 && age <= maxSequenceGap {
		// A later batch has overtaken this one.
		return
	}
	tracker.site, tracker.featureLevel = truncateMessage(report.GetSite()), report.GetFeatureLevel()
	// A process starts at a random sequence, so a jump either way is a restart.
	if !found || report.GetSequence()-tracker.sequence > maxSequenceGap {
		tracker.firstHeardAt = now
	}
	tracker.sequence, tracker.applied, tracker.heardAt = report.GetSequence(), report.GetApplied(), now
	tracker.hasReported = true
	l.observeGatewaySnapshot(report, tracker, now)
	if report.GetBarrierRequested() && !l.isGatewayLagging(tracker, now) {
		l.extraBarrierAt = min(l.extraBarrierAt, now+getBatchDelay(l.settings)/4)
	}
	// A restore reassigns the IDs of the workers that joined after the backup.
	if nodeprotocol.GetEpoch(report.GetApplied()) == nodeprotocol.GetEpoch(l.state.Number()) {
		l.recordGatewayFailures(report.GetName(), tracker, report.GetUnreachableWorkers(), now)
		l.receiveGatewayFaults(report, now)
	}
	l.planner.ObserveReads(report, now)
}

func (l *leader) expireSilentGateways(now time.Duration) {
	limit := l.getSilenceLimit(l.settings.SilenceTimeout(), now)
	names, trackers := l.gateways.byName.KeyValues()
	for i, tracker := range trackers {
		if tracker.heardAt < limit {
			l.gateways.byName.Delete(names[i])
			l.gateways.isChanged = true
		}
	}
}

// isGatewayLagging gives no verdict while the gateway may be changing schedulers.
func (l *leader) isGatewayLagging(tracker *gatewayTracker, now time.Duration) bool {
	limit := now - l.settings.SilenceTimeout()
	mayBeReconnecting := l.formerInterval.isUsedBy(tracker.applied, now) || l.isInGrace(now) && tracker.heardAt <= limit
	return tracker.firstHeardAt <= limit && !mayBeReconnecting && tracker.applied < l.core.commitTimes.GetNumberAt(limit)
}

// getServedNumber returns the lowest number among the gateways that are not lagging.
// Gateways get no snapshot during a restore, so their lag counts from its end.
func (l *leader) getServedNumber(now time.Duration) uint64 {
	if l.state.IsRestoring() {
		return 0
	}
	served := l.state.Number()
	l.gateways.byName.Scan(func(_ string, tracker *gatewayTracker) bool {
		if tracker.applied < served && (now < l.restore.gatewayDeadline || !l.isGatewayLagging(tracker, now)) {
			served = tracker.applied
		}
		return true
	})
	return served
}
