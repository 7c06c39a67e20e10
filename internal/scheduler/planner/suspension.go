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

func (a *admission) setStarved(current *changeTask) {
	if a.starved == nil || current.outranks(a.starved) {
		a.starved = current
	}
}

func (a *admission) clearStarved(current *changeTask) {
	if a.starved == current {
		a.starved = nil
	}
}

// releaseClaim is for a change that cannot use disk space now.
func (a *admission) releaseClaim(current *changeTask) {
	current.noSpaceSince = 0
	a.clearStarved(current)
}

// resolveStarvation handles a started change for which no worker has space,
// because the reserved space is fragmented or has left the fleet.
func (p *Planner) resolveStarvation(current *changeTask, r *request) {
	a := &p.admission
	waited := current.recordNoSpace(p.now)
	if waited < p.settings.RepairDelay || current.proposedIn == p.stepCount {
		return
	}
	if reason := p.explainNoCapacity(current.change); reason != "" {
		// Admission keeps it suspended for as long as this reason holds.
		current.backoffCount, current.restartAt, current.hasLostCapacity = 0, 0, true
		p.suspendChange(current, reason)
		return
	}
	if !p.containsNode(p.fleet.usable, r.allowsAfterDrops) && p.containsNode(p.fleet.members, r.allowsAfterDrops) {
		// It lacks a worker, which no disk space replaces.
		a.clearStarved(current)
		if waited > p.settings.RepairDelay+3*p.state.Retention() {
			p.suspendChange(current, "waiting for a worker with disk space"+p.describeUnusableWorkers())
		}
		return
	}
	if waited > p.settings.RepairDelay+3*p.state.Retention() {
		p.suspendWithBackoff(current, "no capacity: the free disk space is too fragmented for its chunks")
		return
	}
	p.updateStarved(current)
	if a.starved != current {
		return
	}
	// Younger changes that cannot finish by themselves give up what they hold.
	for _, other := range a.started.Values() {
		if other.noSpaceSince != 0 && other.isStarted && current.outranks(other) && other.proposedIn != p.stepCount {
			p.suspendChange(other, fmt.Sprintf("waiting for disk space, which change %d gets first", current.change.ID()))
		}
	}
}

// suspendWithBackoff keeps the change suspended until its copies have been dropped and
// repairs have had their turn. An earlier start would adopt the copies again.
func (p *Planner) suspendWithBackoff(current *changeTask, reason string) {
	const maxDoublings = 3
	current.restartAt = p.now + 3*p.state.Retention()<<min(current.backoffCount, maxDoublings)
	current.spaceAtSuspension = p.getSpaceAfterChange(current.change)
	current.backoffCount++
	p.suspendChange(current, reason)
}

// endBackoffs follows the end of a pause of deletions, which may have caused the lack of space.
func (a *admission) endBackoffs() {
	for _, current := range a.changes {
		current.restartAt = 0
	}
}

func (p *Planner) suspendChange(current *changeTask, reason string) {
	if current.change.IsDecided() {
		return
	}
	p.proposeOnChange(current, placement.OpSuspendChange, "")
	p.setStarted(current, false)
	p.admission.releaseClaim(current)
	p.postponeChange(current, reason, max(p.settings.HeartbeatInterval, 2*p.settings.Cycle))
}
