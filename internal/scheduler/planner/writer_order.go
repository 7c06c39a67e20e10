package planner

import "github.com/fathom-archive/chunksched/internal/scheduler/placement"

// awaitsPredecessor reports whether the state would skip the decision of a writer's change, because no operation
// decides the preceding one first. publishChanges visits them in order, so one step can decide many.
func (t *changeTracker) awaitsPredecessor(change placement.Change) bool {
	stored := change.Predecessor()
	if stored.IsZero() || stored.IsDecisionInForce() {
		return false
	}
	predecessor := t.byChange[t.State.PendingChange(stored.ID())]
	return predecessor == nil || !predecessor.isReady() ||
		predecessor.proposedIn != t.StepCount && !t.IsUnapplied(predecessor.proposedIn)
}
