package planner

import (
	"fmt"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A writer's changes become visible in order. So while one cannot start, the later ones hold no disk space, which
// could be all that it lacks.

// findTask returns nil for a zero change.
func (t *changeTracker) findTask(stored catalog.Change) *changeTask {
	if stored.IsZero() {
		return nil
	}
	return t.byChange[t.State.PendingChange(stored.ID())]
}

// awaitsPredecessor reports whether the state would skip the decision of a writer's change, because no operation
// decides the preceding one first. publishChanges visits them in order, so one step can decide many.
func (t *changeTracker) awaitsPredecessor(change placement.Change) bool {
	predecessor := t.findTask(change.Predecessor())
	return predecessor != nil && !predecessor.change.IsDecisionInForce() &&
		(!predecessor.isReady() || predecessor.proposedIn != t.StepCount && !t.IsUnapplied(predecessor.proposedIn))
}

func describeWaitForPredecessor(change placement.Change) string {
	return fmt.Sprintf("waiting for change %d, which its writer submitted before it", change.Predecessor().ID())
}

// hasPostponedPredecessor also holds while one that was suspended for lack of space tries again, alone.
func (t *changeTracker) hasPostponedPredecessor(change placement.Change) bool {
	predecessor := t.findTask(change.Predecessor())
	if predecessor != nil && predecessor.isStarted {
		return predecessor.backoffCount > 0 && !predecessor.isReady()
	}
	return predecessor != nil && predecessor.waitingReason != ""
}

// suspendSuccessors follows the postponement of a change. Only the first postponed one of a writer visits the others.
func (t *changeTracker) suspendSuccessors(change placement.Change) {
	if t.hasPostponedPredecessor(change) {
		return
	}
	for next := t.findTask(change.Successor()); next != nil; next = t.findTask(next.change.Successor()) {
		if t.Step.IsFull() {
			return
		}
		if t.VisitsLeft--; next.isStarted {
			t.suspendChange(next, describeWaitForPredecessor(next.change))
		} else if next.waitingReason == "" {
			t.getWaiting(next).removeChange(next.change)
			t.postponeChange(next, describeWaitForPredecessor(next.change), t.Settings.HeartbeatInterval)
		}
	}
}

// wakeSuccessor follows the start of a change, so that a writer's backlog starts in one step.
func (t *changeTracker) wakeSuccessor(change placement.Change) {
	if next := t.findTask(change.Successor()); next != nil && !next.isStarted {
		t.getWaiting(next).addChange(next)
	}
}
