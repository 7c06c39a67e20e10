package planner

import (
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// maxFailureDoublings limits how long a worker whose downloads fail goes untried.
const maxFailureDoublings = 5

// health judges a worker by the outcomes of its downloads.
type health struct {
	// diskError is the worker's own report.
	diskError string

	// completedAt is when it last completed a download, or got one while idle.
	// overrunSeconds is the time by which its next completion is late.
	completedAt    time.Duration
	overrunSeconds float64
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
	// penalty adds to its expected finish times until penaltyUntil, and has doubled
	// penaltyCount times. It excludes no worker, because an outage of the origin hits all.
	penalty, penaltyUntil time.Duration
	penaltyCount          int

	lost lostCopies
}

func (h *health) hasDiskFault() bool { return h.diskError != "" }

// getPenalty returns the seconds that its record adds to a new download's wait.
func (h *health) getPenalty() float64 { return h.overrunSeconds + h.penalty.Seconds() }

func (h *health) recordSuccess(entry *download, now time.Duration) {
	h.succeededAt, h.lastOverrunSeconds = now, h.overrunSeconds
	h.completedAt, h.overrunSeconds = now, 0
	if entry.isFromOrigin() || !h.failedAtOrigin {
		h.failureCount, h.penalty, h.penaltyCount = 0, 0, 0
	}
}

// recordFailure makes the worker the last choice, for a time that doubles with each relapse.
func (f *fleet) recordFailure(current *node, message string, isAtOrigin bool) {
	h := &current.health
	// Failures count as one while no worker gets anything from the origin, which may be down.
	isNew := !isAtOrigin || h.failureCount == 0 || f.originSuccessAt >= h.failedAt
	h.lastFailure, h.failedAtOrigin, h.failedAt = message, isAtOrigin, f.now
	if isNew {
		h.failureCount++
	}
	if isAtOrigin {
		f.originFailures.add(current, isNew, f.now)
	}
	if h.penalty > 0 {
		return
	}
	h.penalty = f.getFailurePenalty()
	h.penaltyUntil = f.now + f.settings.RepairDelay<<min(h.penaltyCount, maxFailureDoublings)
	if isNew {
		h.penaltyCount++
	}
	f.markStale(current)
}

// getFailurePenalty exceeds every price and queue of a healthy worker.
func (f *fleet) getFailurePenalty() time.Duration {
	const penaltyTransfers = 100
	return f.settings.RepairDelay + convertSeconds(penaltyTransfers*f.model.transferSeconds)
}

// updateHealth takes a report's disk_error, and ends what has expired.
func (f *fleet) updateHealth(current *node, diskError string) {
	h := &current.health
	if h.diskError != diskError {
		h.diskError = diskError
		if diskError == "" && !h.failedAtOrigin {
			// The doubling continues, in case the disk only seems repaired.
			h.failureCount, h.penalty = 0, 0
		}
		f.markStale(current)
		f.reviewDownloads(current)
	}
	if h.penalty != 0 && f.now >= h.penaltyUntil {
		h.penalty = 0
		f.markStale(current)
	}
	if f.now >= h.lost.expiresAt {
		h.lost.versionIDs = nil
	}
	if h.failureCount > 0 && f.now > h.penaltyUntil+f.settings.RepairDelay<<maxFailureDoublings {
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
	case count == 1 && h.penalty > 0:
		return "its last download failed: " + h.lastFailure
	}
	return ""
}

// convertSeconds saturates at a year, far below the overflow of a sum of durations.
func convertSeconds(seconds float64) time.Duration {
	const maxDuration = 365 * 24 * time.Hour
	return time.Duration(min(seconds, maxDuration.Seconds()) * float64(time.Second))
}

// explainWorker returns why the worker's start or downloads keep failing, or "".
func (f *fleet) explainWorker(worker placement.Worker) string {
	if current := f.nodes[worker]; current != nil {
		if current.hasStartTimedOut && worker.Liveness() == placement.Alive {
			return startTimeoutReason
		}
		if current.connection.isFlapping && worker.Liveness() != placement.Dead {
			return flappingReason
		}
		return current.health.describeFailures()
	}
	return ""
}

// describeUnusableWorkers names the other cause of a lack of space, if there is one.
func (f *fleet) describeUnusableWorkers() string {
	count := f.members.Len() - f.usable.Len()
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("; %d of %d workers take no downloads, because they are starting, silent, unreachable, lagging, quarantined or have a disk error (see `node list`)",
		count, f.members.Len())
}
