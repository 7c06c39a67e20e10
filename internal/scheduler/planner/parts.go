package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A part is placed and repaired like any version. This file has the differences: it counts
// toward its parent, lives too briefly for balance to matter, and is late much sooner.

// splitProgress belongs to the task of a pending version that has parts.
type splitProgress struct {
	// startedAt is the split, or this leader's first review of a part.
	startedAt time.Duration
	// medianDuration is the time until half of the parts had their floor, or zero.
	medianDuration time.Duration
	hasSpares      bool
	// failureCount sums the failed downloads of all parts.
	failureCount int
}

// findParentTask returns nil unless the version is a pending or visible part.
func (p *Planner) findParentTask(version placement.Version) *task {
	if !version.IsPart() || !version.IsLive() {
		return nil
	}
	parent := p.tasks[version.Parent()]
	if parent == nil {
		parent = p.getTask(version.Parent())
		p.markDirty(parent)
	}
	return parent
}

// awaitsParts reports whether the version gets no further whole copy before it is visible.
func awaitsParts(version placement.Version) bool {
	return version.Phase() == catalog.Pending && version.HasParts()
}

func (p *Planner) countCompleteParts(version placement.Version) (count int) {
	for _, part := range version.Parts() {
		if task := p.tasks[part]; task != nil && task.hasFloor {
			count++
		}
	}
	return count
}

// updateParentReadiness follows the review of one of its parts.
func (p *Planner) updateParentReadiness(parent *task) {
	split, parts := &parent.split, parent.version.Parts()
	if split.startedAt == 0 {
		split.startedAt = p.now
	}
	if split.medianDuration == 0 && 2*p.countCompleteParts(parent.version) >= len(parts) {
		split.medianDuration = max(p.now-split.startedAt, 1)
		for _, part := range parts {
			p.markDirty(p.getTask(part))
		}
	}
	p.countReadiness(parent)
}

// markLateParts judges the downloads of a pending part by those of the other parts, which
// share its origin and its commits. The reports of a slow worker would take several heartbeats.
func (p *Planner) markLateParts(task *task, c *replicaSummary) {
	median := p.findParentTask(task.version).split.medianDuration
	if len(listOperators(c.holders)) >= task.version.Floor() {
		task.isSpareRefused = true
		return
	}
	if median == 0 {
		return
	}
	hasMarked := false
	for _, worker := range c.incoming {
		entry := p.findDownload(task.version, worker)
		if entry == nil {
			continue
		}
		timeout := (max(entry.expectedDuration, median) + p.settings.Cycle) << min(task.replacementCount, maxSlowDoublings)
		if deadline := entry.assignedAt + timeout; p.now < deadline {
			p.timers.push(deadline, task)
		} else {
			entry.isStraggler, hasMarked = true, true
		}
	}
	if hasMarked {
		task.replacementCount++
		*c = p.classifyReplicas(task)
	}
}

// recordPartFailure returns the failed downloads of all parts of the object. If most fail, whole copies
// decide on the change, because the description of the parts may be at fault.
func (p *Planner) recordPartFailure(parent *task) int {
	parent.split.failureCount++
	if parent.split.failureCount > max(maxBlamedWorkers, len(parent.version.Parts())*parent.version.Floor()/2) {
		p.abandonParts(parent)
	}
	return parent.split.failureCount
}

// abandonParts lets the parent's next review discard them.
func (p *Planner) abandonParts(parent *task) {
	parent.abandonsParts = true
	p.markDirty(parent)
}

// getPartPrice takes the workers in turn. The emptiest ones would get a part of every
// correction, which would delay their repairs, and fill them for a retention.
func (m *costModel) getPartPrice(candidate *node) float64 {
	const priceByAge = 1e-9
	price := priceByAge * candidate.partAssignedAt.Seconds()
	if len(candidate.downloads)+len(candidate.uploads) > 0 {
		// It may have spent the budget of the current cycle.
		price += m.cycleSeconds / 2
	}
	return price
}

// explainParts describes a version for which awaitsParts holds.
func (p *Planner) explainParts(version placement.Version) string {
	parts := version.Parts()
	index := slices.IndexFunc(parts, func(part placement.Version) bool { return p.tasks[part] == nil || !p.tasks[part].hasFloor })
	if index < 0 {
		return p.state.ExplainUnverified(version)
	}
	return fmt.Sprintf("%d of %d parts are complete; part %d: %s", p.countCompleteParts(version), len(parts), index+1, cmp.Or(p.ExplainVersion(parts[index]), "queued"))
}
