package fleet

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

// HasLost reports whether the worker has recently lost a copy of version.
func (n *Node) HasLost(version placement.Version) bool { return n.Health.lost.versionIDs[version.ID()] }

// collectLosses ignores an inventory, after which an empty disk may take its chunks back.
func (f *Fleet) collectLosses() {
	for _, operation := range f.Step.Operations {
		if operation.GetKind() != placement.OpRecordAbsent {
			continue
		}
		version, worker := f.State.Version(operation.GetVersion()), f.State.Worker(operation.GetWorker())
		if !version.IsZero() && !worker.IsZero() && worker.IsReconciled() {
			f.recordAbsence(version, worker)
		}
	}
}

func (f *Fleet) recordAbsence(version placement.Version, worker placement.Worker) {
	replica := version.FindReplica(worker)
	if replica.IsZero() || replica.State() == placement.Dropping || replica.State() == placement.Cancelling {
		return
	}
	lost := &f.GetNode(worker).Health.lost
	if lost.versionIDs == nil {
		*lost = lostCopies{versionIDs: map[uint64]bool{}, expiresAt: f.Now + f.Settings.RepairDelay<<maxFailureDoublings}
	}
	lost.versionIDs[version.ID()] = true
}
