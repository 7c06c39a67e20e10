package schedulercore

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file detects a worker that serves no gateway, although its audits do not fail. A busy
// worker refuses reads only because it serves others, which some gateway reports.

const (
	servingReportFeatureLevel = 2
	minUnansweredReports      = 8
	// The reports must span repair_delay and both of these. A worker
	// with workerapi.MinQueryCapacity serves six reads in minUnansweredDuration.
	minUnansweredHeartbeats = 6 * nodeprotocol.ServingReportHeartbeats
	minUnansweredDuration   = time.Minute
	// incompleteListsFactor multiplies that span while the worker may be serving a gateway that sends
	// no list, or while only one of several active gateways reports it.
	incompleteListsFactor = 10
	// maxServingReportGap is in heartbeat intervals. A longer gap means a lost list.
	maxServingReportGap = 3 * nodeprotocol.ServingReportHeartbeats
	// A list excuses its workers' refusals for a third of the shortest span, before and after it:
	// two lists, and two reads at workerapi.MinQueryCapacity.
	excusedDurationDivisor = 3
)

// servingReports describes the lists GatewayReport.serving_workers.
type servingReports struct {
	byGateway map[string]*servingReport
	// Until incompleteUntil, a gateway may read without sending a list: one of an earlier
	// release, or one that has lost contact.
	incompleteUntil time.Duration
}

type servingReport struct {
	gatewayName string
	receivedAt  time.Duration
	// servedAt is the time of the last list that was not empty, or zero.
	servedAt time.Duration
}

// servingEntry describes the last list that named a worker. gateway is nil if none has.
type servingEntry struct {
	gateway    *servingReport
	receivedAt time.Duration
}

// unansweredReads is the evidence that no list has excused.
type unansweredReads struct {
	firstReportedAt, lastReportedAt time.Duration
	reportCount                     int
	firstGateway                    *gatewayTracker
	hasSecondGateway                bool
}

// deductServingReport keeps the rest of the evidence, so that a rare read does not excuse continuous refusals.
func (u *unansweredReads) deductServingReport(excusedDuration time.Duration) {
	u.firstReportedAt += excusedDuration
	u.reportCount -= minUnansweredReports
	if u.firstReportedAt >= u.lastReportedAt || u.reportCount <= 0 {
		*u = unansweredReads{}
	}
}

func (l *leader) receiveServingWorkers(report *pb.GatewayReport, now time.Duration) {
	reports, workerIDs := &l.faults.servingReports, report.GetServingWorkers().GetWorkers()
	latest, found := reports.byGateway[report.GetName()]
	if report.GetServingWorkers() == nil {
		// Processes of two releases can share a name.
		if !found || report.GetFeatureLevel() < servingReportFeatureLevel {
			reports.incompleteUntil = max(reports.incompleteUntil, now)
		}
		return
	}
	if !found {
		latest = &servingReport{gatewayName: report.GetName()}
	}
	latest.receivedAt = now
	if len(workerIDs) > 0 {
		latest.servedAt = now
	}
	if reports.byGateway == nil {
		reports.byGateway = map[string]*servingReport{}
	}
	reports.byGateway[report.GetName()] = latest
	for _, id := range workerIDs {
		if worker := l.state.Worker(id); worker != nil {
			l.workers.byName[worker.Name].lastServing = servingEntry{latest, now}
		}
		if record, found := l.faults.Get(id); found {
			record.unanswered.deductServingReport(l.getExcusedDuration())
		}
	}
}

func (l *leader) expireServingReports(now time.Duration) {
	reports := &l.faults.servingReports
	gatewayCount := len(reports.byGateway)
	maps.DeleteFunc(reports.byGateway, func(_ string, latest *servingReport) bool {
		return now-latest.receivedAt > maxServingReportGap*l.settings.HeartbeatInterval
	})
	if len(reports.byGateway) < gatewayCount {
		reports.incompleteUntil = now + incompleteListsFactor*l.getMinUnansweredDuration()
	}
}

func (l *leader) wasRecentlyServed(gateway *servingReport, now time.Duration) bool {
	return gateway.servedAt != 0 && now-gateway.servedAt <= l.getMinUnansweredDuration()
}

