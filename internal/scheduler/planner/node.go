package planner

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxDownloads limits a worker's queue of one reason, however small the chunks are.
	maxDownloads = 128
	// maxPreemption ages waiting downloads. Once a reason has put this many mean transfers
	// ahead of them, the worker takes no more of that reason until one of them is complete, or they are failing.
	maxPreemption = 6
)

// node is the planner's bookkeeping for one worker.
type node struct {
	worker    placement.Worker
	condition condition
	// isHeard means that the worker has reported to this leader.
	isHeard, isLagging bool
	// startDeadline is zero unless it has been alive since it was last connected; see start_timeout.go.
	startDeadline    time.Duration
	hasStartTimedOut bool
	// hangDeadline is zero unless its disk hangs; see disk_hangs.go.
	hangDeadline time.Duration
	connection   connectionHistory
	// hasDeferredAdoption means that a review passed over one of its copies because it lags.
	hasDeferredAdoption bool
	// hasDeferredRelisting means that it is in balancer.deferredRelistings.
	hasDeferredRelisting bool
	// delay is the highest recent Lag.Delay beyond a cycle, which holds until delayUntil.
	delay, delayUntil time.Duration
	throughput        throughput
	health            health
	// buildRate is the reported bytes per second of its local builds, or zero.
	buildRate float64
	// partAssignedAt is when it last got a part, or zero.
	partAssignedAt time.Duration

	// downloads holds the ASSIGNED records, and those that the last step proposed, in the
	// order in which the worker runs them. uploads holds those of which it is the source.
	downloads, uploads              []*download
	loads                           [reasonCount]load
	uploadSeconds, expeditedSeconds float64
	// partSeconds is the share of expeditedSeconds for parts.
	partSeconds float64
	// preemptedSeconds sums, by reason, the downloads that count toward maxPreemption.
	preemptedSeconds [reasonCount]float64
	hasProposals     bool
	// plannedBytes is assigned by the last step, and relistedBytes is listed by it from
	// retired copies. outgoingBytes is being moved away.
	plannedBytes, relistedBytes, outgoingBytes int64
	// hotLoad is the reads per second that it gets for hot chunks.
	hotLoad float64
	// underfilledAt is the last evaluation that found it below filledRatio. It has been below
	// underfilledRatio from underfilledSince on, and isBelowBand holds until it is filled.
	underfilledSince, underfilledAt time.Duration
	isBelowBand                     bool
	// moveCursor rotates through Worker.Versions in search of replicas to move.
	moveCursor int
	// sourceCursor rotates through fleet.members, fullest first, in search of moves to this worker.
	sourceCursor int

	isStale bool
	entry   indexEntry
	pool    *pool
	costs   [reasonCount]costEntry
}

// load describes a worker's queue as a new download of one reason meets it.
type load struct {
	// aheadSeconds is the backlog of higher priorities, and ownSeconds that of the same.
	aheadSeconds, ownSeconds float64
	// ownBytes is what the downloads of the same priority have yet to transfer.
	ownBytes float64
	// stalledCount of the ownCount downloads are stalled.
	ownCount, stalledCount int
	// delayWeight is the highest among the downloads that it would preempt.
	delayWeight float64
}

// condition is the part of a worker's status on which its versions' reviews depend.
type condition struct {
	liveness                              pb.Liveness
	isEligible, isDraining, isQuarantined bool
}

func getCondition(worker placement.Worker) condition {
	return condition{worker.Liveness(), worker.IsEligible(), worker.IsDraining(), worker.IsQuarantined()}
}

// isLost reports whether the worker's replicas are replaced at once.
func isLost(worker placement.Worker) bool {
	return worker.Liveness() == placement.Dead || worker.IsQuarantined()
}

// getRate returns the expected download rate, in bytes per second.
func (n *node) getRate() float64 {
	budget := n.worker.Spec().GetDownloadBudget()
	if n.throughput.isSlow {
		return max(n.throughput.rate, budget*stalledShare/2)
	}
	return budget
}

