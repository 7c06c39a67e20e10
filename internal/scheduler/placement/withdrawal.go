package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// ListDecisionsToWithdraw returns the decided changes that have lost a floor. Nothing guarantees that they regain it.
func (s *State) ListDecisionsToWithdraw() []Change {
	return slices.DeleteFunc(s.decidedChanges.Values(), func(change Change) bool { return !s.hasLostFloor(change) })
}

// ListBlockingChanges returns the archived decisions that lack isReady, unless one is all that awaits its publication.
func (s *State) ListBlockingChanges(archivedSequence uint64, isReady func(Change) bool) []Change {
	if !s.canDecisionBlock() {
		return nil
	}
	return slices.DeleteFunc(s.decidedChanges.Values(), func(change Change) bool {
		return !change.IsDecisionArchived(archivedSequence) || isReady(change)
	})
}

// canWithdraw leaves the reason to the leader if the change can delay another: it may know of a silent holder.
func (s *State) canWithdraw(change Change) bool {
	return s.hasLostFloor(change) || s.canDecisionBlock() && change.IsDecisionInForce()
}

func (s *State) canDecisionBlock() bool {
	return len(s.reservations) > 1 || len(s.reservations) == 1 && s.decidedChanges.Len() > 1
}

func (s *State) hasLostFloor(change Change) bool {
	return change.IsDecisionInForce() && !s.restoring && !s.hasFloors(change)
}

// reopenChange follows the archiving of the withdrawal with this sequence. A recovery may have reopened the change already.
func (s *State) reopenChange(id, sequence uint64) {
	if change := s.PendingChange(id); !change.IsZero() && change.DecidedSequence() == sequence {
		s.applyEffect(catalog.NewReopenEffect(id))
	}
}