func (l *leader) isAnyGatewayServed(now time.Duration) bool {
	for _, gateway := range l.faults.servingReports.byGateway {
		if l.wasRecentlyServed(gateway, now) {
			return true
		}
	}
	return false
}

// countUnansweredRead ignores a gateway that no worker serves, whose own network may be at fault.
func (l *leader) countUnansweredRead(record *faultRecord, gateway *gatewayTracker, now time.Duration) {
	latest, evidence := l.faults.servingReports.byGateway[gateway.name], &record.unanswered
	if latest == nil || !l.wasRecentlyServed(latest, now) || l.mayBeServing(record.worker) {
		return
	}
	if evidence.reportCount == 0 {
		evidence.firstReportedAt, evidence.firstGateway = now, gateway
	}
	evidence.lastReportedAt = now
	evidence.reportCount++
	isSecondProcessOfSoleName := gateway != evidence.firstGateway && l.gateways.byName.Len() == 1
	evidence.hasSecondGateway = evidence.hasSecondGateway || gateway.name != evidence.firstGateway.name || isSecondProcessOfSoleName
}

// mayBeServing measures the age of the worker's last list by its gateway's later lists. So that
// list stays valid while the gateway is cut off from the schedulers, if that gateway can starve the others.
func (l *leader) mayBeServing(worker *placement.Worker) bool {
	last := l.workers.byName[worker.Name].lastServing
	if last.gateway == nil {
		return false
	}
	// A gateway that returns has a new entry.
	latest, isReporting := l.faults.servingReports.byGateway[last.gateway.gatewayName]
	if !isReporting && worker.Spec.GetAdmitsStarvedGateways() {
		return false
	}
	return cmp.Or(latest, last.gateway).receivedAt-last.receivedAt < l.getExcusedDuration()
}

// isStillRefusing reports whether a quarantined worker has recently left a read unanswered without an excuse.
func (l *leader) isStillRefusing(worker *placement.Worker, now time.Duration) bool {
	record, found := l.faults.Get(worker.ID)
	return found && record.unanswered.reportCount > 0 && now-record.unanswered.lastReportedAt < l.getExcusedDuration()
}

func (l *leader) getExcusedDuration() time.Duration {
	return max(minUnansweredHeartbeats*l.settings.HeartbeatInterval, minUnansweredDuration) / excusedDurationDivisor
}

func (l *leader) getMinUnansweredDuration() time.Duration {
	return max(l.settings.RepairDelay, minUnansweredHeartbeats*l.settings.HeartbeatInterval, minUnansweredDuration)
}

// isOnlyActiveGateway reports whether no other gateway process can have been served after since.
func (l *leader) isOnlyActiveGateway(gateway *gatewayTracker, since time.Duration) bool {
	for name, report := range l.faults.servingReports.byGateway {
		if name != gateway.name && report.servedAt > since {
			return false
		}
	}
	processes, _ := l.gateways.byName.Get(gateway.name)
	return len(processes) == 1
}

// reviewUnansweredReads discards inconclusive evidence, and returns a reason for a quarantine, or "".
func (l *leader) reviewUnansweredReads(record *faultRecord) string {
	evidence := &record.unanswered
	if record.worker.Liveness != placement.Alive {
		*evidence = unansweredReads{}
	}
	duration := evidence.lastReportedAt - evidence.firstReportedAt
	reports, minDuration := &l.faults.servingReports, l.getMinUnansweredDuration()
	hasCompleteLists := min(duration, evidence.lastReportedAt-reports.incompleteUntil) >= minDuration
	isConfirmed := hasCompleteLists && (evidence.hasSecondGateway || l.isOnlyActiveGateway(evidence.firstGateway, evidence.firstReportedAt)) ||
		(hasCompleteLists || evidence.hasSecondGateway) && duration >= incompleteListsFactor*minDuration
	if !isConfirmed || evidence.reportCount < minUnansweredReports || record.worker.IsQuarantined() {
		return ""
	}
	return fmt.Sprintf("it has refused or ignored every read of every gateway for %s, last for version %d", duration.Round(time.Second), record.accusedVersion)
}
