package planner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
)

// The planner fails a change only if workers of several operators find its object's bytes
// wrong, and none has the right ones. It leaves the origin's refusals to the leader's own
// checks, because an outage causes them too. Workers that lie fail at once and stay empty, so they would be every
// version's cheapest destinations. Further attempts therefore go to random workers.

const (
	// minObjectFailures is the number of attempts before a change can fail, and before
	// workers are drawn at random.
	minObjectFailures = 3
	// maxFailureQuorum is the number of operators that must agree in a large fleet.
	maxFailureQuorum = 6
)

// recordObjectFailure keeps repeated attempts of one worker only as far as they count.
func (t *task) recordObjectFailure(worker placement.Worker, message string) {
	t.failureMessage = message
	t.hasRefusal = strings.HasPrefix(message, nodeprotocol.RefusalPrefix) || t.hasRefusal && len(t.objectFailures) > 0
	if len(t.objectFailures) < minObjectFailures || !slices.Contains(t.objectFailures, worker) {
		t.objectFailures = append(t.objectFailures, worker)
	}
	t.drawsAtRandom = t.drawsAtRandom || len(t.objectFailures) >= minObjectFailures
}

// resetObjectFailures follows the replacement of a false root, which has failed every honest download.
func (t *taskTable) resetObjectFailures(task *task) {
	task.objectFailures, task.failedOn = nil, nil
	task.retryAt, task.retryCount, task.failedRoundCount = 0, 0, 0
	t.markDirty(task)
}

// getFailureQuorum returns a majority of the operators that could try the version, and
// at least three if there are three.
func (v *reviewer) getFailureQuorum(task *task) int {
	operators := listOperators(task.objectFailures)
	v.fleet.Members.Scan(func(item fleet.IndexItem) bool {
		worker := item.Node.Worker
		hasSpace := item.Node.GetFreeBytes() >= worker.GetCharge(task.version) || !task.version.FindReplica(worker).IsZero()
		if hasSpace && !slices.Contains(operators, worker.Operator()) {
			operators = append(operators, worker.Operator())
		}
		return len(operators) < 2*maxFailureQuorum
	})
	return min(max(len(operators)/2+1, minObjectFailures), len(operators), maxFailureQuorum)
}

func (t *taskTable) hasCompleteCopy(version placement.Version) bool {
	for replica := range version.Replicas() {
		replicaState := t.getState(version, replica)
		isComplete := replicaState == placement.Confirmed || replicaState == placement.Listed
		if isComplete && !fleet.IsLost(replica.Worker()) {
			return true
		}
	}
	return false
}

// handleObjectFailures reports whether the version gets no further download for now.
func (v *reviewer) handleObjectFailures(task *task, c *replicaSummary) (isSuspended bool) {
	if len(task.objectFailures) == 0 {
		return false
	}
	version := task.version
	if task.change != nil && v.tasks.hasCompleteCopy(version) {
		// The object is right, so the fault is those workers'.
		for _, worker := range task.objectFailures {
			if current := v.fleet.Nodes[worker]; current != nil && !task.wasWidelyRefused {
				v.fleet.RecordFailure(current, task.failureMessage+", although another worker got the object", true)
			}
		}
		task.objectFailures = nil
		return false
	}
	if len(task.objectFailures) < minObjectFailures || len(listOperators(task.objectFailures)) < v.getFailureQuorum(task) {
		return false
	}
	message := fmt.Sprintf("chunk %d:%d: %s (%d attempts)", version.Start(), version.End(), task.failureMessage, len(task.objectFailures))
	switch {
	case len(c.incoming) > 0:
		// That download may yet prove the others wrong.
	case task.hasRefusal || v.tasks.hasCompleteCopy(version):
		task.objectFailures, task.failedOn, task.wasWidelyRefused = nil, nil, task.hasRefusal
		task.retryCount = task.failedRoundCount
		task.failedRoundCount++
		v.tasks.backOff(task, message)
	case task.change != nil && !task.change.change.IsDecided():
		v.changes.failChange(task, message)
	default:
		task.objectFailures, task.failedOn = nil, nil
		v.tasks.postponeTask(task, message, v.Settings.RepairDelay)
	}
	return true
}
