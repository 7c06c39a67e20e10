package quarantine

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const maxAuditedCopies = 32

// Audit requests a proven read of each of a worker's Copies. All have a root.
// An audit without copies passes.
type Audit struct {
	Worker        uint32
	Session       uint64
	Name, Address string
	Relays        []*pb.Relay
	Copies        []objectcore.StoredChunk
}

// AuditOutcome classifies the end of an audit.
type AuditOutcome string

// The outcomes of an audit.
const (
	AuditPassed AuditOutcome = "passed"
	// AuditFailed means that the worker sent an invalid proof.
	AuditFailed AuditOutcome = "failed"
	// AuditInconclusive means that the worker did not answer a read, as an honest one with an emptied disk may.
	AuditInconclusive AuditOutcome = "inconclusive"
)

// AuditResult answers an Audit.
type AuditResult struct {
	Outcome AuditOutcome
	// Version and Err describe the read that ended an audit which did not pass.
	Version uint64
	Err     error
}

func (t *Tracker[Process]) startAudit(record *faultRecord[Process], now time.Duration) {
	worker := record.worker
	if !worker.IsConnected() || !t.fleet.CanStartAudit() {
		return
	}
	record.isAuditing, record.isAuditRequested = true, false
	t.fleet.StartAudit(Audit{
		Worker: worker.ID(), Session: worker.Session(), Name: worker.Name(), Address: worker.GetRoutingAddress(), Relays: worker.Route().GetRelays(),
		Copies: t.sampleCopies(record, now),
	})
}

// sampleCopies returns the accused version, and then consecutive ones from a random start.
func (t *Tracker[Process]) sampleCopies(record *faultRecord[Process], now time.Duration) (copies []objectcore.StoredChunk) {
	worker := record.worker
	addCopy := func(version placement.Version) {
		isProvable := !version.IsZero() && version.HasRoot() && version.Size() > 0
		if isProvable && !version.Dataset().IsZero() && version.FindReplica(worker).IsComplete() {
			copies = append(copies, objectcore.DescribeStoredChunk(version))
		}
	}
	addCopy(t.state.Version(record.accusedVersion))
	first := rand.New(rand.NewPCG(t.seed, uint64(now))).IntN(worker.VersionCount() + 1)
	for offset := 0; offset < worker.VersionCount() && len(copies) < maxAuditedCopies; offset++ {
		addCopy(worker.VersionAt((first + offset) % worker.VersionCount()))
	}
	return copies
}

// FinishAudit answers Fleet.StartAudit.
func (t *Tracker[Process]) FinishAudit(audit Audit, result AuditResult, now time.Duration) {
	if t.state.Worker(audit.Worker).IsZero() {
		return
	}
	record, found := t.records.Get(audit.Worker)
	if !found || !record.isAuditing {
		return
	}
	worker := record.worker
	record.isAuditing = false
	record.nextAuditAt = now + timeline.ComputeBackoff(t.state.Settings().HeartbeatInterval, t.state.Settings().RepairDelay, record.auditCount)
	record.auditCount++
	switch {
	case worker.Session() != audit.Session:
	case result.Outcome == AuditFailed && t.hasCompleteCopy(worker, result.Version):
		t.quarantineWorker(worker, fmt.Sprintf("a scheduler's read of version %d failed: %v", result.Version, result.Err)).accusedVersion = result.Version
	case result.Outcome == AuditPassed && worker.IsQuarantined() && t.canRelease(worker, now):
		record.verdict = new("")
	}
}

// hasCompleteCopy takes any version ID.
func (t *Tracker[Process]) hasCompleteCopy(worker placement.Worker, versionID uint64) bool {
	version := t.state.Version(versionID)
	return !version.IsZero() && version.FindReplica(worker).IsComplete()
}
