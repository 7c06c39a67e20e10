package core

import (
	"math"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// reachability is the evidence on whether a worker's advertised address works.
// A worker that reports but cannot be reached counts as silent.
type reachability struct {
	isProbing   bool
	nextProbeAt time.Duration
	// probeResult is that of the last probe until it is committed: "" for success.
	probeResult *string
	// gatewayFailures holds when each gateway last failed to reach the worker.
	gatewayFailures map[string]time.Duration
	// deferredSource forwarded the latest report, at deferredAt, if the worker was then unreachable.
	deferredSource *batchSource
	deferredAt     time.Duration
}

// acceptDeferredReport counts a recent report as a heartbeat, once the worker is reachable.
func (l *leader) acceptDeferredReport(tracker *workerTracker, now time.Duration) {
	r := &tracker.reachability
	if r.deferredSource == nil || now-r.deferredAt > l.settings.HeartbeatInterval {
		return
	}
	if l.isDeadAndRevoked(tracker) || l.isUnreachable(tracker, now) {
		return
	}
	l.recordArrival(tracker, r.deferredSource, now)
	l.workers.setVerdict(tracker, state.Alive)
	r.deferredSource = nil
}

// probeWorker probes an address that no scheduler has reached in this incarnation.
func (l *leader) probeWorker(tracker *workerTracker, now time.Duration) {
	r, worker := &tracker.reachability, tracker.worker
	isProbeUnresolved := r.isProbing || r.probeResult != nil
	if !worker.Reachable && !isProbeUnresolved && now >= r.nextProbeAt {
		r.isProbing = true
		l.core.output.Probe(worker.Name, worker.Spec.GetAddress(), worker.Session)
	}
}

// ProbeFinished answers Output.Probe.
func (c *Core) ProbeFinished(name string, session uint64, err error, now time.Duration) {
	if c.leader == nil {
		return
	}
	tracker := c.leader.workers.byName[name]
	if tracker == nil || tracker.session != session {
		return
	}
	message := ""
	if err != nil {
		message = truncateMessage("cannot reach " + tracker.worker.Spec.GetAddress() + ": " + err.Error())
	}
	r := &tracker.reachability
	r.isProbing, r.nextProbeAt, r.probeResult = false, now+c.leader.settings.HeartbeatInterval, &message
	c.leader.workers.markChanged(tracker)
	c.leader.acceptDeferredReport(tracker, now)
}

// truncateMessage makes a text fit for the log: short, and valid UTF-8.
func truncateMessage(message string) string {
	const maxMessageBytes = 400
	if len(message) > maxMessageBytes {
		// A substring would keep the whole message in memory.
		message = strings.Clone(message[:maxMessageBytes])
	}
	return strings.ToValidUTF8(message, "")
}

// detectReturn discards what gateways found while a dead worker was silent. They probe
// it rarely, and would otherwise keep it dead.
func (l *leader) detectReturn(tracker *workerTracker, now time.Duration) {
	if tracker.worker.Liveness == state.Dead && now-tracker.reportedAt > l.settings.SilenceTimeout() {
		// The commit that makes the worker alive lowers the number.
		tracker.reachability.gatewayFailures, tracker.minEvidenceNumber = nil, math.MaxUint64
	}
	tracker.reportedAt = now
}

// findAccusedWorker returns nil if the worker is unknown, or if the evidence of a node
// that has applied the number applied is outdated.
func (l *leader) findAccusedWorker(id uint32, applied uint64) *workerTracker {
	worker := l.state.Worker(id)
	if worker == nil || applied < l.workers.byName[worker.Name].minEvidenceNumber {
		return nil
	}
	return l.workers.byName[worker.Name]
}

// recordGatewayFailures replaces the list of workers that a gateway cannot reach.
func (l *leader) recordGatewayFailures(name string, gateway *gatewayTracker, workerIDs []uint32, now time.Duration) {
	// A gateway that reaches less than half of the fleet has a fault of its own.
	const minSuspiciousCount = 4
	if len(workerIDs) >= minSuspiciousCount && 2*len(workerIDs) > len(l.workers.byName) {
		return
	}
	var previous []*workerTracker
	for _, id := range gateway.unreachableWorkers {
		if worker := l.state.Worker(id); worker != nil {
			tracker := l.workers.byName[worker.Name]
			delete(tracker.reachability.gatewayFailures, name)
			previous = append(previous, tracker)
		}
	}
	gateway.unreachableWorkers = workerIDs
	for _, id := range workerIDs {
		tracker := l.findAccusedWorker(id, gateway.applied)
		if tracker != nil {
			r := &tracker.reachability
			if r.gatewayFailures == nil {
				r.gatewayFailures = map[string]time.Duration{}
			}
			r.gatewayFailures[name] = now
		}
	}
	for _, tracker := range previous {
		if _, isListed := tracker.reachability.gatewayFailures[name]; !isListed {
			l.acceptDeferredReport(tracker, now)
		}
	}
}

// isUnreachable reports whether the last probe failed, or whether two gateways,
// and a tenth of all, currently cannot reach it. A sole gateway suffices.
func (l *leader) isUnreachable(tracker *workerTracker, now time.Duration) bool {
	r := &tracker.reachability
	if len(r.gatewayFailures) > 0 {
		l.expireGatewayReports(r.gatewayFailures, now)
		gatewayCount := l.gateways.byName.Len()
		if len(r.gatewayFailures) >= max(min(gatewayCount, 2), gatewayCount/10, 1) {
			return true
		}
	}
	if r.probeResult != nil && *r.probeResult == "" {
		return false
	}
	return tracker.worker.ProbeError != "" || (tracker.liveness != state.Alive && !tracker.worker.Reachable)
}
