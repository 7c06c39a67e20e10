package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file ends a change without effect. A change that depends on it fails too,
// unless it replaces all its additions: it then inherits its removals and dependencies.

// abortPlan holds the consequences of one abort.
type abortPlan struct {
	aborted map[*Change]bool
	// isInherited holds the aborted changes whose removals a later change takes over.
	isInherited map[*Change]bool
	successors  []successorUpdate
}

// successorUpdate is the new form of a change that outlives its aborted dependencies.
type successorUpdate struct {
	change       *Change
	removes      []*Version
	dependencies []*Change
}

func (s *State) abortChange(root *Change, ending pb.ChangeState, message string) {
	plan := s.planAbort(root)
	// The head is rolled back newest change first.
	for _, change := range slices.Backward(sortChanges(slices.Collect(maps.Keys(plan.aborted)))) {
		if !plan.isInherited[change] {
			s.rollBackHead(change)
		}
		for _, version := range change.Adds {
			s.addTombstone(tombstone{s.getChunkKey(version, nil), change.ID, version.ID})
			s.endVersion(version, Expired)
		}
		s.abortDeletion(change.ID)
		outcome := &pb.Change{State: ending, Error: message}
		if change != root {
			outcome.State = pb.ChangeState_CHANGE_STATE_FAILED
			outcome.Error = fmt.Sprintf("it depends on change %d, which did not become visible: %s", root.ID, message)
		}
		s.endChange(change, outcome)
	}
	for _, update := range plan.successors {
		change := update.change
		if change.revertTargets != nil {
			change.updateRevertTargets(update.removes)
		}
		change.Removes, change.dependencies = update.removes, update.dependencies
		s.recordRemovals(change)
		s.linkChange(change)
		s.touchChange(change)
	}
}

// updateRevertTargets precedes the replacement of Removes by removes. The targets become the
// additions of the superseded changes, and the removals whose keys those changes did not alter.
func (c *Change) updateRevertTargets(removes []*Version) {
	// A superseded change's additions are only in revertTargets, and its removals only in Removes.
	supersededAdds := map[uint64]*pb.VersionRecord{}
	for _, target := range c.revertTargets {
		supersededAdds[target.GetId()] = target
	}
	var altered []*Version
	for _, version := range c.Removes {
		if supersededAdds[version.ID] == nil {
			altered = append(altered, version)
		}
		delete(supersededAdds, version.ID)
	}
	superseded := &pb.ChangeContents{Added: slices.Collect(maps.Values(supersededAdds)), Removed: describeObjects(altered)}
	alteredKeys := mergeRanges(listRanges(superseded), func(previous, next keyRange) bool { return next.start <= previous.end })
	var unaltered []*Version
	for _, version := range removes {
		keys := keyRange{version.Start, version.End}
		switch {
		case !keys.overlapsAny(alteredKeys):
			unaltered = append(unaltered, version)
		case !keys.isInsideAny(alteredKeys):
			c.isIrreversible = true
		}
	}
	c.revertTargets = slices.Concat(superseded.GetAdded(), describeObjects(unaltered))
	slices.SortFunc(c.revertTargets, func(a, b *pb.VersionRecord) int { return cmp.Compare(a.GetStart(), b.GetStart()) })
}

// isInsideAny requires ranges to be disjoint and in key order.
func (k keyRange) isInsideAny(ranges []keyRange) bool {
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].end >= k.end })
	return index < len(ranges) && ranges[index].start <= k.start
}

func (s *State) rollBackHead(change *Change) {
	for _, version := range change.Adds {
		s.leaveHead(version)
	}
	for _, version := range change.Removes {
		s.enterHead(version)
	}
}

// planAbort decides in submission order, so the fate of each dependency is known first.
func (s *State) planAbort(root *Change) *abortPlan {
	plan := &abortPlan{aborted: map[*Change]bool{root: true}, isInherited: map[*Change]bool{}}
	for _, change := range listTransitiveDependents(root) {
		isAffected := slices.ContainsFunc(change.dependencies, func(other *Change) bool { return plan.aborted[other] })
		if !isAffected {
			continue
		}
		if isSaved := s.HasVersion2() && plan.tryInheritance(change); !isSaved {
			plan.aborted[change] = true
		}
	}
	return plan
}

// listTransitiveDependents returns the pending changes that wait for root, in submission order.
func listTransitiveDependents(root *Change) []*Change {
	changes, isVisited := []*Change{root}, map[*Change]bool{}
	for index := 0; index < len(changes); index++ {
		for _, dependent := range changes[index].Dependents {
			if dependent.IsPending() && !isVisited[dependent] {
				changes, isVisited[dependent] = append(changes, dependent), true
			}
		}
	}
	return sortChanges(changes[1:])
}

// tryInheritance records change as a successor if it removes every addition of each
// aborted change that it depends on, directly or through another aborted one.
func (p *abortPlan) tryInheritance(change *Change) bool {
	removes := slices.Clone(change.Removes)
	var inherited, remaining []*Change
	// Newest first, because the removals of one can hold the additions of an older one.
	for queue := sortChanges(slices.Clone(change.dependencies)); len(queue) > 0; {
		earlier := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		if !p.aborted[earlier] {
			remaining = append(remaining, earlier)
			continue
		}
		formerCount := len(removes)
		removes = slices.DeleteFunc(removes, func(version *Version) bool { return version.Change == earlier })
		replacesAdditions := len(earlier.Adds) > 0 && formerCount-len(removes) == len(earlier.Adds)
		// A deletion that only the aborted change asked for must not take effect.
		emptiesNoKey := coversRanges(earlier.Adds, earlier.Removes) || coversRanges(change.Adds, earlier.Removes)
		if !replacesAdditions || !emptiesNoKey {
			return false
		}
		removes, inherited = append(removes, earlier.Removes...), append(inherited, earlier)
		queue = sortChanges(append(queue, earlier.dependencies...))
	}
	for _, earlier := range inherited {
		p.isInherited[earlier] = true
	}
	slices.SortFunc(removes, compareStarts)
	remaining = slices.DeleteFunc(sortChanges(remaining), func(other *Change) bool { return !other.IsPending() })
	p.successors = append(p.successors, successorUpdate{change, removes, remaining})
	return true
}
