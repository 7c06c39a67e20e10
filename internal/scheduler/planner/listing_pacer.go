package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Deltas have one order, so a change waits on each gateway for the replica updates before it. A mass repair, or
// the return of many workers, could list hundreds of thousands of replicas in seconds. See
// journal/mass-failure-deltas.md.

// maxUpdatesPerCycle is the rate and the burst of the replica updates that can wait. A gateway
// with a tenth of a processor applies them in under a tenth of the default cycle.
const maxUpdatesPerCycle = 4096

// listingPacer is a token bucket of replica updates.
type listingPacer struct {
	// refilledAt is when a whole burst is available again.
	refilledAt time.Duration
	// deferred holds the versions that wait for a token, the oldest first, and isDeferred has each of them.
	deferred   []placement.Version
	isDeferred map[placement.Version]bool
}

func (t *taskTable) getUpdateInterval() time.Duration { return t.Settings.Cycle / maxUpdatesPerCycle }

func (t *taskTable) countUpdateTokens() int {
	return int((t.Settings.Cycle - max(t.pacer.refilledAt-t.Now, 0)) / max(t.getUpdateInterval(), 1))
}

// admitUpdate reports whether the current step may change the version's listed replicas. Otherwise it
// schedules a further review. A version with fewer than two serving replicas, or a part, never waits.
func (t *taskTable) admitUpdate(task *task) bool {
	version, p := task.version, &t.pacer
	isUrgent := version.Phase() != catalog.Visible || version.IsPart() ||
		version.CountEligible(placement.Listed) < min(2, version.Floor())
	switch {
	case task.updatedIn == t.StepCount:
	case isUrgent || t.countUpdateTokens() > 0:
		task.updatedIn, p.refilledAt = t.StepCount, min(max(p.refilledAt, t.Now)+t.getUpdateInterval(),
			t.Now+t.Settings.Cycle)
	default:
		if !p.isDeferred[version] {
			p.deferred, p.isDeferred[version] = append(p.deferred, version), true
		}
		return false
	}
	return true
}

// markDeferredUpdates marks as many versions as there are tokens.
func (t *taskTable) markDeferredUpdates() {
	p := &t.pacer
	count := min(t.countUpdateTokens(), len(p.deferred))
	for _, version := range p.deferred[:count] {
		delete(p.isDeferred, version)
		t.MarkVersion(version)
	}
	clear(p.deferred[:count])
	p.deferred = p.deferred[count:]
}
