package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
)

// Inspector is the part of Output that reads chunks. The driver answers every
// request exactly once, in bounded time, even after StepDown.
type Inspector interface {
	// CheckObject reads from the origin. The driver answers with ObjectChecked, and
	// calls DemoteObjectCheck before that if the origin is slow.
	CheckObject(check objectcore.Check)
	// AuditWorker makes proven reads from a worker. The driver answers with AuditFinished.
	AuditWorker(audit quarantine.Audit)
}
