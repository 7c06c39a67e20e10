package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// During a migration, an imported chunk gets its floor only by adoption, because a
// worker that has not yet started may have its file.

const migrationReason = "waiting for workers to adopt its files; `chunksched migration finish` downloads those that no worker has"

// isAdoptionOnly reports whether the task's version belongs to an import that a migration holds.
func (t *changeTracker) isAdoptionOnly(task *task) bool {
	return task.change != nil && t.State.IsAdoptionOnly(task.change.change)
}

// awaitsAdoption reports whether a migration withholds the downloads for deficit. A version
// with the deficit drain has its floor, so its draining holder is replaced as a visible version's is.
func (t *changeTracker) awaitsAdoption(task *task, deficit pb.Reason) bool {
	return deficit != priority.Drain && t.isAdoptionOnly(task)
}

// hasRetiredCopy reports whether a connected worker has a copy that the change can adopt.
func hasRetiredCopy(change placement.Change) bool {
	return slices.ContainsFunc(change.Adds(), func(version placement.Version) bool { return version.CountEligible(placement.Retired) > 0 })
}

// reviewStartedChanges follows the start or end of a migration, on which their demands and reservations depend.
func (t *changeTracker) reviewStartedChanges() {
	for _, current := range t.started.Values() {
		t.tasks.sweep.addVersions(current.change.Adds()...)
	}
}
