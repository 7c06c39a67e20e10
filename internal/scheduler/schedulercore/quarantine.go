package schedulercore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file decides whose copies count toward no floor. A worker is quarantined for a disk error, for an invalid
// proof that an audit or several gateways have seen, and for failed test reads (test_reads.go). Any other report
// only starts an audit. Only a passed audit ends a quarantine.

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
	maxRunningAudits    = 16
	maxAuditedCopies    = 32
)

// faultTable holds a record for each worker that is quarantined or was recently accused, by ID.
type faultTable struct {
	btree.Map[uint32, *faultRecord]
	// areWorkersNeeded caches needsQuarantinedWorkers until needExpiresAt.
	areWorkersNeeded bool
	needExpiresAt    time.Duration
}

type faultRecord struct {
	worker placement.Worker
	// verdict is the quarantine reason until it is committed: "" for a release.
	verdict *string
	// gatewayReports holds when each gateway last reported an invalid proof.
	gatewayReports map[string]time.Duration
	// testFailures holds when each gateway process last reported failed test reads.
	testFailures map[*gatewayTracker]time.Duration
	// accusedVersion is that of the latest fault.
	accusedVersion uint64

	// Until outvotedUntil, status names the worker for its engine's answer on outvotedVersion.
	outvotedUntil   time.Duration
	outvotedVersion uint64

	isAuditRequested, isAuditing bool
	auditCount                   int
	nextAuditAt                  time.Duration
}

func (t *faultTable) getRecord(worker placement.Worker) *faultRecord {
	record, found := t.Get(worker.ID())
	if !found {
		record = &faultRecord{worker: worker, gatewayReports: map[string]time.Duration{}, testFailures: map[*gatewayTracker]time.Duration{}}
		t.Set(worker.ID(), record)
	}
	return record
}

func (t *faultTable) countQuarantined() (count int) {
	for _, record := range t.Scan {
		if record.worker.IsQuarantined() && record.worker.Liveness() != placement.Dead {
			count++
		}
	}
	return count
}

// quarantineWorker keeps the reason of a quarantine that has already begun.
func (l *leader) quarantineWorker(worker placement.Worker, reason string) *faultRecord {
	record := l.faults.getRecord(worker)
	if !worker.IsQuarantined() {
		record.verdict = new(truncateMessage(reason))
	}
	return record
}

// requestAudit takes the evidence of a node that has applied the number applied. It
// returns nil if that evidence is outdated or of no consequence.
func (l *leader) requestAudit(fault *pb.WorkerFault, applied uint64) *faultRecord {
	tracker := l.findAccusedWorker(fault.GetWorker(), applied)
	if tracker == nil || tracker.worker.IsQuarantined() {
		return nil
	}
	record := l.faults.getRecord(tracker.worker)
	record.isAuditRequested, record.accusedVersion = true, fault.GetVersion()
	return record
}

func (l *leader) receiveGatewayFaults(gateway *gatewayTracker, report *pb.GatewayReport, now time.Duration) {
	for _, read := range report.GetOutvotedWorkers() {
		if tracker := l.findAccusedWorker(read.GetWorker(), report.GetApplied()); tracker != nil {
			record := l.faults.getRecord(tracker.worker)
			record.outvotedUntil, record.outvotedVersion = now+outvotedRepairDelays*l.settings.RepairDelay, read.GetVersion()
		}
	}
	for _, read := range report.GetUnansweredReads() {
		l.requestAudit(read, report.GetApplied())
	}
	for _, fault := range report.GetWorkerFaults() {
		record := l.requestAudit(fault, report.GetApplied())
		if record != nil && fault.GetKind() == pb.WorkerFaultKind_WORKER_FAULT_KIND_INVALID_PROOF {
			record.gatewayReports[report.GetName()] = now
		}
	}
	l.receiveFailedTestReads(gateway, report, now)
}

func (l *leader) receiveWorkerFaults(tracker *workerTracker, report *pb.WorkerReport) {
	tracker.hasWorkingDisk = report.GetDiskError() == ""
	if !tracker.hasWorkingDisk {
		l.quarantineWorker(tracker.worker, diskErrorPrefix+report.GetDiskError())
	}
	faults := report.GetPeerFaults()
	for _, fault := range faults[:min(len(faults), maxPeerFaults)] {
		l.requestAudit(fault, report.GetApplied())
	}
}

func (l *leader) addQuarantineOperations(step *planner.Step) {
	fleetSize := len(l.workers.byName) - l.workers.byLiveness[placement.Dead].Len()
	remainingCount := max(int(maxUnauditedShare*float64(fleetSize)), 1) - l.faults.countQuarantined()
	operationLimit := len(step.Operations) + maxVerdictsPerCycle
	for _, record := range l.faults.Values() {
		if len(step.Operations) == operationLimit {
			return
		}
		expireGatewayReports(record.gatewayReports, l.settings.HeartbeatInterval, step.Now)
		reason := l.explainTestFailures(record.worker, step.Now)
		if len(record.gatewayReports) >= minAccusingGateways {
			reason = fmt.Sprintf("%d gateways report that it sends invalid proofs, last for version %d", len(record.gatewayReports), record.accusedVersion)
		}
		if reason != "" && record.verdict == nil && !record.worker.IsQuarantined() && remainingCount > 0 {
			l.quarantineWorker(record.worker, reason)
			remainingCount--
		}
		l.reviewFaultRecord(step, record)
	}
}

