package schedulercore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file takes the gateways' verdicts on their test reads. Each gateway keeps
// the evidence and repeats its verdict, so a new leader loses none.

// receiveFailedTestReads ignores a copy that no longer counts toward a floor, such as one on an emptied disk.
func (l *leader) receiveFailedTestReads(gateway *gatewayTracker, report *pb.GatewayReport, now time.Duration) {
	for _, failure := range report.GetFailedTestReads() {
		if worker := l.state.Worker(failure.GetWorker()); !worker.IsZero() && l.findReplica(worker, failure.GetVersion()).IsComplete() {
			record := l.faults.getRecord(worker)
			record.testFailures[gateway], record.accusedVersion = now, failure.GetVersion()
		}
	}
}

// explainTestFailures returns "" unless most gateways report that the worker fails their test reads.
func (l *leader) explainTestFailures(worker placement.Worker, now time.Duration) string {
	record, found := l.faults.Get(worker.ID())
	if !found {
		return ""
	}
	reporterCount, gatewayCount := l.countReportingGateways(record.testFailures, now), l.gateways.byName.Len()
	if 2*reporterCount <= gatewayCount {
		return ""
	}
	return fmt.Sprintf("it has failed too many test reads of %d of %d gateways for %s, last for version %d", reporterCount, gatewayCount, l.settings.RepairDelay, record.accusedVersion)
}

// haveAllGatewaysReported is false at the start of a term, while verdicts may be missing.
func (l *leader) haveAllGatewaysReported() bool {
	return !slices.ContainsFunc(l.gateways.listProcesses(), func(gateway *gatewayTracker) bool { return !gateway.hasReported })
}
