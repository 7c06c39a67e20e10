// Package quarantine decides whose copies count toward no floor, without I/O or clock.
//
// A worker is quarantined for a disk error, for an invalid proof that an audit or several gateways have seen,
// and for failed test reads. Any other report only starts an audit. Only a passed audit ends a quarantine.
package quarantine

import (
	"fmt"
	"maps"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	minAccusingGateways = 2
	// Gateways' reports alone quarantine no more than this share of the fleet. Beyond
	// it, a defect of the gateways is the likelier cause.
	maxUnauditedShare = 1.0 / 3
	// maxPeerFaults is the number of peers that one worker's report can have audited.
	maxPeerFaults = 4
	// outvotedRepairDelays is how long status names a worker whose engine was outvoted. That is no
	// reason for a quarantine, because any client can cause it with a nondeterministic query.
	outvotedRepairDelays = 5

	// maxVerdictsPerCycle keeps their reasons to about 50 kB of the log entry.
	maxVerdictsPerCycle = 128
)

// Fleet is what the leader observes besides the state. A Process identifies one process of a gateway.
type Fleet[Process comparable] interface {
	// CountLiveWorkers counts those that are not dead.
	CountLiveWorkers() int
	// FindAccusedWorker returns the zero value if the worker is unknown, or if the
	// evidence of a node that has applied the number applied is outdated.
	FindAccusedWorker(id uint32, applied uint64) placement.Worker
	// DiscardEvidence outdates the evidence from before the next commit.
	DiscardEvidence(worker placement.Worker)
	// CountReportingGateways takes when each process last made a report, and removes the expired ones.
	CountReportingGateways(reports map[Process]time.Duration, now time.Duration) (reporterCount, gatewayCount int)
	// HaveAllGatewaysReported is false at the start of a term, while verdicts may be missing.
	HaveAllGatewaysReported() bool
	CanStartAudit() bool
	// StartAudit is answered by Tracker.FinishAudit, unless the term ends first.
	StartAudit(audit Audit)
}

// Tracker holds the evidence of one term of leadership. It is not safe for concurrent use.
type Tracker[Process comparable] struct {
	state *placement.State
	fleet Fleet[Process]
	// seed selects the audited copies.
	seed uint64
	// records has each worker that is quarantined or was recently accused, by ID.
	records btree.Map[uint32, *faultRecord[Process]]
	// areWorkersNeeded caches needsQuarantinedWorkers until needExpiresAt.
	areWorkersNeeded bool
	needExpiresAt    time.Duration
}

// NewTracker begins with the quarantines of state.
func NewTracker[Process comparable](state *placement.State, fleet Fleet[Process], seed uint64) *Tracker[Process] {
	t := &Tracker[Process]{state: state, fleet: fleet, seed: seed}
	for worker := range state.Workers() {
		t.ObserveWorker(worker)
	}
	return t
}

type faultRecord[Process comparable] struct {
	worker placement.Worker
	// verdict is the quarantine reason until it is committed: "" for a release.
	verdict *string
	// gatewayReports holds when each gateway last reported an invalid proof.
	gatewayReports map[string]time.Duration
	// testFailures holds when each gateway process last reported failed test reads.
	testFailures map[Process]time.Duration
	// accusedVersion is that of the latest fault.
	accusedVersion uint64
	// hasWorkingDisk means that the last report since the creation of this record had no disk error.
	hasWorkingDisk bool

	// Until outvotedUntil, status names the worker for its engine's answer on outvotedVersion.
	outvotedUntil   time.Duration
	outvotedVersion uint64

	isAuditRequested, isAuditing bool
	auditCount                   int
	nextAuditAt                  time.Duration
}

func (t *Tracker[Process]) getRecord(worker placement.Worker) *faultRecord[Process] {
	record, found := t.records.Get(worker.ID())
	if !found {
		record = &faultRecord[Process]{worker: worker, gatewayReports: map[string]time.Duration{}, testFailures: map[Process]time.Duration{}}
		t.records.Set(worker.ID(), record)
	}
	return record
}

// CountQuarantined omits dead workers.
func (t *Tracker[Process]) CountQuarantined() (count int) {
	for _, record := range t.records.Scan {
		if record.worker.IsQuarantined() && record.worker.Liveness() != placement.Dead {
			count++
		}
	}
	return count
}

// quarantineWorker keeps the reason of a quarantine that has already begun.
func (t *Tracker[Process]) quarantineWorker(worker placement.Worker, reason string) *faultRecord[Process] {
	record := t.getRecord(worker)
	if !worker.IsQuarantined() {
		record.verdict = new(nodeprotocol.TruncateMessage(reason))
	}
	return record
}

// requestAudit takes the evidence of a node that has applied the number applied. It
// returns nil if that evidence is outdated or of no consequence.
func (t *Tracker[Process]) requestAudit(fault *pb.WorkerFault, applied uint64) *faultRecord[Process] {
	worker := t.fleet.FindAccusedWorker(fault.GetWorker(), applied)
	if worker.IsZero() || worker.IsQuarantined() {
		return nil
	}
	record := t.getRecord(worker)
	record.isAuditRequested, record.accusedVersion = true, fault.GetVersion()
	return record
}

