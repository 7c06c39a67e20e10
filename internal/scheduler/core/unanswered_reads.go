package core

import (
	"fmt"
	"maps"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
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
)

// servingReports describes the lists GatewayReport.serving_workers.
type servingReports struct {
	byGateway map[string]servingReport
	// Until incompleteUntil, a gateway may read without sending a list: one of an earlier
	// release, or one that has lost contact.
	incompleteUntil time.Duration
}

type servingReport struct {
	receivedAt time.Duration
	// servedAt is the time of the last list that was not empty, or zero.
	servedAt time.Duration
}

// unansweredReads is the evidence since a worker last served any gateway.
type unansweredReads struct {
	firstReportedAt, lastReportedAt time.Duration
	reportCount                     int
	firstGateway                    *gatewayTracker
	hasSecondGateway                bool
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
	latest.receivedAt = now
	if len(workerIDs) > 0 {
		latest.servedAt = now
	}
	if reports.byGateway == nil {
		reports.byGateway = map[string]servingReport{}
	}
	reports.byGateway[report.GetName()] = latest
	for _, id := range workerIDs {
		if record, found := l.faults.Get(id); found {
			record.unanswered = unansweredReads{}
		}
	}
}

func (l *leader) expireServingReports(now time.Duration) {
	reports := &l.faults.servingReports
	gatewayCount := len(reports.byGateway)
	maps.DeleteFunc(reports.byGateway, func(_ string, latest servingReport) bool {
		return now-latest.receivedAt > maxServingReportGap*l.settings.HeartbeatInterval
	})
	if len(reports.byGateway) < gatewayCount {
		reports.incompleteUntil = now + incompleteListsFactor*l.getMinUnansweredDuration()
	}
}

// countUnansweredRead ignores a gateway that no worker serves, whose own network may be at fault.
func (l *leader) countUnansweredRead(record *faultRecord, gateway *gatewayTracker, now time.Duration) {
	servedAt, evidence := l.faults.servingReports.byGateway[gateway.name].servedAt, &record.unanswered
	if servedAt == 0 || now-servedAt > l.getMinUnansweredDuration() {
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
	if record.worker.Liveness != state.Alive || record.worker.IsQuarantined() {
		*evidence = unansweredReads{}
	}
	duration := evidence.lastReportedAt - evidence.firstReportedAt
	reports, minDuration := &l.faults.servingReports, l.getMinUnansweredDuration()
	hasCompleteLists := min(duration, evidence.lastReportedAt-reports.incompleteUntil) >= minDuration
	isConfirmed := hasCompleteLists && (evidence.hasSecondGateway || l.isOnlyActiveGateway(evidence.firstGateway, evidence.firstReportedAt)) ||
		(hasCompleteLists || evidence.hasSecondGateway) && duration >= incompleteListsFactor*minDuration
	if !isConfirmed || evidence.reportCount < minUnansweredReports {
		return ""
	}
	return fmt.Sprintf("it has refused or ignored every read of every gateway for %s, last for version %d", duration.Round(time.Second), record.accusedVersion)
}
