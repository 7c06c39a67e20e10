package schedulercore

import (
	"fmt"
	"math"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file decides whether a worker is reachable. Only the schedulers' probes count: a gateway
// reads any worker that passes them, if necessary through a scheduler, so its reports only start probes.

// reachability is the evidence on whether any path to a worker works.
// A worker that reports but cannot be reached counts as silent.
type reachability struct {
	pathState
	nextProbeAt time.Duration
	// isNextProbeAwaited is set during probeAhead.
	isNextProbeAwaited bool
	// probeResult is that of the last probe until it is committed: "" for success.
	probeResult *string
	// A successful probe admits new copies and a return from the dead until validUntil, and is repeated at periodicProbeAt.
	validUntil, periodicProbeAt time.Duration
	// confirmedUntil limits the validity of a successful probe that a gateway's report had started.
	confirmedUntil time.Duration
	// probeRequests holds when each gateway process last reported that it cannot reach the worker.
	probeRequests map[*gatewayTracker]time.Duration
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
	if l.isDeadAndRevoked(tracker) || tracker.isUnreachable() || tracker.Verdict() == placement.Dead && now >= r.validUntil {
		return
	}
	l.liveness.RecordArrival(tracker.Tracker, &r.deferredSource.Source, now)
	r.deferredSource = nil
}

// awaitsProbe reports whether the worker's report has new copies, which count toward a floor only after a recent probe.
// Reports arrive over a connection that the worker has opened, so they do not show that its address works.
func (t *workerTracker) awaitsProbe(now time.Duration) bool {
	return len(t.report.GetComplete()) > 0 && t.worker.IsReachable() && now >= t.reachability.validUntil
}

// probeAhead starts the probe that an urgent download will need at its end, so that no publication waits for it.
func (l *leader) probeAhead(tracker *workerTracker, reason pb.Reason, now time.Duration) {
	leadTime := l.getProbeLeadTime()
	if reason == pb.Reason_REASON_APPENDS {
		// A stream of appends reaches every worker, and the whole lead time would double its probes.
		leadTime = min(leadTime, l.settings.Cycle)
	} else if nodeprotocol.Precedes(pb.Reason_REASON_CHANGE, reason) {
		return
	}
	if r := &tracker.reachability; now+leadTime >= r.validUntil && tracker.worker.IsReachable() {
		// Last copies can occupy the whole fleet, so their probes would delay those of changes.
		r.periodicProbeAt, r.isNextProbeAwaited = now, !nodeprotocol.Precedes(reason, pb.Reason_REASON_CHANGE)
		l.probeWorker(tracker, now)
		r.isNextProbeAwaited = false
	}
}

func (l *leader) getProbeLeadTime() time.Duration { return l.settings.SilenceTimeout() / 2 }

// probeDestinations covers the downloads that are complete before a report shows their progress.
func (l *leader) probeDestinations(step *planner.Step) {
	for _, operation := range step.Operations {
		if operation.GetKind() == placement.OpAssign {
			reason := getAwaitedReason(l.state.Version(operation.GetVersion()), operation.GetReason())
			l.probeAhead(l.workers.byName[l.state.Worker(operation.GetWorker()).Name()], reason, step.Now)
		}
	}
}

// probeForNewCopies follows a report, which may show complete or nearly complete downloads.
func (l *leader) probeForNewCopies(tracker *workerTracker, report *pb.WorkerReport, now time.Duration) {
	if tracker.awaitsProbe(now) {
		for _, id := range report.GetComplete() {
			if replica := l.findDownload(tracker.worker, id); !replica.IsZero() {
				l.probeAhead(tracker, replica.Reason(), now)
			}
		}
		l.probeWorker(tracker, now)
	}
	leadBytes := tracker.worker.Spec().GetDownloadBudget() * l.getProbeLeadTime().Seconds()
	for _, progress := range report.GetProgress() {
		if float64(progress.GetTransferSize()-progress.GetReceived()) > leadBytes {
			continue
		}
		if replica := l.findDownload(tracker.worker, progress.GetVersion()); !replica.IsZero() {
			l.probeAhead(tracker, replica.Reason(), now)
		}
	}
}

// isProbeOutdated reports whether a worker that counts as reachable needs another probe.
func (l *leader) isProbeOutdated(tracker *workerTracker, now time.Duration) bool {
	const phaseCount = 256
	r := &tracker.reachability
	if r.periodicProbeAt == 0 {
		// A new leader spreads its first probes over one period.
		r.periodicProbeAt = now + l.settings.RepairDelay/phaseCount*time.Duration(phaseCount-tracker.worker.ID()%phaseCount)
	}
	isReturning := tracker.Verdict() != placement.Alive && now >= r.validUntil
	return tracker.worker.IsReachable() && (now >= r.periodicProbeAt || isReturning || tracker.awaitsProbe(now))
}

// detectReturn discards what other nodes found while a dead worker was silent.
func (l *leader) detectReturn(tracker *workerTracker, now time.Duration) {
	if tracker.worker.Liveness() == placement.Dead && now-tracker.reportedAt > l.settings.SilenceTimeout() {
		// The commit that makes the worker alive lowers the number.
		tracker.minEvidenceNumber = math.MaxUint64
	}
	tracker.reportedAt = now
}

// findAccusedWorker returns nil if the worker is unknown, or if the evidence of a node
// that has applied the number applied is outdated.
func (l *leader) findAccusedWorker(id uint32, applied uint64) *workerTracker {
	worker := l.state.Worker(id)
	if worker.IsZero() || applied < l.workers.byName[worker.Name()].minEvidenceNumber {
		return nil
	}
	return l.workers.byName[worker.Name()]
}

// countReportingGateways takes a name as one gateway, which counts if failures has most of its processes.
func (l *leader) countReportingGateways(failures map[*gatewayTracker]time.Duration, now time.Duration) (gatewayCount int) {
	quarantine.ExpireGatewayReports(failures, l.settings.HeartbeatInterval, now)
	reporterCounts := map[string]int{}
	for process := range failures {
		reporterCounts[process.name]++
	}
	for name, reporterCount := range reporterCounts {
		if processes, _ := l.gateways.byName.Get(name); 2*reporterCount > len(processes) {
			gatewayCount++
		}
	}
	return gatewayCount
}

// requestProbes takes the workers that a gateway cannot reach.
func (l *leader) requestProbes(gateway *gatewayTracker, workerIDs []uint32, now time.Duration) {
	isDetouring := false
	for _, id := range workerIDs {
		if tracker := l.findAccusedWorker(id, gateway.applied); tracker != nil {
			r := &tracker.reachability
			if r.probeRequests == nil {
				r.probeRequests = map[*gatewayTracker]time.Duration{}
			}
			r.probeRequests[gateway], isDetouring = now, isDetouring || tracker.isConfirmed(now)
		}
	}
	if !isDetouring {
		gateway.detouringSince = 0
	} else if gateway.detouringSince == 0 {
		gateway.detouringSince = now
	}
}

// isDetouring reports whether the gateway has persistently failed to reach workers that a scheduler reaches.
func (l *leader) isDetouring(gateway *gatewayTracker, now time.Duration) bool {
	return gateway.detouringSince != 0 && now-gateway.detouringSince > l.settings.SilenceTimeout()
}

// isConfirmed reports whether the worker has passed a probe that a gateway had requested.
func (t *workerTracker) isConfirmed(now time.Duration) bool {
	return now < t.reachability.confirmedUntil && t.worker.IsReachable() && t.Verdict() == placement.Alive
}

// explainReachability returns "" unless most gateways report a worker that a scheduler reaches.
func (l *leader) explainReachability(worker placement.Worker, now time.Duration) string {
	tracker := l.workers.byName[worker.Name()]
	if !tracker.isConfirmed(now) {
		return ""
	}
	reporterCount, gatewayCount := l.countReportingGateways(tracker.reachability.probeRequests, now), l.gateways.byName.Len()
	if 2*reporterCount <= gatewayCount {
		return ""
	}
	return fmt.Sprintf("%d of %d gateways cannot reach it, although a scheduler can", reporterCount, gatewayCount)
}

// isUnreachable reports whether the last probe has failed.
func (t *workerTracker) isUnreachable() bool {
	if result := t.reachability.probeResult; result != nil && *result == "" {
		return false
	}
	return t.worker.ProbeError() != "" || t.Verdict() != placement.Alive && !t.worker.IsReachable()
}