// ReceiveGatewayReport takes a report whose worker IDs are those of the state.
func (t *Tracker[Process]) ReceiveGatewayReport(gateway Process, report *pb.GatewayReport, now time.Duration) {
	for _, read := range report.GetOutvotedWorkers() {
		if worker := t.fleet.FindAccusedWorker(read.GetWorker(), report.GetApplied()); !worker.IsZero() {
			record := t.getRecord(worker)
			record.outvotedUntil, record.outvotedVersion = now+outvotedRepairDelays*t.state.Settings().RepairDelay, read.GetVersion()
		}
	}
	for _, read := range report.GetUnansweredReads() {
		t.requestAudit(read, report.GetApplied())
	}
	for _, fault := range report.GetWorkerFaults() {
		record := t.requestAudit(fault, report.GetApplied())
		if record != nil && fault.GetKind() == pb.WorkerFaultKind_WORKER_FAULT_KIND_INVALID_PROOF {
			record.gatewayReports[report.GetName()] = now
		}
	}
	t.receiveFailedTestReads(gateway, report, now)
}

// ReceiveWorkerReport takes a report of the worker's registered session.
func (t *Tracker[Process]) ReceiveWorkerReport(worker placement.Worker, report *pb.WorkerReport) {
	if diskError := report.GetDiskError(); diskError != "" {
		t.quarantineWorker(worker, diskErrorPrefix+diskError).hasWorkingDisk = false
	} else if record, found := t.records.Get(worker.ID()); found {
		record.hasWorkingDisk = true
	}
	faults := report.GetPeerFaults()
	for _, fault := range faults[:min(len(faults), maxPeerFaults)] {
		t.requestAudit(fault, report.GetApplied())
	}
}

// AddOperations adds the due verdicts, and starts the due audits.
func (t *Tracker[Process]) AddOperations(step *planner.Step) {
	remainingCount := max(int(maxUnauditedShare*float64(t.fleet.CountLiveWorkers())), 1) - t.CountQuarantined()
	operationLimit := len(step.Operations) + maxVerdictsPerCycle
	for _, record := range t.records.Values() {
		if len(step.Operations) == operationLimit {
			return
		}
		ExpireGatewayReports(record.gatewayReports, t.state.Settings().HeartbeatInterval, step.Now)
		reason := t.explainTestFailures(record.worker, step.Now)
		if len(record.gatewayReports) >= minAccusingGateways {
			reason = fmt.Sprintf("%d gateways report that it sends invalid proofs, last for version %d", len(record.gatewayReports), record.accusedVersion)
		}
		if reason != "" && record.verdict == nil && !record.worker.IsQuarantined() && remainingCount > 0 {
			t.quarantineWorker(record.worker, reason)
			remainingCount--
		}
		t.reviewFaultRecord(step, record)
	}
}

// ExpireGatewayReports removes the gateways that have stopped repeating their report.
func ExpireGatewayReports[K comparable](reports map[K]time.Duration, heartbeatInterval, now time.Duration) {
	maps.DeleteFunc(reports, func(_ K, reportedAt time.Duration) bool { return now-reportedAt > 2*heartbeatInterval })
}

// ExplainOutvoting returns "" unless the worker's engine was recently outvoted.
func (t *Tracker[Process]) ExplainOutvoting(worker placement.Worker) string {
	record, found := t.records.Get(worker.ID())
	if !found || record.outvotedVersion == 0 {
		return ""
	}
	return fmt.Sprintf("two operators outvoted its engine on version %d: the engine is wrong, or the query was nondeterministic", record.outvotedVersion)
}

func (t *Tracker[Process]) reviewFaultRecord(step *planner.Step, record *faultRecord[Process]) {
	worker, now := record.worker, step.Now
	if record.verdict != nil && worker.IsQuarantined() == (*record.verdict != "") {
		record.verdict = nil
	}
	if now >= record.outvotedUntil {
		record.outvotedVersion = 0
	}
	switch {
	case t.state.Worker(worker.ID()).IsZero():
		t.records.Delete(worker.ID())
	case record.verdict != nil:
		t.addVerdict(step, record)
	case record.isAuditing || now < record.nextAuditAt:
	case worker.IsQuarantined():
		if t.canRelease(worker, now) {
			t.startAudit(record, now)
		}
	case record.isAuditRequested:
		t.startAudit(record, now)
	case len(record.testFailures) == 0 && now >= max(record.nextAuditAt+t.state.Settings().RepairDelay, record.outvotedUntil):
		t.records.Delete(worker.ID())
	}
}

func (t *Tracker[Process]) addVerdict(step *planner.Step, record *faultRecord[Process]) {
	worker := record.worker
	count := int64(worker.QuarantineCount())
	switch {
	case worker.IsQuarantined():
		t.fleet.DiscardEvidence(worker)
	case isDiskError(*record.verdict):
	case t.state.Elapsed()-worker.QuarantineChangedAt() >= maxQuarantineDelays*t.state.Settings().RepairDelay:
		count = 1
	default:
		count++
	}
	clear(record.gatewayReports)
	record.isAuditRequested, record.auditCount, record.nextAuditAt = false, 0, step.Now
	step.Add(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: worker.ID(), Message: *record.verdict, Amount: count})
}

// ObserveWorker follows every change of a worker's status.
func (t *Tracker[Process]) ObserveWorker(worker placement.Worker) {
	if worker.IsQuarantined() {
		t.getRecord(worker)
	}
}
