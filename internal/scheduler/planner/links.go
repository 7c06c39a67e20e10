package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// A worker that holds a version's bytes links them, which moves none. So such a change,
// like a revert within the retention, proceeds while downloads are paused.

func isLink(source state.LocalSource) bool { return source.TransferSize == 0 }

func (p *Planner) canLink(version *state.Version) bool {
	return slices.ContainsFunc(p.state.FindLocalSources(version), isLink)
}

// serveLinks replaces serveDemands while downloads are paused.
func (p *Planner) serveLinks() {
	for _, reason := range changeReasons {
		queue := &p.queues[reason]
		for index := 0; index < len(queue.demands) && p.canContinue(); index++ {
			entry := &queue.demands[index]
			if entry.needsTransfer || entry.task.queuedAs != reason {
				continue
			}
			entry.needsTransfer = !p.canLink(entry.task.version)
			if !entry.needsTransfer && p.serveDemand(entry.task, reason, 0) == demandEnded {
				entry.task.queuedAs = noReason
			}
		}
	}
}

// placeLink is placeReplica for a pause of downloads.
func (p *Planner) placeLink(task *task, c *replicaSummary, r *request) demandOutcome {
	r.acceptsFailing = len(task.failedOn) == 0
	for _, source := range p.state.FindLocalSources(task.version) {
		if holder := p.fleet.getNode(source.Worker); isLink(source) && p.canBuildLocally(r, holder) {
			quoted := p.fleet.model.quoteLocalBuild(r.reason, holder, task.version.Size, 0)
			p.assign(task, r.reason, &quoted, nil)
			c.incoming = append(c.incoming, source.Worker)
			return demandContinues
		}
	}
	return demandBlocked
}
