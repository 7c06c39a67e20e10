package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
)

// A part is placed and repaired like any version. This file has the differences: it counts
// toward its parent, lives too briefly for balance to matter, and is late much sooner.

// splitProgress belongs to the task of a pending version that has parts.
type splitProgress struct {
	// StartedAt is the split, or this leader's first review of a part.
	startedAt time.Duration
	// medianDuration is the time until half of the parts had their floor, or zero.
	medianDuration time.Duration
	hasSpares      bool
	// failureCount sums the failed downloads of all parts.
	failureCount int
}

// findParentTask returns nil unless the version is a pending or visible part.
func (t *taskTable) findParentTask(version placement.Version) *task {
	if !version.IsPart() || !version.IsLive() {
		return nil
	}
	parent := t.byVersion[version.Parent()]
	if parent == nil {
		parent = t.getTask(version.Parent())
		t.markDirty(parent)
	}
	return parent
}

// awaitsParts reports whether the version gets no further whole copy before it is visible.
func awaitsParts(version placement.Version) bool {
	return version.Phase() == catalog.Pending && version.HasParts()
}

func (t *taskTable) countCompleteParts(version placement.Version) (count int) {
	for _, part := range version.Parts() {
		if task := t.byVersion[part]; task != nil && task.hasFloor {
			count++
		}
	}
	return count
}

// updateParentReadiness follows the review of one of its parts.
func (t *changeTracker) updateParentReadiness(parent *task) {
	split, parts := &parent.split, parent.version.Parts()
	if split.startedAt == 0 {
		split.startedAt = t.Now
	}
	if split.medianDuration == 0 && 2*t.tasks.countCompleteParts(parent.version) >= len(parts) {
		split.medianDuration = max(t.Now-split.startedAt, 1)
		for _, part := range parts {
			t.tasks.MarkVersion(part)
		}
	}
	t.countReadiness(parent)
}

// markLateParts judges the downloads of a pending part by those of the other parts, which
// share its origin and its commits. The reports of a slow worker would take several heartbeats.
func (v *reviewer) markLateParts(task *task, c *replicaSummary) {
	median := v.tasks.findParentTask(task.version).split.medianDuration
	if len(listOperators(c.holders)) >= task.version.Floor() {
		task.isSpareRefused = true
		return
	}
	if median == 0 {
		return
	}
	hasMarked := false
	for _, worker := range c.incoming {
		entry := v.fleet.FindDownload(task.version, worker)
		if entry == nil {
			continue
		}
		timeout := (max(entry.ExpectedDuration, median) + v.Settings.Cycle) << min(task.replacementCount, fleet.MaxSlowDoublings)
		if deadline := entry.AssignedAt + timeout; v.Now < deadline {
			v.tasks.timers.Push(deadline, task)
		} else {
			entry.IsStraggler, hasMarked = true, true
		}
	}
	if hasMarked {
		task.replacementCount++
		*c = v.tasks.classifyReplicas(task)
	}
}

// abandonParts lets the parent's next review discard them.
func (t *taskTable) abandonParts(parent *task) {
	parent.abandonsParts = true
	t.markDirty(parent)
}

// explainParts describes a version for which awaitsParts holds.
func (p *Planner) explainParts(version placement.Version) string {
	parts := version.Parts()
	index := slices.IndexFunc(parts, func(part placement.Version) bool {
		return p.tasks.byVersion[part] == nil || !p.tasks.byVersion[part].hasFloor
	})
	if index < 0 {
		return cmp.Or(p.State.ExplainUnverified(version), p.ExplainMissingValidation(version))
	}
	return fmt.Sprintf("%d of %d parts are complete; part %d: %s", p.tasks.countCompleteParts(version), len(parts), index+1, cmp.Or(p.ExplainVersion(parts[index]), "queued"))
}