// expireGatewayReports removes the gateways that have stopped repeating their report.
func expireGatewayReports[K comparable](reports map[K]time.Duration, heartbeatInterval, now time.Duration) {
	maps.DeleteFunc(reports, func(_ K, reportedAt time.Duration) bool { return now-reportedAt > 2*heartbeatInterval })
}

// explainOutvoting returns "" unless the worker's engine was recently outvoted.
func (t *faultTable) explainOutvoting(worker placement.Worker) string {
	record, found := t.Get(worker.ID())
	if !found || record.outvotedVersion == 0 {
		return ""
	}
	return fmt.Sprintf("two operators outvoted its engine on version %d: the engine is wrong, or the query was nondeterministic", record.outvotedVersion)
}

func (l *leader) reviewFaultRecord(step *planner.Step, record *faultRecord) {
	worker, now := record.worker, step.Now
	if record.verdict != nil && worker.IsQuarantined() == (*record.verdict != "") {
		record.verdict = nil
	}
	if now >= record.outvotedUntil {
		record.outvotedVersion = 0
	}
	switch {
	case l.state.Worker(worker.ID()).IsZero():
		l.faults.Delete(worker.ID())
	case record.verdict != nil:
		l.addVerdict(step, record)
	case record.isAuditing || now < record.nextAuditAt:
	case worker.IsQuarantined():
		if l.canRelease(worker, now) {
			l.startAudit(record, now)
		}
	case record.isAuditRequested:
		l.startAudit(record, now)
	case len(record.testFailures) == 0 && now >= max(record.nextAuditAt+l.settings.RepairDelay, record.outvotedUntil):
		l.faults.Delete(worker.ID())
	}
}

func (l *leader) addVerdict(step *planner.Step, record *faultRecord) {
	worker := record.worker
	count := int64(worker.QuarantineCount())
	switch {
	case worker.IsQuarantined():
		l.workers.byName[worker.Name()].minEvidenceNumber = l.state.Number() + 1
	case isDiskError(*record.verdict):
	case l.state.Elapsed()-worker.QuarantineChangedAt() >= maxQuarantineDelays*l.settings.RepairDelay:
		count = 1
	default:
		count++
	}
	clear(record.gatewayReports)
	record.isAuditRequested, record.auditCount, record.nextAuditAt = false, 0, step.Now
	step.Add(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: worker.ID(), Message: *record.verdict, Amount: count})
}

func (l *leader) startAudit(record *faultRecord, now time.Duration) {
	worker := record.worker
	if !worker.IsConnected() || l.core.runningAuditCount >= maxRunningAudits {
		return
	}
	record.isAuditing, record.isAuditRequested = true, false
	l.core.runningAuditCount++
	l.core.output.AuditWorker(Audit{
		Worker: worker.ID(), Session: worker.Session(), Name: worker.Name(), Address: worker.GetRoutingAddress(), Relays: worker.Route().GetRelays(),
		Copies: l.sampleCopies(record, now),
	})
}

// sampleCopies returns the accused version, and then consecutive ones from a random start.
func (l *leader) sampleCopies(record *faultRecord, now time.Duration) (copies []objectcore.StoredChunk) {
	worker := record.worker
	addCopy := func(version placement.Version) {
		isProvable := !version.IsZero() && version.HasRoot() && version.Size() > 0
		if isProvable && !version.Dataset().IsZero() && version.FindReplica(worker).IsComplete() {
			copies = append(copies, objectcore.DescribeStoredChunk(version))
		}
	}
	addCopy(l.state.Version(record.accusedVersion))
	first := rand.New(rand.NewPCG(l.core.config.Session, uint64(now))).IntN(worker.VersionCount() + 1)
	for offset := 0; offset < worker.VersionCount() && len(copies) < maxAuditedCopies; offset++ {
		addCopy(worker.VersionAt((first + offset) % worker.VersionCount()))
	}
	return copies
}

// AuditFinished answers Inspector.AuditWorker.
func (c *Core) AuditFinished(audit Audit, result AuditResult, now time.Duration) {
	c.runningAuditCount--
	l := c.leader
	if l == nil || c.state.Worker(audit.Worker).IsZero() {
		return
	}
	record, found := l.faults.Get(audit.Worker)
	if !found || !record.isAuditing {
		return
	}
	worker := record.worker
	record.isAuditing = false
	record.nextAuditAt = now + timeline.ComputeBackoff(l.settings.HeartbeatInterval, l.settings.RepairDelay, record.auditCount)
	record.auditCount++
	switch {
	case worker.Session() != audit.Session:
	case result.Outcome == AuditFailed && l.findReplica(worker, result.Version).IsComplete():
		l.quarantineWorker(worker, fmt.Sprintf("a scheduler's read of version %d failed: %v", result.Version, result.Err)).accusedVersion = result.Version
	case result.Outcome == AuditPassed && worker.IsQuarantined() && l.canRelease(worker, now):
		record.verdict = new("")
	}
}

// observeQuarantine follows every change of a worker's status.
func (l *leader) observeQuarantine(worker placement.Worker) {
	if worker.IsQuarantined() {
		l.faults.getRecord(worker)
	}
}
