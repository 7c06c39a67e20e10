package frozen

import (
	"cmp"
	"slices"
	"sort"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file finds, from command version 3 on, the later changes that a revert would undo.

// laterChange is a pending or visible change that overlaps the one to revert.
type laterChange struct {
	id, reverts uint64
	keys        keySet
}

// markLaterChanges sets laterIDs and hasLaterEffect of the groups of change id. A later change
// and its revert cancel out, so that changes can be reverted newest first. They do not after
// the first revert of id, because the request may be a rerun of that one.
func (s *State) markLaterChanges(dataset *Dataset, id uint64, groups []revertGroup) {
	var ranges []keyRange
	for _, group := range groups {
		ranges = append(ranges, group.keys)
	}
	revertedKeys := joinRanges(ranges)
	changes, firstRevertID := s.listLaterChanges(dataset, id, revertedKeys)
	changes = append(changes, s.listLaterDeletions(dataset, id, revertedKeys, firstRevertID)...)
	type changePart struct {
		changeID   uint64
		groupIndex int
	}
	isReverted := map[changePart]bool{}
	for _, later := range changes {
		for keys := range later.keys.iterateIntersection(revertedKeys) {
			index := sort.Search(len(groups), func(i int) bool { return groups[i].keys.end > keys.start })
			for ; index < len(groups) && groups[index].keys.start < keys.end; index++ {
				group := &groups[index]
				group.laterIDs = append(group.laterIDs, later.id)
				switch {
				case firstRevertID != 0 && later.id > firstRevertID:
					group.hasLaterEffect = true
				case isReverted[changePart{later.id, index}]:
				case later.reverts > id:
					isReverted[changePart{later.reverts, index}] = true
				default:
					group.hasLaterEffect = true
				}
			}
		}
	}
}

// listLaterChanges returns, newest first, the changes after id that may overlap keys and are
// not reverts of id. firstRevertID is the oldest such revert, even if it has failed, or zero.
func (s *State) listLaterChanges(dataset *Dataset, id uint64, keys keySet) (changes []laterChange, firstRevertID uint64) {
	for _, laterID := range s.history.recentRanges.findChanges(keyRange{keys[0].start, keys[len(keys)-1].end}, id) {
		if ending, _ := s.history.outcomes.Get(laterID); ending.dataset == dataset {
			entry, _ := s.history.recent.Get(laterID)
			if details := entry.decode(); !s.isEarlierRepair(dataset, details.GetStatus(), id) {
				changes = append(changes, laterChange{laterID, details.GetStatus().GetReverts(), getPublishedKeys(details)})
			}
		}
	}
	isVisited := map[*Change]bool{}
	for queue := dataset.writers.findWriters(keys); len(queue) > 0; queue = queue[1:] {
		if change := queue[0]; !isVisited[change] && change.IsPending() && change.alteredKeys.overlapsSet(keys) {
			isVisited[change], queue = true, append(queue, change.dependencies...)
			changes = append(changes, laterChange{change.ID, change.reverts, change.alteredKeys})
		}
	}
	slices.SortFunc(changes, func(a, b laterChange) int { return cmp.Compare(b.id, a.id) })
	for _, later := range changes {
		if later.reverts == id {
			firstRevertID = later.id
		}
	}
	return slices.DeleteFunc(changes, func(later laterChange) bool { return later.reverts == id }), firstRevertID
}

// listLaterDeletions returns the changes after id that left part of keys empty, even if they found no
// chunk there. It omits one that has been reverted, unless it follows firstRevertID.
func (s *State) listLaterDeletions(dataset *Dataset, id uint64, keys keySet, firstRevertID uint64) (changes []laterChange) {
	// maxSearchCount bounds the time, because each search for a revert can visit the whole history.
	const maxSearchCount = 8
	for index, laterID := range dataset.deletedRanges.findChanges(keyRange{keys[0].start, keys[len(keys)-1].end}, id) {
		status, _ := s.GetChange(laterID) // An outcome is never removed.
		if status.GetReverts() != 0 || !s.isInEffect(dataset, laterID) {
			continue
		}
		if altered := newKeySet(status.GetRanges()); len(altered) > 0 && (firstRevertID == 0 || laterID < firstRevertID) && index < maxSearchCount {
			if successors, revertID := s.listLaterChanges(dataset, laterID, altered); s.isInEffect(dataset, revertID) && !s.isRevertedBy(dataset, revertID, successors) {
				continue
			}
		}
		entry, _ := s.history.deletions.Get(laterID)
		changes = append(changes, laterChange{id: laterID, keys: entry.ranges})
	}
	return changes
}

// isRevertedBy reports whether one of changes, which are newest first, reverts id and is not itself reverted.
func (s *State) isRevertedBy(dataset *Dataset, id uint64, changes []laterChange) bool {
	isReverted := map[uint64]bool{}
	for _, later := range changes {
		if !isReverted[later.id] && s.isInEffect(dataset, later.id) {
			isReverted[later.reverts] = true
		}
	}
	return isReverted[id]
}

// getPublishedKeys returns the keys that an ended change has altered, or a superset if its contents were not kept.
func getPublishedKeys(details *pb.ChangeDetails) keySet {
	switch {
	case details.GetStatus().GetState() != pb.ChangeState_CHANGE_STATE_VISIBLE:
		return nil
	case len(details.GetContents()) == 0:
		return newKeySet(details.GetStatus().GetRanges())
	}
	return joinRanges(listRanges(decodeContents(details)))
}
