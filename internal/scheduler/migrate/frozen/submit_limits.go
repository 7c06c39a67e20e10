package frozen

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file bounds the time and the memory that change requests take. Their size bounds
// neither, because a range of a few bytes can cover a whole dataset.

const (
	// maxBatchWork is the number of chunks, pending changes and deleted ranges after whose visit a batch ends.
	maxBatchWork = 1 << 14
	// maxSharedDependencies and maxSharingDependents are the limits of checkDependencyLimit.
	maxSharedDependencies = 16
	maxSharingDependents  = 16
)

// estimateWork counts what resolving request visits, up to about maxBatchWork. It is the same on every replica.
func (s *State) estimateWork(request *pb.ChangeRequest) (work int) {
	dataset := s.Dataset(request.GetDataset())
	if dataset == nil {
		return 0
	}
	if request.GetRevertChange() != 0 {
		// It can visit the whole history.
		return maxBatchWork
	}
	countRange := func(start, end int64) {
		if start >= end || work >= maxBatchWork {
			return
		}
		for range dataset.iterateHead(start, end) {
			if work++; work >= maxBatchWork {
				return
			}
		}
		work += dataset.writers.countSegments(keyRange{start, end}, maxBatchWork)
	}
	for _, keys := range request.GetReplace() {
		countRange(keys.GetStart(), keys.GetEnd())
	}
	for _, chunk := range request.GetAdd() {
		countRange(chunk.GetStart(), chunk.GetEnd())
		if work < maxBatchWork {
			_, visitCount := dataset.deletedRanges.scanEntries(keyRange{chunk.GetStart(), chunk.GetEnd()}, 0, maxBatchWork)
			work += visitCount
		}
	}
	return work
}

// checkDependencyLimit keeps the number of dependencies linear in that of the pending changes and
// their ranges. A change becomes the last writer of the keys that it alters, so only a dependency
// through its other keys can be repeated by every later change.
func (c *Change) checkDependencyLimit() error {
	if len(c.dependencies) <= maxSharedDependencies {
		return nil
	}
	sharedCount := 0
	for _, writer := range c.Dataset.writers.findWriters(slices.Collect(c.requestedKeys.iterateIntersection(c.alteredKeys.getComplement()))) {
		if writer.hasPendingDependents(maxSharingDependents) {
			sharedCount++
		}
		if sharedCount > maxSharedDependencies {
			return Errorf(Conflict, "the request repeats the effect of more than %d pending changes, such as change %d, for each of which %d others wait already. "+
				"Nothing was changed; wait for them or cancel them", maxSharedDependencies, writer.ID, maxSharingDependents)
		}
	}
	return nil
}

func (c *Change) hasPendingDependents(minCount int) bool {
	for _, dependent := range c.Dependents {
		if dependent.IsPending() {
			minCount--
		}
		if minCount == 0 {
			return true
		}
	}
	return false
}
