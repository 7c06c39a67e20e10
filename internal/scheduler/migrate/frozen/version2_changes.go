package frozen

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file orders, supersedes and aborts changes below command version 3. Stored logs
// replay through it, so its results must not change.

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

// abortBeforeVersion3 fails each dependent too, unless it replaces all additions of the
// aborted changes: it then inherits their removals and dependencies.
func (s *State) abortBeforeVersion3(root *Change, outcome *pb.Change) {
	plan := s.planAbort(root)
	// The head is rolled back newest change first.
	for _, change := range slices.Backward(sortChanges(slices.Collect(maps.Keys(plan.aborted)))) {
		if !plan.isInherited[change] {
			s.rollBackHead(change)
		}
		s.endAbortedChange(change, root, outcome)
	}
	for _, update := range plan.successors {
		change := update.change
		if change.revertTargets != nil {
			change.updateRevertTargets(update.removes)
		}
		change.Removes, change.dependencies = update.removes, update.dependencies
		s.recordRemovals(change)
		s.linkChange(change)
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
		if !replacesAdditions || (!coversRanges(earlier.Adds, earlier.Removes) && !coversRanges(change.Adds, earlier.Removes)) {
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

// supersedeDependencies ends each unstarted change whose additions are all removed
// by successor, which inherits its removals and dependencies.
func (s *State) supersedeDependencies(successor *Change) {
	removedCounts := map[*Change]int{}
	for _, version := range successor.Removes {
		removedCounts[version.Change]++
	}
	var dependencies []*Change
	var inherited []*Version
	for _, earlier := range successor.dependencies {
		// A change that others wait for keeps its position in the order.
		if earlier.Started || len(earlier.Adds) == 0 || removedCounts[earlier] < len(earlier.Adds) ||
			slices.ContainsFunc(earlier.Dependents, (*Change).IsPending) {
			dependencies = append(dependencies, earlier)
			continue
		}
		if s.HasVersion2() && successor.revertTargets == nil {
			successor.revertTargets = describeObjects(successor.Removes)
		}
		dependencies = append(dependencies, earlier.dependencies...)
		inherited = append(inherited, earlier.Removes...)
		for _, version := range earlier.Adds {
			s.endVersion(version, Expired)
		}
		s.endChange(earlier, &pb.Change{State: pb.ChangeState_CHANGE_STATE_SUPERSEDED, SupersededBy: successor.ID})
	}
	successor.dependencies = slices.DeleteFunc(sortChanges(dependencies), func(change *Change) bool { return !change.IsPending() })
	successor.Removes = append(slices.DeleteFunc(successor.Removes, func(version *Version) bool { return !version.IsLive() }), inherited...)
	slices.SortFunc(successor.Removes, compareStarts)
}

// findDependencies returns the pending changes that add a matched version, or
// that vacate keys which the change fills or replaces. Every other earlier change
// that overlaps it is a dependency of one of those.
func findDependencies(change *Change, matched []*Version, replace []*pb.KeyRange) []*Change {
	var dependencies []*Change
	for _, version := range matched {
		if version.Phase == Pending {
			dependencies = append(dependencies, version.Change)
		}
	}
	for other := range iterateValues(change.Dataset.vacating.Scan) {
		isVacated := func(keys *pb.KeyRange) bool {
			return len(FindOverlapping(other.Removes, keys.GetStart(), keys.GetEnd())) > 0
		}
		if overlapsAny(other.Removes, change.Adds) || slices.ContainsFunc(replace, isVacated) {
			dependencies = append(dependencies, other)
		}
	}
	return sortChanges(dependencies)
}

func overlapsAny(a, b []*Version) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return slices.ContainsFunc(a, func(version *Version) bool { return len(FindOverlapping(b, version.Start, version.End)) > 0 })
}

// listOverlappingChanges returns the first changes after id that overlap conflicts, which are in key order.
func (s *State) listOverlappingChanges(dataset *Dataset, id uint64, conflicts []keyRange) []uint64 {
	isConflicting := func(keys keyRange) bool { return keys.overlapsAny(conflicts) }
	var ids []uint64
	s.history.recent.Ascend(id+1, func(laterID uint64, entry changeDetails) bool {
		if !isConflicting(entry.bounds) {
			return true
		}
		details := entry.decode()
		if details.GetStatus().GetDataset() == dataset.Name && slices.ContainsFunc(listRanges(decodeContents(details)), isConflicting) {
			ids = append(ids, laterID)
		}
		return len(ids) <= maxListedVersions
	})
	isVersionConflicting := func(version *Version) bool { return isConflicting(keyRange{version.Start, version.End}) }
	for later := range s.PendingChanges() {
		if later.Dataset == dataset && slices.ContainsFunc(slices.Concat(later.Adds, later.Removes), isVersionConflicting) {
			ids = append(ids, later.ID)
		}
	}
	return ids
}
