package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// ListDecisionsToWithdraw returns the decided changes that have lost a floor. Nothing guarantees that they regain it.
func (s *State) ListDecisionsToWithdraw() []Change {
	return slices.DeleteFunc(s.decidedChanges.Values(), func(change Change) bool { return !s.hasLostFloor(change) })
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
