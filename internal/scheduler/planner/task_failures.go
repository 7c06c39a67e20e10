package planner

import (
	"cmp"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// recordPartFailure returns the failed downloads of all parts of the object. If most fail, whole copies
// decide on the change, because the description of the parts may be at fault.
func (t *taskTable) recordPartFailure(parent *task) int {
	parent.split.failureCount++
	if parent.split.failureCount > max(maxBlamedWorkers, len(parent.version.Parts())*parent.version.Floor()/2) {
		t.abandonParts(parent)
	}
	return parent.split.failureCount
}

// isObjectSuspect reports whether the slowest holder is a better source than the origin.
func (t *taskTable) isObjectSuspect(version placement.Version) bool {
	task := t.byVersion[version]
	return version.GetWhole().Object() == catalog.ObjectWrong || task != nil && len(task.objectFailures) > 0
}

func (t *task) describeFailure() string {
	return "the last download failed: " + cmp.Or(t.failureMessage, "it was too slow")
}

func (t *taskTable) observeFailure(entry *download, kind pb.FailureKind) {
	current, task := entry.destination, t.getTask(entry.version)
	task.failedOn = append(task.failedOn, current.worker)
	t.markDirty(task)
	failureCount := len(task.failedOn)
	if parent := t.findParentTask(entry.version); parent != nil {
		failureCount = t.recordPartFailure(parent)
	}
	if kind == pb.FailureKind_FAILURE_KIND_OBJECT {
		task.recordObjectFailure(current.worker, entry.lastError)
		return
	}
	if len(task.objectFailures) == 0 {
		task.failureMessage = entry.lastError
	}
	isAtOrigin := kind == pb.FailureKind_FAILURE_KIND_ACCESS
	if isAtOrigin && failureCount > maxBlamedWorkers {
		t.postponeTask(task, task.describeFailure(), t.settings.SilenceTimeout())
		return
	}
	t.fleet.recordFailure(current, entry.lastError, isAtOrigin)
}
