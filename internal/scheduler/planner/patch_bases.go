package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
)

// awaitsPatchBase reports whether the change has a short patch whose base is still being joined. A patch needs
// a whole copy, and a download of the object would cancel that join, so that the next edit would lack its base too.
// A join that fails, or takes longer than repair_delay, delays nothing.
func (t *changeTracker) awaitsPatchBase(current *changeTask) bool {
	isAwaited := func(base placement.Version) bool {
		task := t.tasks.byVersion[base]
		if !fleet.IsJoining(base) || task == nil || task.lacksJoinCapacity || len(task.failedOn) > 0 || task.failedRoundCount > 0 {
			return false
		}
		return slices.ContainsFunc(current.change.Adds(), func(version placement.Version) bool {
			t.VisitsLeft--
			patch := version.Patch()
			return patch != nil && fleet.IsExpedited(version.Size(), patch.Size) && slices.Contains(patch.Bases, base.SHA256())
		})
	}
	if !slices.ContainsFunc(current.change.Removes(), isAwaited) {
		return false
	}
	if current.baseDeadline == 0 {
		current.baseDeadline = t.Now + t.Settings.RepairDelay
	}
	return t.Now < current.baseDeadline
}
