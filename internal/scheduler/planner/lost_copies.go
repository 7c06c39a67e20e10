package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A worker that loses each copy after confirming it stays the emptiest, and would get the
// same repair for ever. So a loss counts like a failed download of that version.

// lostCopies holds the versions that one worker has lost. All are forgotten at expiresAt.
type lostCopies struct {
	versionIDs map[uint64]bool
	expiresAt  time.Duration
}

func (n *node) hasLost(version placement.Version) bool { return n.health.lost.versionIDs[version.ID()] }

// collectLosses ignores an inventory, after which an empty disk may take its chunks back.
func (f *fleet) collectLosses() {
	for _, operation := range f.step.Operations {
		if operation.GetKind() != placement.OpRecordAbsent {
			continue
		}
		version, worker := f.state.Version(operation.GetVersion()), f.state.Worker(operation.GetWorker())
		if !version.IsZero() && !worker.IsZero() && worker.IsReconciled() {
			f.recordAbsence(version, worker)
		}
	}
}

func (f *fleet) recordAbsence(version placement.Version, worker placement.Worker) {
	replica := version.FindReplica(worker)
	if replica.IsZero() || replica.State() == placement.Dropping || replica.State() == placement.Cancelling {
		return
	}
	lost := &f.getNode(worker).health.lost
	if lost.versionIDs == nil {
		*lost = lostCopies{versionIDs: map[uint64]bool{}, expiresAt: f.now + f.settings.RepairDelay<<maxFailureDoublings}
	}
	lost.versionIDs[version.ID()] = true
}
