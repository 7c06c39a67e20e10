package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// A worker that holds a version's bytes needs neither a transfer nor space for it. So such a change,
// like a revert within the retention, proceeds while downloads are paused.

// serveHeldContents replaces serveDemands while downloads are paused. A pause stops no query, so it also serves awaited joins.
func (d *dispatcher) serveHeldContents() {
	d.servePublishedJoins()
	for _, reason := range changeReasons {
		for entry := range d.queues.byReason[reason].listDemands() {
			if !d.CanContinue() {
				return
			}
			if d.Now < entry.holderCheckAt || entry.task.queuedAs != reason {
				continue
			}
			if !d.fleet.IsContentHeld(entry.task.version) && !d.tasks.isAwaitedJoin(entry.task.version) {
				entry.holderCheckAt = d.Now + d.Settings.HeartbeatInterval
			} else if d.serveDemand(entry.task, reason, 0) == demandEnded {
				entry.task.queuedAs = priority.None
			}
		}
	}
}

// placeOnContentHolder is placeReplica for a pause of downloads. It uses a draining holder if the floor
// needs it, because no other worker can get the bytes.
func (d *dispatcher) placeOnContentHolder(task *task, c *replicaSummary, r *request) demandOutcome {
	r.acceptsFailing = len(task.failedOn) == 0
	sources := d.State.FindLocalSources(task.version)
	for _, acceptsDraining := range []bool{false, !r.isExtra} {
		r.acceptsDraining = acceptsDraining
		for _, source := range sources {
			if holder := d.fleet.GetNode(source.Worker); fleet.HasSameBytes(source) && d.selector.canBuildLocally(r, source) {
				quoted := d.fleet.Model.QuoteLocalBuild(r.reason, holder, task.version.Size(), 0)
				d.assign(task, r.reason, &quoted, nil)
				c.incoming = append(c.incoming, source.Worker)
				return demandContinues
			}
		}
	}
	return demandBlocked
}
