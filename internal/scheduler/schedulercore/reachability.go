package schedulercore

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

const (
	// A minority of the gateways overrules the schedulers' probes for at most one worker in
	// disputedFleetDivisor. Beyond that, the network of those gateways is the likelier cause.
	disputedFleetDivisor = 20
)

// reachability is the evidence on whether any path to a worker works.
// A worker that reports but cannot be reached counts as silent.
type reachability struct {
	pathState
	nextProbeAt time.Duration
	// probeResult is that of the last probe until it is committed: "" for success.
	probeResult *string
	// confirmedUntil limits the validity of a successful probe that a gateway's report had started.
	confirmedUntil time.Duration
	// gatewayFailures holds when each gateway process last failed to reach the worker.
	gatewayFailures map[*gatewayTracker]time.Duration
	// probeRequests also holds the processes whose own network may be at fault.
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
	if l.isDeadAndRevoked(tracker) || l.isUnreachable(tracker, now) {
		return
	}
	l.recordArrival(tracker, r.deferredSource, now)
	l.workers.setVerdict(tracker, placement.Alive)
	r.deferredSource = nil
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
	if tracker.worker.Liveness() == placement.Dead && now-tracker.reportedAt > l.settings.SilenceTimeout() {
		// The commit that makes the worker alive lowers the number.
		tracker.reachability.gatewayFailures, tracker.minEvidenceNumber = nil, math.MaxUint64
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

// requestProbes counts nothing against the workers unless the schedulers' probes fail.
func (l *leader) requestProbes(gateway *gatewayTracker, workerIDs []uint32, now time.Duration) {
	for _, id := range workerIDs {
		if tracker := l.findAccusedWorker(id, gateway.applied); tracker != nil {
			r := &tracker.reachability
			if r.probeRequests == nil {
				r.probeRequests = map[*gatewayTracker]time.Duration{}
			}
			r.probeRequests[gateway] = now
		}
	}
}

// recordGatewayFailures replaces the list of workers that a gateway cannot reach.
func (l *leader) recordGatewayFailures(gateway *gatewayTracker, workerIDs []uint32, now time.Duration) {
	l.requestProbes(gateway, workerIDs, now)
	// A gateway that reaches less than half of the fleet may have a fault of its own.
	const minSuspiciousCount = 4
	if len(workerIDs) >= minSuspiciousCount && 2*len(workerIDs) > len(l.workers.byName) {
		return
	}
	var previous []*workerTracker
	for _, id := range gateway.unreachableWorkers {
		if worker := l.state.Worker(id); !worker.IsZero() {
			tracker := l.workers.byName[worker.Name()]
			delete(tracker.reachability.gatewayFailures, gateway)
			previous = append(previous, tracker)
		}
	}
	gateway.unreachableWorkers = workerIDs
	for _, id := range workerIDs {
		tracker := l.findAccusedWorker(id, gateway.applied)
		if tracker != nil {
			r := &tracker.reachability
			if r.gatewayFailures == nil {
				r.gatewayFailures = map[*gatewayTracker]time.Duration{}
			}
			r.gatewayFailures[gateway] = now
		}
	}
	for _, tracker := range previous {
		if _, isListed := tracker.reachability.gatewayFailures[gateway]; !isListed {
			l.acceptDeferredReport(tracker, now)
		}
	}
}

// countGatewayFailures returns the number of gateways that currently cannot reach the worker.
func (l *leader) countGatewayFailures(tracker *workerTracker, now time.Duration) int {
	return l.countReportingGateways(tracker.reachability.gatewayFailures, now)
}

// countReportingGateways takes a name as one gateway, which counts if failures has most of its processes.
func (l *leader) countReportingGateways(failures map[*gatewayTracker]time.Duration, now time.Duration) (gatewayCount int) {
	expireGatewayReports(failures, l.settings.HeartbeatInterval, now)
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

// isReportedByGateways needs two gateways, and a tenth of all. A sole gateway suffices.
func (l *leader) isReportedByGateways(tracker *workerTracker, now time.Duration) bool {
	gatewayCount := l.gateways.byName.Len()
	return l.countGatewayFailures(tracker, now) >= max(min(gatewayCount, 2), gatewayCount/10, 1)
}

// isDisputed reports whether a scheduler reaches a worker that any gateway process reports.
func (l *leader) isDisputed(tracker *workerTracker, now time.Duration) bool {
	r := &tracker.reachability
	expireGatewayReports(r.gatewayFailures, l.settings.HeartbeatInterval, now)
	return now < r.confirmedUntil && tracker.worker.IsReachable() && len(r.gatewayFailures) > 0
}

// listDisputedWorkers returns the IDs that all gateways are to probe. Otherwise one that
// has no reads for a worker would count as reaching it.
func (l *leader) listDisputedWorkers(now time.Duration) (workerIDs []uint32) {
	for _, tracker := range l.workers.byName {
		if l.isDisputed(tracker, now) {
			workerIDs = append(workerIDs, tracker.worker.ID())
		}
	}
	slices.Sort(workerIDs)
	return workerIDs
}

func (l *leader) detectGatewayPartition(now time.Duration) {
	disputedCount, requestedCount := 0, 0
	for _, tracker := range l.workers.byName {
		if l.isDisputed(tracker, now) && l.isReportedByGateways(tracker, now) {
			disputedCount++
		} else if now < tracker.reachability.confirmedUntil && tracker.worker.IsReachable() && l.haveMostGatewaysRequestedProbes(tracker, now) {
			requestedCount++
		}
	}
	maxCount := max(len(l.workers.byName)/disputedFleetDivisor, 1)
	l.workers.hasGatewayPartition = disputedCount > maxCount
	// No extra replica helps gateways that reach no worker at all.
	l.workers.areProbeRequestsConfirmed = requestedCount > maxCount && l.isAnyGatewayServed(now)
	l.detectPartitionedSites(maxCount, now)
}

// detectPartitionedSites finds the sites that some worker serves, and most of whose gateways
// cannot reach over maxCount workers that a scheduler reaches.
func (l *leader) detectPartitionedSites(maxCount int, now time.Duration) {
	l.gateways.countsBySite, l.workers.partitionedSites = map[string]int{}, map[string]bool{}
	isServed, workerCounts := map[string]bool{}, map[string]int{}
	for _, process := range l.gateways.listProcesses() {
		if process.site == "" {
			continue
		}
		l.gateways.countsBySite[process.site]++
		if l.wasRecentlyServed(process, now) {
			isServed[process.site] = true
		}
	}
	if len(isServed) == 0 {
		return
	}
	for _, tracker := range l.workers.byName {
		for _, site := range l.listReportingSites(tracker, now) {
			if workerCounts[site]++; workerCounts[site] > maxCount && isServed[site] {
				l.workers.partitionedSites[site] = true
			}
		}
	}
}

// listReportingSites returns the sorted sites where most gateway processes request probes of a worker that a scheduler reaches.
func (l *leader) listReportingSites(tracker *workerTracker, now time.Duration) (sites []string) {
	r := &tracker.reachability
	if now >= r.confirmedUntil || !tracker.worker.IsReachable() {
		return nil
	}
	expireGatewayReports(r.probeRequests, l.settings.HeartbeatInterval, now)
	reporterCounts := map[string]int{}
	for process := range r.probeRequests {
		reporterCounts[process.site]++
	}
	for site, reporterCount := range reporterCounts {
		if processCount := l.gateways.countsBySite[site]; processCount > 0 && 2*reporterCount > processCount {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return sites
}

func (l *leader) haveMostGatewaysRequestedProbes(tracker *workerTracker, now time.Duration) bool {
	return 2*l.countReportingGateways(tracker.reachability.probeRequests, now) > l.gateways.byName.Len()
}

// explainReachability returns "" unless gateways report a worker that a scheduler reaches.
// Requests for probes count only from most gateways.
func (l *leader) explainReachability(worker placement.Worker, now time.Duration) string {
	tracker := l.workers.byName[worker.Name()]
	if now >= tracker.reachability.confirmedUntil || !worker.IsReachable() {
		return ""
	}
	reporterCount, gatewayCount := l.countReportingGateways(tracker.reachability.probeRequests, now), l.gateways.byName.Len()
	if l.haveMostGatewaysRequestedProbes(tracker, now) || l.isReportedByGateways(tracker, now) {
		return fmt.Sprintf("%d of %d gateways cannot reach it, although a scheduler can", reporterCount, gatewayCount)
	}
	return ""
}

// isUnreachable reports whether the last probe failed, or whether gateways report the worker.
// During a partition of gateways, that takes most of them.
func (l *leader) isUnreachable(tracker *workerTracker, now time.Duration) bool {
	r := &tracker.reachability
	if l.isReportedByGateways(tracker, now) && (!l.workers.hasGatewayPartition || 2*l.countGatewayFailures(tracker, now) > l.gateways.byName.Len()) {
		return true
	}
	if r.probeResult != nil && *r.probeResult == "" {
		return false
	}
	return tracker.worker.ProbeError() != "" || (tracker.liveness != placement.Alive && !tracker.worker.IsReachable())
}
