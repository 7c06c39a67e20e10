package state

// This file withholds the publication of a backup's pending changes if their cancellation may have been
// lost, until the operator has had the opportunity to repeat it. Their downloads continue.

// IsHeld reports whether the change is published only after `resume deletions`, or before a new change that depends on it.
func (c *Change) IsHeld() bool { return c.isHeld }

// holdPendingChanges holds each change unless replaced, the state before the restore, knows that it may be published.
func (s *State) holdPendingChanges(replaced *State) {
	hasCompleteHistory := replaced.clusterID == s.clusterID && !replaced.HasLostCommits()
	for change := range s.PendingChanges() {
		_, err := replaced.GetChange(change.ID)
		former := replaced.PendingChange(change.ID)
		change.isHeld = !hasCompleteHistory || err != nil || former != nil && former.isHeld
	}
}

// releaseChange lets a pending change be published.
func (s *State) releaseChange(change *Change) {
	if change.isHeld {
		change.isHeld = false
		s.touchChange(change)
	}
}

// releaseDependencies releases what a new change waits for, directly or not. The operator repeats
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
