package quarantine

import (
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file takes the gateways' verdicts on their test reads. Each gateway keeps
// the evidence and repeats its verdict, so a new leader loses none.

// receiveFailedTestReads ignores a copy that no longer counts toward a floor, such as one on an emptied disk.
func (t *Tracker[Process]) receiveFailedTestReads(gateway Process, report *pb.GatewayReport, now time.Duration) {
	for _, failure := range report.GetFailedTestReads() {
		if worker := t.state.Worker(failure.GetWorker()); !worker.IsZero() && t.hasCompleteCopy(worker, failure.GetVersion()) {
			record := t.getRecord(worker)
			record.testFailures[gateway], record.accusedVersion = now, failure.GetVersion()
		}
	}
}

// explainTestFailures returns "" unless most gateways report that the worker fails their test reads.
func (t *Tracker[Process]) explainTestFailures(worker placement.Worker, now time.Duration) string {
	record, found := t.records.Get(worker.ID())
	if !found {
		return ""
	}
	reporterCount, gatewayCount := t.fleet.CountReportingGateways(record.testFailures, now)
	if 2*reporterCount <= gatewayCount {
		return ""
	}
	return fmt.Sprintf("it has failed too many test reads of %d of %d gateways for %s, last for version %d", reporterCount, gatewayCount, t.state.Settings().RepairDelay, record.accusedVersion)
}
