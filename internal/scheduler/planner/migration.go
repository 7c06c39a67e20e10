package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// During a migration, an imported chunk gets replicas only by adoption, because a
// worker that has not yet started may have its file.

const migrationReason = "waiting for workers to adopt its files; `chunksched migration finish` downloads those that no worker has"

// isAdoptionOnly reports whether the task's version belongs to an import that a migration holds.
func (p *Planner) isAdoptionOnly(task *task) bool {
	return task.change != nil && p.state.IsAdoptionOnly(task.change.change)
}

// hasRetiredCopy reports whether a connected worker has a copy that the change can adopt.
func hasRetiredCopy(change *state.Change) bool {
	return slices.ContainsFunc(change.Adds, func(version *state.Version) bool { return version.CountEligible(state.Retired) > 0 })
}

// reviewStartedChanges follows the start or end of a migration, on which their demands and reservations depend.
func (p *Planner) reviewStartedChanges() {
	for _, current := range p.admission.started.Values() {
		p.sweep.addVersions(current.change.Adds...)
	}
}
