package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Inspector is the part of Output that reads chunks. The driver answers every
// request exactly once, in bounded time, even after StepDown.
type Inspector interface {
	// CheckObject reads from the origin. The driver answers with ObjectChecked, and
	// calls DemoteObjectCheck before that if the origin is slow.
	CheckObject(check objectcore.Check)
	// AuditWorker makes proven reads from a worker. The driver answers with AuditFinished.
	AuditWorker(audit Audit)
}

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
