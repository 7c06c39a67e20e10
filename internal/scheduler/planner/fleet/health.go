package fleet

import (
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// maxFailureDoublings limits how long a worker whose downloads fail goes untried.
const maxFailureDoublings = 5

// health judges a worker by the outcomes of its downloads.
type health struct {
	// DiskError is the worker's own report.
	DiskError string

	// completedAt is when it last completed a download, or got one while idle.
	// OverrunSeconds is the time by which its next completion is late.
	completedAt    time.Duration
	OverrunSeconds float64
	// lastOverrunSeconds is that of its last completion, at succeededAt.
	lastOverrunSeconds float64
	succeededAt        time.Duration

	// failureCount downloads in a row have failed or stalled, the last with lastFailure.
	failureCount int
	lastFailure  string
	failedAt     time.Duration
	// failedAtOrigin means that only a download from the origin shows a recovery.
	failedAtOrigin bool
	// isLastFailureAmbiguous means that the worker is among the originFailures.
	isLastFailureAmbiguous bool
	// Penalty adds to its expected finish times until penaltyUntil, and has doubled
	// penaltyCount times. It excludes no worker, because an outage of the origin hits all.
	Penalty, penaltyUntil time.Duration
	penaltyCount          int

	lost lostCopies
}

func (h *health) HasDiskFault() bool { return h.DiskError != "" }

// getPenalty returns the seconds that its record adds to a new download's wait.
func (h *health) getPenalty() float64 { return h.OverrunSeconds + h.Penalty.Seconds() }

func (h *health) recordSuccess(entry *Download, now time.Duration) {
	h.succeededAt, h.lastOverrunSeconds = now, h.OverrunSeconds
	h.completedAt, h.OverrunSeconds = now, 0
	if entry.IsFromOrigin() || !h.failedAtOrigin {
		h.failureCount, h.Penalty, h.penaltyCount = 0, 0, 0
	}
}

// RecordFailure makes the worker the last choice, for a time that doubles with each relapse.
func (f *Fleet) RecordFailure(current *Node, message string, isAtOrigin bool) {
	h := &current.Health
	// Failures count as one while no worker gets anything from the origin, which may be down.
	isNew := !isAtOrigin || h.failureCount == 0 || f.originSuccessAt >= h.failedAt
	h.lastFailure, h.failedAtOrigin, h.failedAt = message, isAtOrigin, f.Now
	if isNew {
		h.failureCount++
	}
	if isAtOrigin {
		f.originFailures.add(current, isNew, f.Now)
	}
	if h.Penalty > 0 {
		return
	}
	h.Penalty = f.getFailurePenalty()
	h.penaltyUntil = f.Now + f.Settings.RepairDelay<<min(h.penaltyCount, maxFailureDoublings)
	if isNew {
		h.penaltyCount++
	}
	f.markStale(current)
}

// getFailurePenalty exceeds every price and queue of a healthy worker.
func (f *Fleet) getFailurePenalty() time.Duration {
	const penaltyTransfers = 100
	return f.Settings.RepairDelay + ConvertSeconds(penaltyTransfers*f.Model.TransferSeconds)
}

// updateHealth takes a report's disk_error, and ends what has expired.
func (f *Fleet) updateHealth(current *Node, diskError string) {
	h := &current.Health
	if h.DiskError != diskError {
		h.DiskError = diskError
		if diskError == "" && !h.failedAtOrigin {
			// The doubling continues, in case the disk only seems repaired.
			h.failureCount, h.Penalty = 0, 0
		}
		f.markStale(current)
		f.reviewDownloads(current)
	}
	if h.Penalty != 0 && f.Now >= h.penaltyUntil {
		h.Penalty = 0
		f.markStale(current)
	}
	if f.Now >= h.lost.expiresAt {
		h.lost.versionIDs = nil
	}
	if h.failureCount > 0 && f.Now > h.penaltyUntil+f.Settings.RepairDelay<<maxFailureDoublings {
		h.failureCount, h.penaltyCount = 0, 0
	}
}

// describeFailures returns "" for a single failure whose penalty has ended.
func (h *health) describeFailures() string {
	count := h.failureCount
	if h.isLastFailureAmbiguous && h.failedAtOrigin {
		count--
	}
	switch {
	case count > 1:
		return fmt.Sprintf("its last %d downloads failed: %s", count, h.lastFailure)
	case count == 1 && h.Penalty > 0:
		return "its last download failed: " + h.lastFailure
	}
	return ""
}

// ConvertSeconds saturates at a year, far below the overflow of a sum of durations.
func ConvertSeconds(seconds float64) time.Duration {
	const maxDuration = 365 * 24 * time.Hour
	return time.Duration(min(seconds, maxDuration.Seconds()) * float64(time.Second))
}

// ExplainWorker returns why the worker's start or downloads keep failing, or "".
func (f *Fleet) ExplainWorker(worker placement.Worker) string {
	if current := f.Nodes[worker]; current != nil {
		if current.hasStartTimedOut && worker.Liveness() == placement.Alive {
			return startTimeoutReason
		}
		if current.Connection.IsFlapping && worker.Liveness() != placement.Dead {
			return flappingReason
		}
		return current.Health.describeFailures()
	}
	return ""
}

// DescribeUnusableWorkers names the other cause of a lack of space, if there is one.
func (f *Fleet) DescribeUnusableWorkers() string {
	count := f.Members.Len() - f.Usable.Len()
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("; %d of %d workers take no downloads, because they are starting, silent, unreachable, lagging, quarantined or have a disk error (see `node list`)",
		count, f.Members.Len())
}
