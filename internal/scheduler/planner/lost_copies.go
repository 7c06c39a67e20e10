package planner

import (
	"slices"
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
func (p *Planner) collectLosses() {
	for _, operation := range p.step.Operations {
		if operation.GetKind() != placement.OpRecordAbsent {
			continue
		}
		version, worker := p.state.Version(operation.GetVersion()), p.state.Worker(operation.GetWorker())
		if !version.IsZero() && !worker.IsZero() && worker.IsReconciled() {
			p.recordAbsence(version, worker)
		}
	}
}

func (p *Planner) recordAbsence(version placement.Version, worker placement.Worker) {
	replica := version.FindReplica(worker)
	if replica.IsZero() || replica.State() == placement.Dropping || replica.State() == placement.Cancelling {
		return
	}
	lost := &p.fleet.getNode(worker).health.lost
	if lost.versionIDs == nil {
		*lost = lostCopies{versionIDs: map[uint64]bool{}, expiresAt: p.now + p.settings.RepairDelay<<maxFailureDoublings}
	}
	lost.versionIDs[version.ID()] = true
}

// prefersDownload reports whether a copy that has reappeared after a loss stays retired. Its
// reuse would cancel a working download, and the holder may lose it again at once.
func (p *Planner) prefersDownload(version placement.Version, c *replicaSummary, holder placement.Worker) bool {
	isWorking := func(worker placement.Worker) bool {
		entry := p.findDownload(version, worker)
		return entry != nil && entry.lastError == "" && entry.destination.health.penalty == 0
	}
	return p.fleet.getNode(holder).hasLost(version) && slices.ContainsFunc(c.incoming, isWorking)
}
