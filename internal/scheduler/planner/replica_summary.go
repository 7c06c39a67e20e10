package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// replicaSummary classifies the replicas of an unexpired version, as the current step leaves them.
type replicaSummary struct {
	// holders have a complete copy that is expected to stay.
	holders []placement.Worker
	// drainingHolders have a complete copy of a pending version. It counts toward
	// the publication until a replacement is complete.
	drainingHolders []placement.Worker
	// incoming are expected to finish a download. stragglers have a download too, but
	// are silent, lagging, broken or late.
	incoming, stragglers []placement.Worker
	// aliveCount counts complete copies on alive workers, reportingCount those of them
	// that are not overdue, and drainingCount those on draining workers.
	aliveCount, reportingCount, drainingCount int
}

// getState returns the state of a replica once the current step's reports are recorded.
func (t *taskTable) getState(version placement.Version, replica placement.Replica) pb.ReplicaState {
	if replica.State() == placement.Assigned && t.confirming[replicaKey{version.ID(), replica.Worker().ID()}] != 0 {
		return placement.Confirmed
	}
	return replica.State()
}

func (t *taskTable) classifyReplicas(task *task) replicaSummary {
	version := task.version
	var c replicaSummary
	if task.reviewedIn == t.StepCount {
		c.incoming = append(c.incoming, task.planned...)
	}
	for replica := range version.Replicas() {
		worker := replica.Worker()
		switch t.getState(version, replica) {
		case placement.Confirmed, placement.Listed:
			t.addCopy(&c, task, worker)
		case placement.Retired:
			if version.Phase() == catalog.Replaced {
				t.addCopy(&c, task, worker)
			}
		case placement.Assigned:
			entry := t.fleet.FindDownload(version, worker)
			switch {
			case entry == nil || t.fleet.IsAbandoned(entry):
			case t.fleet.IsStraggling(entry):
				c.stragglers = append(c.stragglers, worker)
			default:
				c.incoming = append(c.incoming, worker)
			}
		}
	}
	return c
}

func (t *taskTable) addCopy(c *replicaSummary, task *task, worker placement.Worker) {
	if !worker.IsEligible() && t.fleet.GetNode(worker).IsLost() {
		mayResume := t.Now < t.fleet.GetNode(worker).HangDeadline && !worker.IsDraining() && !t.isUnreliable(task, worker)
		if mayResume && task.version.Phase() == catalog.Visible && !fleet.IsJoining(task.version) {
			c.holders = append(c.holders, worker)
		}
		return
	}
	isReporting := t.fleet.IsReporting(worker)
	if worker.Liveness() == placement.Alive {
		c.aliveCount++
	}
	if isReporting {
		c.reportingCount++
	}
	switch {
	case task.version.Phase() == catalog.Pending || fleet.IsJoining(task.version):
		switch {
		case !worker.IsEligible() || !isReporting && !isBulkAddition(task):
			// Nothing waits for repair_delay before the change is visible.
		case worker.IsDraining():
			c.drainingHolders = append(c.drainingHolders, worker)
		default:
			c.holders = append(c.holders, worker)
		}
	case t.fleet.GetNode(worker).Connection.IsFlapping:
	case worker.IsMember() && !t.isUnreliable(task, worker):
		c.holders = append(c.holders, worker)
	default:
		c.drainingCount++
	}
}

// getTarget gives a part the extra replicas of its parent, because every read may need that part.
func getTarget(version placement.Version) int {
	if version.IsPart() && version.IsLive() {
		version = version.Parent()
	}
	return version.Floor() + int(version.ExtraReplicas())
}

// listOperators returns the distinct operators of the workers.
func listOperators(groups ...[]placement.Worker) []string {
	operators := make([]string, 0, 8)
	for _, workers := range groups {
		for _, worker := range workers {
			if !slices.Contains(operators, worker.Operator()) {
				operators = append(operators, worker.Operator())
			}
		}
	}
	return operators
}

