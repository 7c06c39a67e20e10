package planner

import (
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// This file decides which started change releases its disk space when there is not enough for all.

func (c *changeTask) recordNoSpace(now time.Duration) time.Duration {
	if c.noSpaceSince == 0 {
		c.noSpaceSince = now
	}
	return now - c.noSpaceSince
}

// outranks reports whether c has the first claim to disk space.
func (c *changeTask) outranks(other *changeTask) bool {
	if c.change.IsBulk() != other.change.IsBulk() {
		return other.change.IsBulk()
	}
	return c.change.ID() < other.change.ID()
}

func (t *changeTracker) setStarved(current *changeTask) {
	if t.starved == nil || current.outranks(t.starved) {
		t.starved = current
	}
}

func (t *changeTracker) clearStarved(current *changeTask) {
	if t.starved == current {
		t.starved = nil
	}
}

// releaseClaim is for a change that cannot use disk space now.
func (t *changeTracker) releaseClaim(current *changeTask) {
	current.noSpaceSince = 0
	t.clearStarved(current)
}

// resolveStarvation handles a started change for which no worker has space,
// because the reserved space is fragmented or has left the fleet.
func (t *changeTracker) resolveStarvation(current *changeTask, r *request) {
	waited := current.recordNoSpace(t.Now)
	if waited < t.Settings.RepairDelay || t.IsUnapplied(current.proposedIn) {
		return
	}
	if reason := t.explainNoCapacity(current.change); reason != "" {
		// findStartBlocker keeps it suspended for as long as this reason holds.
		current.backoffCount, current.restartAt, current.hasLostCapacity = 0, 0, true
		t.suspendChange(current, reason)
		return
	}
	if !t.fleet.ContainsNode(t.fleet.Usable, r.allowsAfterDrops) && t.fleet.ContainsNode(t.fleet.Members, r.allowsAfterDrops) {
		// It lacks a worker, which no disk space replaces.
		t.clearStarved(current)
		if waited > t.Settings.RepairDelay+3*t.State.Retention() {
			t.suspendChange(current, "waiting for a worker with disk space"+t.fleet.DescribeUnusableWorkers())
		}
		return
	}
	if waited > t.Settings.RepairDelay+3*t.State.Retention() {
		t.suspendWithBackoff(current, "no capacity: the free disk space is too fragmented for its chunks")
		return
	}
	t.updateStarved(current)
	if t.starved != current {
		return
	}
	// Younger changes that cannot finish by themselves give up what they hold.
	for _, other := range t.started.Values() {
		if other.noSpaceSince != 0 && other.isStarted && current.outranks(other) && !t.IsUnapplied(other.proposedIn) {
			t.suspendChange(other, fmt.Sprintf("waiting for disk space, which change %d gets first", current.change.ID()))
		}
	}
}

// suspendWithBackoff keeps the change suspended until its copies have been dropped and
// repairs have had their turn. An earlier start would adopt the copies again.
func (t *changeTracker) suspendWithBackoff(current *changeTask, reason string) {
	const maxDoublings = 3
	current.restartAt = t.Now + 3*t.State.Retention()<<min(current.backoffCount, maxDoublings)
	current.spaceAtSuspension, current.usableAtSuspension = t.getSpaceAfterChange(current.change), t.fleet.UsableCapacity
	current.backoffCount++
	t.suspendChange(current, reason)
}

// isInBackoff is false once the change has more space than at its suspension, also from a member that was not usable then.
func (t *changeTracker) isInBackoff(current *changeTask) bool {
	return t.Now < current.restartAt && t.getSpaceAfterChange(current.change) <= current.spaceAtSuspension && t.fleet.UsableCapacity <= current.usableAtSuspension
}

// endBackoffs follows the end of a pause of deletions, which may have caused the lack of space.
func (t *changeTracker) endBackoffs() {
	for _, current := range t.byChange {
		current.restartAt = 0
	}
}

func (t *changeTracker) suspendChange(current *changeTask, reason string) {
	if current.change.IsDecided() {
		return
	}
	t.proposeOnChange(current, placement.OpSuspendChange, "")
	t.setStarted(current, false)
	t.releaseClaim(current)
	t.postponeChange(current, reason, max(t.Settings.HeartbeatInterval, 2*t.Settings.Cycle))
}
