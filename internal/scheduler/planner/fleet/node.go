package fleet

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxDownloads limits a worker's queue of one reason, however small the chunks are.
	maxDownloads = 128
	// maxPreemption ages waiting downloads. Once a reason has put this many mean transfers
	// ahead of them, the worker takes no more of that reason until one of them is complete, or they are failing.
	maxPreemption = 6
)

// Node is the planner's bookkeeping for one worker.
type Node struct {
	Worker    placement.Worker
	condition condition
	// IsHeard means that the worker has reported to this leader.
	IsHeard, IsLagging bool
	// startDeadline is zero unless it has been alive since it was last connected; see start_timeout.go.
	startDeadline    time.Duration
	hasStartTimedOut bool
	// HangDeadline is zero unless its disk hangs; see disk_hangs.go.
	HangDeadline time.Duration
	Connection   connectionHistory
	// HasDeferredAdoption means that a review passed over one of its copies because it lags.
	HasDeferredAdoption bool
	// HasDeferredRelisting means that it is in balancer.deferredRelistings.
	HasDeferredRelisting bool
	// delay is the highest recent Lag.Delay beyond a cycle, which holds until delayUntil.
	delay, delayUntil time.Duration
	Throughput        throughput
	Health            health
	// buildRate is the reported bytes per second of its local builds, or zero.
	buildRate float64
	// partAssignedAt is when it last got a part, or zero.
	partAssignedAt time.Duration

	// Downloads holds the ASSIGNED records, and those that the last step proposed, in the
	// order in which the worker runs them. Uploads holds those of which it is the source.
	Downloads, Uploads              []*Download
	Loads                           [priority.Count]load
	uploadSeconds, expeditedSeconds float64
	// PartSeconds is the share of expeditedSeconds for parts.
	PartSeconds float64
	// preemptedSeconds sums, by reason, the downloads that count toward maxPreemption.
	preemptedSeconds [priority.Count]float64
	hasProposals     bool
	// Unapplied steps add plannedBytes to its occupied space, and activatedBytes to its
	// active replicas. outgoingBytes is being moved away.
	plannedBytes, activatedBytes, outgoingBytes int64
	// finishedOriginBytes sums the finished downloads that keep their shares of origin_budget; see origin_budget.go.
	finishedOriginBytes int64
	// UnderfilledAt is the last evaluation that found it below FilledRatio. It has been below
	// UnderfilledRatio from UnderfilledSince on, and IsBelowBand holds until it is filled.
	UnderfilledSince, UnderfilledAt time.Duration
	IsBelowBand                     bool
	// MoveCursor rotates through Worker.Versions in search of replicas to move.
	MoveCursor int
	// SourceCursor rotates through Fleet.Members, fullest first, in search of moves to this worker.
	SourceCursor int

	isStale bool
	Entry   IndexEntry
	pool    *pool
	costs   [priority.Count]costEntry
}