// getDeficit returns the most urgent reason to add a replica if the given downloads finish.
func (t *taskTable) getDeficit(task *task, c *replicaSummary, incoming []placement.Worker) pb.Reason {
	version := task.version
	if version.Phase() == catalog.Replaced && version.HasParts() {
		return t.getResumedJoinDeficit(version, c, incoming)
	}
	if version.Phase() == catalog.Replaced {
		return t.getReplacedDeficit(version, c.aliveCount+len(incoming))
	}
	floor, count := version.Floor(), len(c.holders)+len(incoming)
	lacksOperators := len(listOperators(c.holders, incoming)) < floor
	if version.HasParts() {
		if t.IsBuiltFromParts(version) && (count < t.getJoinTarget(version, c) || lacksOperators) {
			return t.getJoinReason(version)
		}
		return priority.None
	}
	if version.Phase() == catalog.Pending {
		switch target := t.getPendingTarget(task); {
		case count+len(c.drainingHolders) < target || len(listOperators(c.holders, c.drainingHolders, incoming)) < floor:
			return task.change.reason
		case count < target || lacksOperators:
			return priority.Drain
		case count == floor:
			return t.getSpareReason(task)
		}
		return priority.None
	}
	switch {
	case c.reportingCount+len(incoming) == 0:
		return priority.Unavailable
	case c.aliveCount+len(incoming) < min(2, floor):
		return priority.LastCopy
	case count+c.drainingCount < floor:
		return priority.Repair
	case count < floor:
		return priority.Drain
	case count < getTarget(version):
		return t.getExtraReason(version)
	case lacksOperators:
		return operatorDeficit
	}
	return priority.None
}

// operatorDeficit means that a version has its target, but repeats an operator. Its queue is served
// last, because it can hold every chunk, without a destination, for as long as an operator is missing.
const operatorDeficit = priority.Balance

// getDownloadReason returns the priority of the download that meets a deficit. For
// operatorDeficit, that is the priority which the version would have without its repeated copies.
func getDownloadReason(task *task, deficit pb.Reason, c *replicaSummary, incoming []placement.Worker) pb.Reason {
	if deficit == priority.Appends && !task.change.backlog.precedesRepairs {
		return priority.LargeChange
	}
	if deficit != operatorDeficit {
		return deficit
	}
	alive := slices.DeleteFunc(slices.Clone(c.holders), func(worker placement.Worker) bool { return worker.Liveness() != placement.Alive })
	if len(listOperators(alive, incoming)) < 2 {
		return priority.LastCopy
	}
	return priority.Repair
}

// needsOnlySpare reports whether a pending version has all other replicas placed.
func (t *taskTable) needsOnlySpare(task *task, c *replicaSummary) bool {
	if task.change == nil || len(c.holders)+len(c.incoming) < t.getPendingTarget(task) {
		return false
	}
	return len(listOperators(c.holders, c.incoming)) >= task.version.Floor()
}

// removeWorker returns a copy of workers without removed.
func removeWorker(workers []placement.Worker, removed placement.Worker) []placement.Worker {
	return slices.DeleteFunc(slices.Clone(workers), func(worker placement.Worker) bool { return worker == removed })
}

// getPendingTarget counts the extra replicas that the current step gives the version.
func (t *taskTable) getPendingTarget(task *task) int {
	return max(getTarget(task.version), task.version.Floor()+task.change.inheritedExtras[task.version])
}

// isUnreliable reports whether the worker's copy of the task's version is to be replaced, although it serves.
func (t *taskTable) isUnreliable(task *task, worker placement.Worker) bool {
	return t.fleet.GetNode(worker).Connection.IsFlapping || worker == task.unreliableHolder && hasDrainingCopy(task.version)
}

func hasDrainingCopy(version placement.Version) bool {
	return version.HasReplica(func(replica placement.Replica) bool { return replica.Worker().IsDraining() })
}

// listHolders returns the workers of the listed replicas.
func listHolders(version placement.Version) []placement.Worker {
	holders := make([]placement.Worker, 0, version.ReplicaCount())
	for replica := range version.Replicas() {
		if replica.State() == placement.Listed {
			holders = append(holders, replica.Worker())
		}
	}
	return holders
}
