package frozen

import pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"

// This file withholds the publication of a backup's pending changes if their cancellation may have been
// lost, until the operator has had the opportunity to repeat it. Their downloads continue.

// IsHeld reports whether the change is published only after `resume deletions`, or for a request that needs it.
func (c *Change) IsHeld() bool { return c.isHeld }

// holdPendingChanges holds each change unless replaced, the state before the restore, knows that it may be published.
func (s *State) holdPendingChanges(replaced *State) {
	hasCompleteHistory := replaced.clusterID == s.clusterID && !replaced.HasLostCommits()
	for change := range s.PendingChanges() {
		// releaseDependencies relies on a released change having no held dependency.
		change.isHeld = !hasCompleteHistory || replaced.mayLackCancellation(change.ID) || change.HasPendingDependency((*Change).IsHeld)
	}
}

// mayLackCancellation reports whether the change id is unknown, is held, or may have been aborted while it was held.
func (s *State) mayLackCancellation(id uint64) bool {
	if change := s.PendingChange(id); change != nil {
		return change.isHeld
	}
	status, err := s.GetChange(id)
	return err != nil || s.isChangeOfBackup(id) && status.GetState() != pb.ChangeState_CHANGE_STATE_VISIBLE
}

// isChangeOfBackup reports whether the change id precedes the last restore.
func (s *State) isChangeOfBackup(id uint64) bool { return id <= s.restoreStart.GetChange() }

// releaseRequestedChange releases the change id, which a request for dataset repeats or reverts, and its dependencies.
func (s *State) releaseRequestedChange(dataset string, id uint64) {
	if change := s.PendingChange(id); change != nil && change.isHeld && change.Dataset.Name == dataset && !s.restoring {
		s.releaseChange(change)
		s.releaseDependencies(change)
	}
}

// releaseChange lets a pending change be published.
func (s *State) releaseChange(change *Change) {
	if change.isHeld {
		change.isHeld = false
	}
}

// releaseDependencies releases what change waits for, directly or not. The operator repeats
// the cancellations first, and may wait for each repeated change before `resume deletions`.
func (s *State) releaseDependencies(change *Change) {
	for queue := []*Change{change}; len(queue) > 0; queue = queue[1:] {
		for _, dependency := range queue[0].dependencies {
			if dependency.IsPending() && dependency.isHeld {
				s.releaseChange(dependency)
				queue = append(queue, dependency)
			}
		}
	}
}
