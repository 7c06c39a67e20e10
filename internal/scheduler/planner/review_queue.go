package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// reviewQueue holds the tasks to review. Those for which a small change waits have their own
// queue, because a large change or a mass repair marks more than many steps can review.
type reviewQueue struct{ urgent, other []*task }

func (q *reviewQueue) getLength() int { return len(q.urgent) + len(q.other) }

// markDirty adds a task that has become urgent to that queue too. The entry that is reached second is ignored.
func (t *taskTable) markDirty(task *task) {
	if task.isUrgentlyDirty {
		return
	}
	if !task.isReady && t.isSmallChange(task.version.Change()) {
		t.dirty.urgent, task.isUrgentlyDirty = append(t.dirty.urgent, task), true
	} else if !task.isDirty {
		t.dirty.other = append(t.dirty.other, task)
	}
	task.isDirty = true
}

func (t *taskTable) MarkVersion(version placement.Version) { t.markDirty(t.getTask(version)) }

func (t *taskTable) SweepWorker(worker placement.Worker) { t.sweep.addWorker(worker) }
