package frozen

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file lets a change become visible before unstarted changes that it wholly replaces,
// which end as superseded at that moment. The planner uses it for those that cannot fit.

// maxSupersededChanges bounds the search, which the planner repeats for each change of a chain.
const maxSupersededChanges = 64

// findSuperseded returns all pending changes that change waits for, directly or not, if its
// publication can supersede them and each matches. Otherwise it returns nil. The catalog is then
// as if all had been published in order, so an expectation of their versions holds.
func (s *State) findSuperseded(change *Change, matches func(*Change) bool) *abortedSet {
	if !s.HasVersion3() || change.reverts != 0 {
		return nil
	}
	changes := []*Change{change}
	for index := 0; index < len(changes); index++ {
		for _, earlier := range changes[index].dependencies {
			if !earlier.IsPending() || slices.Contains(changes, earlier) {
				continue
			}
			if len(changes) > maxSupersededChanges || earlier.Started || len(earlier.Adds) == 0 || !matches(earlier) || !change.requestedKeys.containsAll(earlier.alteredKeys) {
				return nil
			}
			changes = append(changes, earlier)
		}
	}
	superseded, keptCount := newAbortedSet(), 0
	for _, earlier := range sortChanges(changes[1:]) {
		superseded.dependents.Delete(earlier.ID)
		superseded.addChange(earlier)
		keptCount += len(earlier.Adds)
	}
	for _, version := range change.Removes {
		if superseded.isAborted[version.Change] {
			keptCount--
		}
	}
	// An inherited addition would lack its replicas, and a dependent before change its base.
	if _, next, _ := superseded.dependents.PopMin(); next != change || keptCount != len(superseded.isRemoved) || superseded.restoresProtectedVersion(change) {
		return nil
	}
	return superseded
}

// trySupersession ends the pending dependencies of a change that is about to be published. It
// returns false, having changed nothing, if the change has to wait for them.
func (s *State) trySupersession(change *Change) bool {
	if change.FindPendingDependency() == nil {
		return true
	}
	superseded := s.findSuperseded(change, func(*Change) bool { return true })
	if superseded == nil {
		return false
	}
	alteredKeys, _ := superseded.summarizeChanges()
	s.inheritChanges(change, superseded, alteredKeys)
	for _, earlier := range superseded.changes {
		for _, version := range earlier.Adds {
			s.endVersion(version, Expired)
		}
		s.endChange(earlier, &pb.Change{State: pb.ChangeState_CHANGE_STATE_SUPERSEDED, SupersededBy: change.ID})
	}
	return true
}
