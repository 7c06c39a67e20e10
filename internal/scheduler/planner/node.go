package planner

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Short names of the reasons; see pb.Reason.
const (
	noReason    = pb.Reason_REASON_UNSPECIFIED
	unavailable = pb.Reason_REASON_UNAVAILABLE
	lastCopy    = pb.Reason_REASON_LAST_COPY
	repair      = pb.Reason_REASON_REPAIR
	smallChange = pb.Reason_REASON_CHANGE
	largeChange = pb.Reason_REASON_LARGE_CHANGE
	drain       = pb.Reason_REASON_DRAIN
	hot         = pb.Reason_REASON_HOT
	bulkChange  = pb.Reason_REASON_BULK_CHANGE
	balance     = pb.Reason_REASON_BALANCE
)

// isEmergency reports whether the reason means that at most one copy is reachable.
func isEmergency(reason pb.Reason) bool { return reason == unavailable || reason == lastCopy }

// isUrgent reports whether a download of this reason preempts repairs.
func isUrgent(reason pb.Reason) bool { return nodeprotocol.Precedes(reason, repair) }

// node is the planner's bookkeeping for one worker.
type node struct {
	worker    *state.Worker
	condition condition
	// isHeard means that the worker has reported to this leader.
	isHeard, isLagging bool
	// hasDeferredAdoption means that a review passed over one of its copies because it lags.
	hasDeferredAdoption bool
	// delay is the highest recent Lag.Delay, which holds until delayUntil.
	delay, delayUntil time.Duration
	// excludedUntil keeps new downloads off a failing disk.
	excludedUntil time.Duration
	throughput    throughput

	// downloads holds the ASSIGNED records, and those that the last step proposed.
	downloads    []download
	hasProposals bool
	// plannedBytes is assigned by the last step. outgoingBytes is being moved away.
	plannedBytes, outgoingBytes int64
	// hotLoad is the reads per second that it gets for hot chunks.
	hotLoad float64
	// The balancer found it underfilled at every evaluation in this interval.
	underfilledSince, underfilledAt time.Duration
	// moveCursor rotates through Worker.Versions in search of replicas to move.
	moveCursor int

	isStale bool
	entry   indexEntry
}

// condition is the part of a worker's status on which its versions' reviews depend.
type condition struct {
	liveness                pb.Liveness
	isConnected, isDraining bool
}

func getCondition(worker *state.Worker) condition {
	return condition{worker.Liveness, worker.IsEligible(), worker.Draining}
}

type download struct {
	version *state.Version
	// size repeats the version's, which spares searches a cache miss.
	size       int64
	reason     pb.Reason
	assignedAt time.Duration
	received   int64
	// lastError is the transient error that the worker is retrying.
	lastError string
	hasFailed bool
}

func (n *node) findDownload(version *state.Version) *download {
	for i := range n.downloads {
		if n.downloads[i].version == version {
			return &n.downloads[i]
		}
	}
	return nil
}

func (n *node) setDownload(version *state.Version, reason pb.Reason, now time.Duration) {
	if existing := n.findDownload(version); existing != nil {
		existing.reason = reason
		return
	}
	n.downloads = append(n.downloads, download{version: version, size: version.Size, reason: reason, assignedAt: now})
}

// pruneDownloads removes the downloads that the state does not hold.
func (n *node) pruneDownloads() {
	n.downloads = slices.DeleteFunc(n.downloads, func(entry download) bool {
		replica := entry.version.FindReplica(n.worker)
		return replica == nil || replica.State != state.Assigned
	})
}

// getRate returns the expected download rate, in bytes per second.
func (n *node) getRate() float64 {
	if n.throughput.isSlow {
		return n.throughput.rate
	}
	return n.worker.Spec.GetDownloadBudget()
}

// getBacklog returns the seconds of downloads that a new one of this reason waits for.
func (n *node) getBacklog(reason pb.Reason) float64 {
	var remainingBytes int64
	for i := range n.downloads {
		if entry := &n.downloads[i]; !nodeprotocol.Precedes(reason, entry.reason) {
			remainingBytes += max(entry.size-entry.received, 1)
		}
	}
	return float64(remainingBytes) / n.getRate()
}

func (n *node) getFreeBytes() int64 {
	return n.worker.Spec.GetCapacity() - n.worker.Usage.UsedBytes - n.plannedBytes
}

// getShare returns size as a fraction of the worker's capacity.
func (n *node) getShare(size int64) float64 {
	return float64(size) / float64(n.worker.Spec.GetCapacity())
}

func (p *Planner) observeAssignment(delta state.WorkerAssignment) {
	worker := delta.Worker
	current := p.fleet.getNode(worker)
	p.fleet.markStale(current)
	current.pruneDownloads()
	for _, entry := range delta.Assignment.GetEntries() {
		if order := entry.GetDownload(); order != nil {
			current.setDownload(p.state.Version(entry.GetVersion()), order.GetReason(), p.now)
		}
	}
	if updated := getCondition(worker); updated != current.condition {
		current.condition = updated
		p.reviewDownloads(current)
		p.sweep.addWorker(worker)
	}
}

func (p *Planner) reviewDownloads(current *node) {
	for _, entry := range current.downloads {
		p.markDirty(p.getTask(entry.version))
	}
}
