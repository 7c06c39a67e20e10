package core

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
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
	sequence, applied uint64
	// firstHeardAt is the start of the gateway's process or of this term.
	firstHeardAt, heardAt time.Duration
	// unreachableWorkers is the last list that was recorded.
	unreachableWorkers []uint32
}

func (t *gatewayTable) initialize(current *state.State, now time.Duration) {
	for _, name := range current.Gateways() {
		t.byName.Set(name, &gatewayTracker{firstHeardAt: now, heardAt: now})
	}
}

func (l *leader) receiveGatewayReport(report *pb.GatewayReport, now time.Duration) {
	tracker, found := l.gateways.byName.Get(report.GetName())
	if !found {
		tracker, l.gateways.isChanged = &gatewayTracker{}, true
		l.gateways.byName.Set(report.GetName(), tracker)
	}
	// A process starts at a random sequence, so a jump either way is a restart.
	if !found || report.GetSequence()-tracker.sequence > maxSequenceGap {
		tracker.firstHeardAt = now
	}
	tracker.sequence, tracker.applied, tracker.heardAt = report.GetSequence(), report.GetApplied(), now
	if report.GetBarrierRequested() && !l.isGatewayLagging(tracker, now) {
		l.extraBarrierAt = min(l.extraBarrierAt, now+getBatchDelay(l.settings)/4)
	}
	// A restore reassigns the IDs of the workers that joined after the backup.
	if nodeprotocol.GetEpoch(report.GetApplied()) == nodeprotocol.GetEpoch(l.state.Number()) {
		l.recordGatewayFailures(report.GetName(), tracker, report.GetUnreachableWorkers(), now)
	}
	l.planner.ObserveReads(report, now)
}

func (l *leader) expireSilentGateways(now time.Duration) {
	if now < l.graceUntil {
		return
	}
	names, trackers := l.gateways.byName.KeyValues()
	for i, tracker := range trackers {
		if now-tracker.heardAt > l.settings.SilenceTimeout() {
			l.gateways.byName.Delete(names[i])
			l.gateways.isChanged = true
		}
	}
}

// isGatewayLagging gives no verdict while the gateway may be changing schedulers.
func (l *leader) isGatewayLagging(tracker *gatewayTracker, now time.Duration) bool {
	limit := now - l.settings.SilenceTimeout()
	return tracker.firstHeardAt <= limit && (now >= l.graceUntil || tracker.heardAt > limit) && tracker.applied < l.core.commitTimes.GetNumberAt(limit)
}

// getServedNumber returns the lowest number among the gateways that are not lagging.
func (l *leader) getServedNumber(now time.Duration) uint64 {
	served := l.state.Number()
	l.gateways.byName.Scan(func(_ string, tracker *gatewayTracker) bool {
		if tracker.applied < served && !l.isGatewayLagging(tracker, now) {
			served = tracker.applied
		}
		return true
	})
	return served
}
