package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// A worker that returns after its replicas were replaced holds only retired copies. Dropping
// them would leave it empty and the others too full, until balance moves had downloaded as
// much again. Listing such a copy in place of a fuller worker's is a move without a transfer.

// relistForBalance starts at most one such move, for a version that needs nothing else.
func (b *balancer) relistForBalance(task *task, c *replicaSummary) {
	version := task.version
	// A dirty task has operations in this step, which c does not show.
	isStable := version.Phase() == catalog.Visible && !task.isDirty && c.reportingCount == len(c.holders) && len(c.holders) == version.Floor()
	// During a drain, a retired copy may be that of a task.unreliableHolder.
	if !isStable || hasDrainingCopy(version) || version.IsPart() {
		return
	}
	for replica := range version.Replicas() {
		if replica.State() != placement.Retired {
			continue
		}
		destination := b.fleet.GetNode(replica.Worker())
		if !b.canRelistOn(destination) {
			b.deferRelisting(destination)
			continue
		}
		source := b.findRelistingSource(version, c.holders, destination)
		if source == nil {
			continue
		}
		if !b.tasks.admitUpdate(task) {
			return
		}
		// Both copies stay served, so one entry in the deltas can exchange them.
		b.tasks.emit(task, placement.OpList, replica.Worker(), priority.None)
		b.tasks.emit(task, placement.OpRetire, source.Worker, priority.None)
		b.fleet.RelistCopy(version, destination)
		b.tasks.setMoveSource(task, source)
		return
	}
}

// canRelistOn is false for temporary reasons. A worker that has just woken is lagging, for example.
func (b *balancer) canRelistOn(destination *fleet.Node) bool {
	return b.canRebalance() && destination.Entry.IsDestination && !destination.Connection.IsFlapping
}

func (b *balancer) deferRelisting(destination *fleet.Node) {
	if !destination.HasDeferredRelisting && destination.Worker.IsMember() {
		destination.HasDeferredRelisting = true
		b.deferredRelistings = append(b.deferredRelistings, destination)
	}
}

// resumeRelistings precedes the step's reviews, so that they come before its balance moves.
func (b *balancer) resumeRelistings() {
	if !b.canRebalance() {
		return
	}
	b.deferredRelistings = slices.DeleteFunc(b.deferredRelistings, func(destination *fleet.Node) bool {
		canRelist, worker := b.canRelistOn(destination), destination.Worker
		if canRelist {
			b.tasks.sweep.addWorker(worker)
		}
		destination.HasDeferredRelisting = !canRelist && worker.IsMember() && worker.Usage().Count[placement.Retired] > 0
		return !destination.HasDeferredRelisting
	})
}

// findRelistingSource returns the fullest holder that the destination's copy can replace, or nil.
func (b *balancer) findRelistingSource(version placement.Version, holders []placement.Worker, destination *fleet.Node) (source *fleet.Node) {
	// The copies of a worker that was quarantined for wrong answers may be damaged.
	isTrusted := destination.Worker.QuarantineCount() == 0 && !destination.HasLost(version)
	if !isTrusted || destination.Entry.Fill >= b.fleet.GetMeanFill()*fleet.FilledRatio {
		return nil
	}
	for _, worker := range holders {
		holder := b.fleet.GetNode(worker)
		isFullest := source == nil || holder.Entry.Fill > source.Entry.Fill
		if isFullest && b.isBetterPlacement(version, holder, destination) {
			source = holder
		}
	}
	return source
}
