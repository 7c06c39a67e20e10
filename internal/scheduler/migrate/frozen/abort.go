package frozen

import (
	"fmt"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file ends a change without effect. The changes that depend on it fail too, in
// submission order, up to a successor whose request determines every key that the aborted
// changes alter. The catalog after the successor is the same without them, so later changes
// are unaffected.

// abortedSet holds the changes that one abort ends.
type abortedSet struct {
	// changes is in submission order.
	changes   []*Change
	isAborted map[*Change]bool
	// restored holds the versions of other changes that they remove, and isRemoved their own.
	restored       []*Version
	lastRestoredID uint64
	isRemoved      map[*Version]bool
	// dependents holds the other pending changes that depend directly on one of them.
	dependents btree.Map[uint64, *Change]
}

func newAbortedSet() *abortedSet {
	return &abortedSet{isAborted: map[*Change]bool{}, isRemoved: map[*Version]bool{}}
}

func (a *abortedSet) restoresProtectedVersion(successor *Change) bool {
	return successor.firstProtectedID != 0 && a.lastRestoredID >= successor.firstProtectedID
}

func (a *abortedSet) addChange(change *Change) {
	a.changes, a.isAborted[change] = append(a.changes, change), true
	for _, version := range change.Removes {
		if a.isAborted[version.Change] {
			a.isRemoved[version] = true
		} else {
			a.restored, a.lastRestoredID = append(a.restored, version), max(a.lastRestoredID, version.ID)
		}
	}
	for _, dependent := range change.Dependents {
		if dependent.IsPending() {
			a.dependents.Set(dependent.ID, dependent)
		}
	}
}

// findSuccessor adds each dependent before the successor, which is nil if there is none.
// invalidVersion, if not nil, is an addition that must not be inherited.
func (a *abortedSet) findSuccessor(invalidVersion *Version) *Change {
	for a.dependents.Len() > 0 {
		_, change, _ := a.dependents.PopMin()
		keepsInvalidVersion := invalidVersion != nil && !a.isRemoved[invalidVersion] &&
			!slices.Contains(FindOverlapping(change.Removes, invalidVersion.Start, invalidVersion.End), invalidVersion)
		altersOtherKeys := func(aborted *Change) bool { return !change.requestedKeys.containsAll(aborted.alteredKeys) }
		if !change.isConditional && !keepsInvalidVersion && !a.restoresProtectedVersion(change) && !slices.ContainsFunc(a.changes, altersOtherKeys) {
			return change
		}
		a.addChange(change)
	}
	return nil
}

// summarizeChanges returns the keys that the changes alter, and their other pending dependencies that alter those keys.
func (a *abortedSet) summarizeChanges() (keySet, []*Change) {
	var ranges []keyRange
	var dependencies []*Change
	for _, change := range a.changes {
		ranges, dependencies = append(ranges, change.alteredKeys...), append(dependencies, change.dependencies...)
	}
	alteredKeys := joinRanges(ranges)
	return alteredKeys, slices.DeleteFunc(sortChanges(dependencies), func(other *Change) bool {
		return !other.IsPending() || a.isAborted[other] || !other.alteredKeys.overlapsSet(alteredKeys)
	})
}

func (s *State) abortChange(root *Change, ending pb.ChangeState, message string) {
	s.abortWithDependents(root, &pb.Change{State: ending, Error: message}, nil)
}

// failVersion fails the change of a pending version that must never become visible.
func (s *State) failVersion(version *Version, message string) {
	s.abortWithDependents(version.Change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_FAILED, Error: message}, version)
}

func (s *State) abortWithDependents(root *Change, outcome *pb.Change, invalidVersion *Version) {
	if !s.HasVersion3() {
		s.abortBeforeVersion3(root, outcome)
		return
	}
	aborted := newAbortedSet()
	aborted.addChange(root)
	successor := aborted.findSuccessor(invalidVersion)
	alteredKeys, dependencies := aborted.summarizeChanges()
	if successor != nil {
		s.inheritChanges(successor, aborted, alteredKeys)
		successor.addDependencies(dependencies)
		successor.inheritAlteredKeys(alteredKeys, dependencies)
	}
	for _, change := range slices.Backward(aborted.changes) {
		if successor == nil {
			s.rollBackHead(change)
		}
		s.endAbortedChange(change, root, outcome)
	}
	writers := dependencies
	if successor != nil {
		s.addTombstones(aborted.restored, successor)
		writers = []*Change{successor}
	}
	for _, writer := range writers {
		for keys := range alteredKeys.iterateIntersection(writer.alteredKeys) {
			root.Dataset.writers.addWriter(keys, writer)
		}
	}
	s.resetDetectedFormat(root.Dataset)
}

