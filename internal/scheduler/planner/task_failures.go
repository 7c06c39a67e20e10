package planner

import (
	"cmp"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// recordPartFailure returns the failed downloads of all parts of the object. If most fail, whole copies
// decide on the change, because the description of the parts may be at fault.
func (t *taskTable) recordPartFailure(parent *task) int {
	parent.split.failureCount++
	if parent.split.failureCount > max(fleet.MaxBlamedWorkers, len(parent.version.Parts())*parent.version.Floor()/2) {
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

func (t *taskTable) ObserveFailure(entry *fleet.Download, kind pb.FailureKind) {
	current, task := entry.Destination, t.getTask(entry.Version)
	task.failedOn = append(task.failedOn, current.Worker)
	t.markDirty(task)
	failureCount := len(task.failedOn)
	if parent := t.findParentTask(entry.Version); parent != nil {
		failureCount = t.recordPartFailure(parent)
	}
	if kind == pb.FailureKind_FAILURE_KIND_OBJECT {
		task.recordObjectFailure(current.Worker, entry.LastError)
		return
	}
	if len(task.objectFailures) == 0 {
		task.failureMessage = entry.LastError
	}
	isAtOrigin := kind == pb.FailureKind_FAILURE_KIND_ACCESS
	if isAtOrigin && failureCount > fleet.MaxBlamedWorkers {
		t.postponeTask(task, task.describeFailure(), t.Settings.SilenceTimeout())
		return
	}
	t.fleet.RecordFailure(current, entry.LastError, isAtOrigin)
}
