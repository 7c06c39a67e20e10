package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// During a migration, an imported chunk gets its floor only by adoption, because a
// worker that has not yet started may have its file.

const migrationReason = "waiting for workers to adopt its files; `chunksched migration finish` downloads those that no worker has"

// isAdoptionOnly reports whether the task's version belongs to an import that a migration holds.
func (t *changeTracker) isAdoptionOnly(task *task) bool {
	return task.change != nil && t.State.IsAdoptionOnly(task.change.change)
}

// awaitsAdoption reports whether a migration withholds the version's downloads. It does not
// if the version has a draining holder, which only a floor on other workers releases.
func (t *changeTracker) awaitsAdoption(task *task) bool {
	return t.isAdoptionOnly(task) && !task.version.HasReplica(func(replica placement.Replica) bool {
		isComplete := replica.State() == placement.Confirmed || replica.State() == placement.Retired
		return isComplete && replica.Worker().IsDraining() && replica.Worker().IsEligible()
	})
}

// collectDrainedCopies lets drains end during a migration, which pauses all other deletions.
func (c *Collector) collectDrainedCopies(step *Step) {
	if step.Now < c.nextDrainScanAt || c.state.IsFormerHistoryRetained(step.ExpiredNumber) {
		return
	}
	c.nextDrainScanAt = step.Now + c.state.Settings().SilenceTimeout()
	for worker := range c.state.Workers() {
		if !worker.IsDraining() {
			continue
		}
		for version := range worker.Versions() {
			replica := version.FindReplica(worker)
			isDue := replica.State() == placement.Retired && replica.Since() <= min(step.ExpiredNumber, c.state.Watermark())
			if isDue && !step.IsFull() && !c.isInUse(version, step) {
				c.collectCopy(step, version, replica)
			}
		}
	}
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
