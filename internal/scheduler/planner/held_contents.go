package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A worker that holds a version's bytes needs neither a transfer nor space for it. So such a change,
// like a revert within the retention, proceeds while downloads are paused.

func hasSameBytes(source placement.LocalSource) bool { return source.TransferSize == 0 }

func (p *Planner) isContentHeld(version placement.Version) bool {
	return slices.ContainsFunc(p.state.FindLocalSources(version), hasSameBytes)
}

// listUsableContentHolders returns the usable workers that need no space for a copy of version.
func (p *Planner) listUsableContentHolders(version placement.Version) []placement.Worker {
	return slices.DeleteFunc(p.state.ListContentHolders(version), func(worker placement.Worker) bool { return !p.fleet.getNode(worker).entry.isUsable })
}

// fitsWithoutRetiredCopies reports whether the change fits beside the active and reserved replicas, each
// at its full size. Shared files save only the wait for retired copies to be dropped. A change that grows
// its dataset must leave the headroom too.
func (p *Planner) fitsWithoutRetiredCopies(change placement.Change) bool {
	space, growth := p.fleet.capacity-p.fleet.activeBytes-p.admission.reservedBytes, p.getAddedCharge(change)
	for _, removed := range change.Removes() {
		growth -= p.getCharge(removed)
	}
	return p.getFootprint(change) <= space && growth*int64(change.Dataset().Replicas()) <= max(space-p.getHeadroom(change.IsBulk()), 0)
}

// serveHeldContents replaces serveDemands while downloads are paused.
func (p *Planner) serveHeldContents() {
	for _, reason := range changeReasons {
		queue := &p.queues[reason]
		for index := 0; index < len(queue.demands) && p.canContinue(); index++ {
			entry := &queue.demands[index]
			if p.now < entry.holderCheckAt || entry.task.queuedAs != reason {
				continue
			}
			if !p.isContentHeld(entry.task.version) {
				entry.holderCheckAt = p.now + p.settings.HeartbeatInterval
			} else if p.serveDemand(entry.task, reason, 0) == demandEnded {
				entry.task.queuedAs = noReason
			}
		}
	}
}

// placeOnContentHolder is placeReplica for a pause of downloads. It uses a draining holder if the floor
// needs it, because no other worker can get the bytes.
func (p *Planner) placeOnContentHolder(task *task, c *replicaSummary, r *request) demandOutcome {
	r.acceptsFailing = len(task.failedOn) == 0
	sources := p.state.FindLocalSources(task.version)
	for _, acceptsDraining := range []bool{false, !r.isExtra} {
		r.acceptsDraining = acceptsDraining
		for _, source := range sources {
			if holder := p.fleet.getNode(source.Worker); hasSameBytes(source) && p.canBuildLocally(r, source) {
				quoted := p.fleet.model.quoteLocalBuild(r.reason, holder, task.version.Size(), 0)
				p.assign(task, r.reason, &quoted, nil)
				c.incoming = append(c.incoming, source.Worker)
				return demandContinues
			}
		}
	}
	return demandBlocked
}

// dependsOnContentHolders reports whether only the holders of its bytes can give a pending version its replicas.
func (p *Planner) dependsOnContentHolders(version placement.Version) bool {
	return p.settings.PauseDownloads && version.Phase() == catalog.Pending && p.isContentHeld(version)
}
