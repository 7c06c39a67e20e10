package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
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
func (p *Planner) getState(version placement.Version, replica placement.Replica) pb.ReplicaState {
	if replica.State() == placement.Assigned && p.confirming[replicaKey{version.ID(), replica.Worker().ID()}] {
		return placement.Confirmed
	}
	return replica.State()
}

func (p *Planner) classifyReplicas(task *task) replicaSummary {
	version := task.version
	var c replicaSummary
	if task.reviewedIn == p.stepCount {
		c.incoming = append(c.incoming, task.planned...)
	}
	for replica := range version.Replicas() {
		worker := replica.Worker()
		switch p.getState(version, replica) {
		case placement.Confirmed, placement.Listed:
			p.addCopy(&c, task, worker)
		case placement.Retired:
			if version.Phase() == catalog.Replaced {
				p.addCopy(&c, task, worker)
			}
		case placement.Assigned:
			entry := p.findDownload(version, worker)
			switch {
			case entry == nil || p.isAbandoned(entry):
			case p.isStraggling(entry):
				c.stragglers = append(c.stragglers, worker)
			default:
				c.incoming = append(c.incoming, worker)
			}
		}
	}
	return c
}

// isAbandoned reports whether the download is cancelled without waiting for a replacement.
func (p *Planner) isAbandoned(entry *download) bool {
	worker := entry.destination.worker
	canDelayDrain := isUrgent(entry.reason) && !p.hasStallTimedOut(entry)
	return entry.destination.isLost() || entry.hasFailed || (worker.IsDraining() && !canDelayDrain && !p.dependsOnContentHolders(entry.version))
}

func (p *Planner) isStraggling(entry *download) bool {
	current := entry.destination
	switch {
	case entry.isStraggler || current.worker.Liveness() != placement.Alive || current.health.diskError != "":
		return true
	case p.fleet.overdue[current.worker]:
		return isUrgent(entry.reason)
	}
	// A lagging worker that has begun the download needs no further assignment.
	return current.isLagging && entry.written == 0
}

func (p *Planner) addCopy(c *replicaSummary, task *task, worker placement.Worker) {
	if !worker.IsEligible() && p.fleet.getNode(worker).isLost() {
		mayResume := p.now < p.fleet.getNode(worker).hangDeadline && !worker.IsDraining() && !p.isUnreliable(task, worker)
		if mayResume && task.version.Phase() == catalog.Visible && !isJoining(task.version) {
			c.holders = append(c.holders, worker)
		}
		return
	}
	isReporting := p.fleet.isReporting(worker)
	if worker.Liveness() == placement.Alive {
		c.aliveCount++
	}
	if isReporting {
		c.reportingCount++
	}
	switch {
	case task.version.Phase() == catalog.Pending || isJoining(task.version):
		switch {
		case !isReporting || !worker.IsEligible():
			// Nothing waits for repair_delay before the change is visible.
		case worker.IsDraining():
			c.drainingHolders = append(c.drainingHolders, worker)
		default:
			c.holders = append(c.holders, worker)
		}
	case p.fleet.getNode(worker).connection.isFlapping:
	case worker.IsMember() && !p.isUnreliable(task, worker):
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
	operators := make([]string, 0, 4)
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
func (p *Planner) getDeficit(task *task, c *replicaSummary, incoming []placement.Worker) pb.Reason {
	version := task.version
	if version.Phase() == catalog.Replaced {
		return p.getReplacedDeficit(version, c.aliveCount+len(incoming))
	}
	floor, count := version.Floor(), len(c.holders)+len(incoming)
	lacksOperators := len(listOperators(c.holders, incoming)) < floor
	if version.HasParts() {
		if isJoining(version) && (count < getTarget(version) || lacksOperators) {
			return p.getJoinReason(version)
		}
		return noReason
	}
	if version.Phase() == catalog.Pending {
		switch target := p.getPendingTarget(task); {
		case count+len(c.drainingHolders) < target || len(listOperators(c.holders, c.drainingHolders, incoming)) < floor:
			return task.change.reason
		case count < target || lacksOperators:
			return drain
		case count == floor:
			return p.getSpareReason(task)
		}
		return noReason
	}
	switch {
	case c.reportingCount+len(incoming) == 0:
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
		return operatorDeficit
	}
	return noReason
}

// operatorDeficit means that a version has its target, but repeats an operator. Its queue is served
// last, because it can hold every chunk, without a destination, for as long as an operator is missing.
const operatorDeficit = balance

// getDownloadReason returns the priority of the download that meets a deficit. For
// operatorDeficit, that is the priority which the version would have without its repeated copies.
func getDownloadReason(deficit pb.Reason, c *replicaSummary, incoming []placement.Worker) pb.Reason {
	if deficit != operatorDeficit {
		return deficit
	}
	alive := slices.DeleteFunc(slices.Clone(c.holders), func(worker placement.Worker) bool { return worker.Liveness() != placement.Alive })
	if len(listOperators(alive, incoming)) < 2 {
		return lastCopy
	}
	return repair
}

// needsOnlySpare reports whether a pending version has all other replicas placed.
func (p *Planner) needsOnlySpare(task *task, c *replicaSummary) bool {
	if task.change == nil || len(c.holders)+len(c.incoming) < p.getPendingTarget(task) {
		return false
	}
	return len(listOperators(c.holders, c.incoming)) >= task.version.Floor()
}

// removeWorker returns a copy of workers without removed.
func removeWorker(workers []placement.Worker, removed placement.Worker) []placement.Worker {
	return slices.DeleteFunc(slices.Clone(workers), func(worker placement.Worker) bool { return worker == removed })
}

// getPendingTarget counts the extra replicas that the current step gives the version.
func (p *Planner) getPendingTarget(task *task) int {
	return max(getTarget(task.version), task.version.Floor()+task.change.inheritedExtras[task.version])
}
