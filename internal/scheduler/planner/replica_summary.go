package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// replicaSummary classifies the replicas of a live version, as the current step leaves them.
type replicaSummary struct {
	// holders have a complete copy that is expected to stay.
	holders []*state.Worker
	// incoming are expected to finish a download. doubtful have a download too,
	// but are silent, lagging or slow.
	incoming, doubtful []*state.Worker
	// racing are the doubtful whose urgent download may still finish before its replacement.
	racing []*state.Worker
	// hasSlowDownload means that a download is doubtful because of its rate.
	hasSlowDownload bool
	// aliveCount counts complete copies on alive workers, responsiveCount those of them
	// that are not overdue, and drainingCount those on draining workers that are not dead.
	aliveCount, responsiveCount, drainingCount int
}

// getState returns the state of a replica once the current step's reports are recorded.
func (p *Planner) getState(version *state.Version, replica *state.Replica) pb.ReplicaState {
	if replica.State == state.Assigned && p.confirming[replicaKey{version.ID, replica.Worker.ID}] {
		return state.Confirmed
	}
	return replica.State
}

func (p *Planner) classifyReplicas(task *task) replicaSummary {
	version := task.version
	var c replicaSummary
	if task.reviewedIn == p.stepCount {
		c.incoming = append(c.incoming, task.planned...)
	}
	for i := range version.Replicas {
		worker := version.Replicas[i].Worker
		switch p.getState(version, &version.Replicas[i]) {
		case state.Confirmed, state.Listed:
			c.addCopy(version, worker, p.fleet.isResponsive(worker))
		case state.Assigned:
			current := p.fleet.getNode(worker)
			switch entry := current.findDownload(version); {
			case worker.Liveness == state.Dead || entry == nil || entry.hasFailed || worker.Draining && !isUrgent(entry.reason):
			case worker.Liveness == state.Alive && isUrgent(entry.reason) && (p.fleet.overdue[worker] || current.isLagging && entry.received > 0):
				c.doubtful, c.racing = append(c.doubtful, worker), append(c.racing, worker)
			case worker.Liveness != state.Alive || current.isLagging:
				c.doubtful = append(c.doubtful, worker)
			case p.now >= task.replaceAfter && p.isTooSlow(current, entry):
				c.doubtful, c.hasSlowDownload = append(c.doubtful, worker), true
			default:
				c.incoming = append(c.incoming, worker)
			}
		}
	}
	return c
}

func (c *replicaSummary) addCopy(version *state.Version, worker *state.Worker, isResponsive bool) {
	if worker.Liveness == state.Alive {
		c.aliveCount++
	}
	if isResponsive {
		c.responsiveCount++
	}
	switch {
	case version.Phase == state.Pending:
		// Nothing waits for repair_delay before the change is visible.
		if isResponsive {
			c.holders = append(c.holders, worker)
		}
	case worker.IsMember():
		c.holders = append(c.holders, worker)
	case worker.Liveness != state.Dead:
		c.drainingCount++
	}
}

func getTarget(version *state.Version) int { return version.Floor() + int(version.ExtraReplicas) }

// listOperators returns the distinct operators of the workers.
func listOperators(groups ...[]*state.Worker) []string {
	operators := make([]string, 0, 4)
	for _, workers := range groups {
		for _, worker := range workers {
			if !slices.Contains(operators, worker.Operator) {
				operators = append(operators, worker.Operator)
			}
		}
	}
	return operators
}

// getDeficit returns the most urgent reason to add a replica if the given downloads finish.
func (p *Planner) getDeficit(task *task, c *replicaSummary, incoming []*state.Worker) pb.Reason {
	version := task.version
	floor, count := version.Floor(), len(c.holders)+len(incoming)
	lacksOperators := len(listOperators(c.holders, incoming)) < floor
	if version.Phase == state.Pending {
		if count < p.getPendingTarget(task) || lacksOperators {
			return task.change.reason
		}
		return noReason
	}
	switch {
	case c.responsiveCount+len(incoming) == 0:
		return unavailable
	case c.aliveCount+len(incoming) < min(2, floor):
		return lastCopy
	case count+c.drainingCount < floor:
		return repair
	case count < floor:
		return drain
	case count < getTarget(version):
		return hot
	case lacksOperators:
		return balance
	}
	return noReason
}

// getPendingTarget counts the extra replicas that the current step gives the version.
func (p *Planner) getPendingTarget(task *task) int {
	return max(getTarget(task.version), task.version.Floor()+task.change.inheritedExtras[task.version])
}