func (n *node) updateLoads(model *costModel) {
	n.loads, n.uploadSeconds, n.expeditedSeconds, n.partSeconds = [reasonCount]load{}, 0, 0, 0
	for _, entry := range n.uploads {
		n.uploadSeconds += entry.getRemainingBytes() / n.worker.Spec().GetDownloadBudget()
	}
	for _, entry := range n.downloads {
		current, seconds := &n.loads[entry.reason], entry.getRemainingSeconds(model)
		current.ownSeconds += seconds
		current.ownBytes += entry.getRemainingBytes()
		current.ownCount++
		if entry.isPart && entry.isExpedited() {
			n.partSeconds += seconds
		}
		if entry.isStalled() {
			current.stalledCount++
		}
		if entry.isExpedited() {
			n.expeditedSeconds += seconds
		}
	}
	var aheadSeconds, delayWeight float64
	for _, reason := range servingOrder {
		n.loads[reason].aheadSeconds = aheadSeconds
		aheadSeconds += n.loads[reason].ownSeconds
	}
	lowerCount := 0
	for _, reason := range slices.Backward(servingOrder) {
		n.loads[reason].delayWeight = delayWeight
		if lowerCount == 0 || n.preemptedSeconds[reason] > 0 && n.loads[reason].ownCount == n.loads[reason].stalledCount && n.areLowerPrioritiesFailing(reason) {
			n.preemptedSeconds[reason] = 0
		}
		lowerCount += n.loads[reason].ownCount
		if n.loads[reason].ownCount > 0 {
			delayWeight = max(delayWeight, policies[reason].delayWeight)
		}
	}
}

// areLowerPrioritiesFailing reports whether, among the downloads that reason preempts, one is
// retrying an error and none is advancing. Such downloads may never end, and use no budget.
func (n *node) areLowerPrioritiesFailing(reason pb.Reason) (hasError bool) {
	for _, entry := range n.downloads {
		switch {
		case !nodeprotocol.Precedes(reason, entry.reason):
		case entry.lastError != "":
			hasError = true
		case entry.written > 0:
			return false
		}
	}
	return hasError
}

// getWait returns the seconds until a new download of this reason starts.
func (n *node) getWait(reason pb.Reason) float64 {
	backlog := n.loads[reason].aheadSeconds + n.loads[reason].ownSeconds + n.uploadSeconds
	return max(backlog, n.delay.Seconds()) + n.health.getPenalty()
}

// getPartWait is like getWait, for a part.
func (n *node) getPartWait(reason pb.Reason) float64 {
	if !isUrgent(reason) {
		return n.getWait(reason)
	}
	return max(n.partSeconds, n.delay.Seconds()) + n.health.getPenalty()
}

// getExpeditedWait is like getWait, for a download that precedes every priority.
func (n *node) getExpeditedWait() float64 {
	return max(n.expeditedSeconds, n.delay.Seconds()) + n.health.getPenalty()
}

// isQueueFull reports whether a download of this reason must wait in the scheduler.
func (f *fleet) isQueueFull(current *node, reason pb.Reason) bool {
	return f.exceedsQueueLimit(&current.loads[reason], reason)
}

func (f *fleet) exceedsQueueLimit(queued *load, reason pb.Reason) bool {
	return queued.ownCount >= maxDownloads || !f.isAboutToIdle(queued.ownSeconds-policies[reason].maxQueue*f.model.transferSeconds)
}

// canPreempt applies maxPreemption.
func (f *fleet) canPreempt(current *node, reason pb.Reason) bool {
	return current.preemptedSeconds[reason] <= maxPreemption*f.model.transferSeconds
}

func (n *node) getFreeBytes() int64 {
	return n.worker.Spec().GetCapacity() - n.worker.Usage().UsedBytes - n.plannedBytes
}

// getShare returns size as a fraction of the worker's capacity.
func (n *node) getShare(size int64) float64 {
	return float64(size) / float64(n.worker.Spec().GetCapacity())
}

func (n *node) getCopyShare(version placement.Version) float64 {
	return n.getShare(n.worker.GetCharge(version))
}

func (f *fleet) observeAssignment(delta placement.WorkerAssignment) {
	worker := delta.Worker
	current := f.getNode(worker)
	f.markStale(current)
	f.pruneDownloads(current)
	for _, entry := range delta.Assignment.GetEntries() {
		if entry.GetDownload() != nil {
			version := f.state.Version(entry.GetVersion())
			f.observeDownload(version, version.FindReplica(worker))
		}
	}
	f.observeStart(current, 0)
	f.observeDiskHang(current)
	f.observeConnection(current)
	if updated := getCondition(worker); updated != current.condition {
		current.condition, current.health.completedAt = updated, f.now
		f.reviewDownloads(current)
		f.listener.sweepWorker(worker)
	}
}

func (f *fleet) reviewDownloads(current *node) {
	for _, entry := range current.downloads {
		f.listener.markVersion(entry.version)
	}
}