// load describes a worker's queue as a new download of one reason meets it.
type load struct {
	// aheadSeconds is the backlog of higher priorities, and ownSeconds that of the same.
	aheadSeconds, ownSeconds float64
	// OwnBytes is what the downloads of the same priority have yet to transfer.
	OwnBytes float64
	// StalledCount of the OwnCount downloads are stalled.
	OwnCount, StalledCount int
	// DelayWeight is the highest among the downloads that it would preempt.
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

// IsLost reports whether the worker's replicas are replaced at once.
func IsLost(worker placement.Worker) bool {
	return worker.Liveness() == placement.Dead || worker.IsQuarantined()
}

// GetRate returns the expected download rate, in bytes per second.
func (n *Node) GetRate() float64 {
	budget := n.Worker.Spec().GetDownloadBudget()
	if n.Throughput.isSlow {
		return max(n.Throughput.Rate, budget*stalledShare/2)
	}
	return budget
}

func (n *Node) updateLoads(model *CostModel) {
	n.Loads, n.uploadSeconds, n.expeditedSeconds, n.PartSeconds = [priority.Count]load{}, 0, 0, 0
	for _, entry := range n.Uploads {
		n.uploadSeconds += entry.getRemainingBytes() / n.Worker.Spec().GetDownloadBudget()
	}
	for _, entry := range n.Downloads {
		current, seconds := &n.Loads[entry.Reason], entry.GetRemainingSeconds(model)
		current.ownSeconds += seconds
		current.OwnBytes += entry.getRemainingBytes()
		current.OwnCount++
		if entry.isPart && entry.IsExpedited() {
			n.PartSeconds += seconds
		}
		if entry.isStalled() {
			current.StalledCount++
		}
		if entry.IsExpedited() {
			n.expeditedSeconds += seconds
		}
	}
	var aheadSeconds, delayWeight float64
	for _, reason := range priority.ServingOrder {
		n.Loads[reason].aheadSeconds = aheadSeconds
		aheadSeconds += n.Loads[reason].ownSeconds
	}
	lowerCount := 0
	for _, reason := range slices.Backward(priority.ServingOrder) {
		n.Loads[reason].delayWeight = delayWeight
		if lowerCount == 0 || n.preemptedSeconds[reason] > 0 && n.Loads[reason].OwnCount == n.Loads[reason].StalledCount && n.areLowerPrioritiesFailing(reason) {
			n.preemptedSeconds[reason] = 0
		}
		lowerCount += n.Loads[reason].OwnCount
		if n.Loads[reason].OwnCount > 0 {
			delayWeight = max(delayWeight, priority.Policies[reason].DelayWeight)
		}
	}
}

// areLowerPrioritiesFailing reports whether, among the downloads that reason preempts, one is
// retrying an error and none is advancing. Such downloads may never end, and use no budget.
func (n *Node) areLowerPrioritiesFailing(reason pb.Reason) (hasError bool) {
	for _, entry := range n.Downloads {
		switch {
		case !nodeprotocol.Precedes(reason, entry.Reason):
		case entry.LastError != "":
			hasError = true
		case entry.Written > 0:
			return false
		}
	}
	return hasError
}

// getWait returns the seconds until a new download of this reason starts.
func (n *Node) getWait(reason pb.Reason) float64 {
	backlog := n.Loads[reason].aheadSeconds + n.Loads[reason].ownSeconds + n.uploadSeconds
	return max(backlog, n.delay.Seconds()) + n.Health.getPenalty()
}

// getPartWait is like getWait, for a part.
func (n *Node) getPartWait(reason pb.Reason) float64 {
	if !priority.IsUrgent(reason) {
		return n.getWait(reason)
	}
	return max(n.PartSeconds, n.delay.Seconds()) + n.Health.getPenalty()
}

// getExpeditedWait is like getWait, for a download that precedes every priority.
func (n *Node) getExpeditedWait() float64 {
	return max(n.expeditedSeconds, n.delay.Seconds()) + n.Health.getPenalty()
}

// isQueueFull reports whether a download of this reason must wait in the scheduler.
func (f *Fleet) isQueueFull(current *Node, reason pb.Reason) bool {
	return f.exceedsQueueLimit(&current.Loads[reason], reason)
}

func (f *Fleet) exceedsQueueLimit(queued *load, reason pb.Reason) bool {
	return queued.OwnCount >= maxDownloads || !f.IsAboutToIdle(queued.ownSeconds-priority.Policies[reason].MaxQueue*f.Model.TransferSeconds)
}

// CanPreempt applies maxPreemption.
func (f *Fleet) CanPreempt(current *Node, reason pb.Reason) bool {
	return current.preemptedSeconds[reason] <= maxPreemption*f.Model.TransferSeconds
}

// GetFreeBytes deducts what the current step assigns.
func (n *Node) GetFreeBytes() int64 {
	return n.Worker.Spec().GetCapacity() - n.Worker.GetOccupiedBytes() - n.plannedBytes
}

// GetShare returns size as a fraction of the worker's capacity.
func (n *Node) GetShare(size int64) float64 {
	return float64(size) / float64(n.Worker.Spec().GetCapacity())
}

// GetCopyShare returns the charge of version as a fraction of the worker's capacity.
func (n *Node) GetCopyShare(version placement.Version) float64 {
	return n.GetShare(n.Worker.GetCharge(version))
}

// ObserveAssignment takes a commit's change of one worker's status and replicas.
func (f *Fleet) ObserveAssignment(delta placement.WorkerAssignment) {
	worker := delta.Worker
	current := f.GetNode(worker)
	f.markStale(current)
	f.pruneDownloads(current)
	for _, entry := range delta.Assignment.GetEntries() {
		if entry.GetDownload() != nil {
			version := f.State.Version(entry.GetVersion())
			f.ObserveDownload(version, version.FindReplica(worker))
		}
	}
	f.observeStart(current, 0)
	f.observeDiskHang(current)
	f.observeConnection(current)
	if updated := getCondition(worker); updated != current.condition {
		current.condition, current.Health.completedAt = updated, f.Now
		f.reviewDownloads(current)
		f.listener.SweepWorker(worker)
	}
}

func (f *Fleet) reviewDownloads(current *Node) {
	for _, entry := range current.Downloads {
		f.listener.MarkVersion(entry.Version)
	}
}