// endAbortedChange expires the additions that no successor has inherited. outcome is that of root.
func (s *State) endAbortedChange(change, root *Change, outcome *pb.Change) {
	for _, version := range change.Adds {
		if version.Change == change {
			s.addVersionTombstones(version, nil, change)
			s.endVersion(version, Expired)
		}
	}
	s.abortDeletion(change.ID)
	if change != root {
		outcome = &pb.Change{
			State: pb.ChangeState_CHANGE_STATE_FAILED,
			Error: fmt.Sprintf("it depends on change %d, which did not become visible: %s", root.ID, outcome.GetError()),
		}
	}
	s.endChange(change, outcome)
}

func (s *State) rollBackHead(change *Change) {
	for _, version := range change.Adds {
		s.leaveHead(version)
	}
	for _, version := range change.Removes {
		s.enterHead(version)
	}
}

// inheritChanges gives successor the combined effect of the aborted changes and itself. A large
// successor can inherit from many small changes in turn, so it is copied but not examined.
func (s *State) inheritChanges(successor *Change, aborted *abortedSet, alteredKeys keySet) {
	successor.Removes = aborted.replaceRemovals(successor.Removes, alteredKeys)
	s.inheritAdditions(successor, aborted)
	successor.hasStaleRanges = true
	for dependent := range iterateValues(aborted.dependents.Scan) {
		dependent.addDependencies([]*Change{successor})
	}
}

// inheritAlteredKeys recomputes alteredKeys inside abortedKeys. It includes the keys that an
// inherited dependency alters, because the later changes of those wait for it through c.
func (c *Change) inheritAlteredKeys(abortedKeys keySet, dependencies []*Change) {
	c.Dataset.writers.removeWriter(abortedKeys, c)
	ranges := slices.Collect(c.alteredKeys.iterateIntersection(abortedKeys.getComplement()))
	for _, keys := range abortedKeys {
		ranges = append(ranges, newKeySet(nil, FindOverlapping(c.Adds, keys.start, keys.end), FindOverlapping(c.Removes, keys.start, keys.end))...)
	}
	for _, dependency := range dependencies {
		ranges = slices.AppendSeq(ranges, abortedKeys.iterateIntersection(dependency.alteredKeys))
	}
	c.alteredKeys = joinRanges(ranges)
}

// replaceRemovals returns a copy of removes that has the restored versions inside alteredKeys.
// It adds the versions that were there to isRemoved.
func (a *abortedSet) replaceRemovals(removes []*Version, alteredKeys keySet) []*Version {
	remaining := make([]*Version, 0, len(removes))
	for _, keys := range alteredKeys {
		first, last := countBelow(removes, keys.start), countBelow(removes, keys.end)
		for _, version := range removes[first:last] {
			a.isRemoved[version] = true
		}
		remaining, removes = append(remaining, removes[:first]...), removes[last:]
	}
	return insertVersions(append(remaining, removes...), a.restored)
}

// inheritAdditions moves to successor the additions that its request repeats, with their downloads.
func (s *State) inheritAdditions(successor *Change, aborted *abortedSet) {
	var inherited []*Version
	for _, change := range aborted.changes {
		inherited = append(inherited, change.Adds...)
	}
	inherited = slices.DeleteFunc(inherited, func(version *Version) bool { return aborted.isRemoved[version] })
	for _, version := range inherited {
		s.touchVersion(version)
		version.Change = successor
		successor.AddedBytes += version.Size
		if !successor.Started {
			s.releaseReplicas(version)
		}
	}
	successor.Adds = insertVersions(successor.Adds, inherited)
}

// countBelow counts the versions, which are in key order, that start below key.
func countBelow(versions []*Version, key int64) int {
	return sort.Search(len(versions), func(i int) bool { return versions[i].Start >= key })
}

// insertVersions merges added into a copy of sorted, which is in key order.
func insertVersions(sorted, added []*Version) []*Version {
	if len(added) == 0 {
		return sorted
	}
	slices.SortFunc(added, compareStarts)
	merged := make([]*Version, 0, len(sorted)+len(added))
	for _, version := range added {
		count := countBelow(sorted, version.Start)
		merged, sorted = append(append(merged, sorted[:count]...), version), sorted[count:]
	}
	return append(merged, sorted...)
}
