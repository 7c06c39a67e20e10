package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// A worker that loses each copy after confirming it stays the emptiest, and would get the
// same repair for ever. So a loss counts like a failed download of that version.

// lostCopies holds the versions that one worker has lost. All are forgotten at expiresAt.
type lostCopies struct {
	versionIDs map[uint64]bool
	expiresAt  time.Duration
}

func (n *node) hasLost(version *state.Version) bool { return n.health.lost.versionIDs[version.ID] }

// collectLosses ignores an inventory, after which an empty disk may take its chunks back.
func (p *Planner) collectLosses() {
	for _, operation := range p.step.Operations {
		if operation.GetKind() != state.OpRecordAbsent {
			continue
		}
		version, worker := p.state.Version(operation.GetVersion()), p.state.Worker(operation.GetWorker())
		if version != nil && worker != nil && worker.Reconciled {
			p.recordAbsence(version, worker)
		}
	}
}

func (p *Planner) recordAbsence(version *state.Version, worker *state.Worker) {
	replica := version.FindReplica(worker)
	if replica == nil || replica.State == state.Dropping || replica.State == state.Cancelling {
		return
	}
	lost := &p.fleet.getNode(worker).health.lost
	if lost.versionIDs == nil {
		*lost = lostCopies{versionIDs: map[uint64]bool{}, expiresAt: p.now + p.settings.RepairDelay<<maxFailureDoublings}
	}
	lost.versionIDs[version.ID] = true
}
