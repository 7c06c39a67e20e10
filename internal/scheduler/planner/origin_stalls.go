package planner

import (
	"maps"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// originStalls holds the origin hosts from which all downloads of a version have stalled.
type originStalls struct {
	// hostDeadlines holds, by origin host, the time until which it counts as stalled.
	hostDeadlines map[string]time.Duration
	// hostSuccesses holds when a complete download last ended a host's stall.
	hostSuccesses map[string]time.Duration
}

func getOriginHost(version placement.Version) string {
	return nodeprotocol.GetOriginHost(version.URL())
}

func (d *download) isStalled() bool { return d.stalledSince != 0 }

// updateStall is called after each report of the download's worker.
func (f *fleet) updateStall(entry *download) {
	hasAdvanced := entry.written > entry.previousWritten
	entry.previousWritten = entry.written
	if hasAdvanced || !entry.isFromOrigin() || entry.lastError == "" && !entry.destination.isStalled() {
		entry.stalledSince = 0
		return
	}
	if !entry.isStalled() {
		entry.stalledSince = f.now
	}
	if f.hasStallTimedOut(entry) && (entry.destination.worker.IsDraining() || f.settings.OriginBudget > 0 || entry.destination.loads[entry.reason].stalledCount >= maxDownloads) {
		f.listener.markVersion(entry.version)
	}
}

// hasStallTimedOut leaves time for the replacement of a straggler, in case the fault is its worker's.
func (f *fleet) hasStallTimedOut(entry *download) bool {
	return entry.isStalled() && f.now-entry.stalledSince >= 2*f.settings.SilenceTimeout()
}

// isQueueFullFor is isQueueFull without the stalled downloads. Until its stall times out, one from the
// version's host counts at the worker's budget, so that a short outage does not lengthen the queue.
func (f *fleet) isQueueFullFor(current *node, version placement.Version, reason pb.Reason) bool {
	queued := current.loads[reason]
	if isFull := f.isQueueFull(current, reason); !isFull || queued.stalledCount == 0 {
		return isFull
	}
	host := getOriginHost(version)
	for _, entry := range current.downloads {
		if entry.reason != reason || !entry.isStalled() {
			continue
		}
		queued.ownSeconds -= entry.getRemainingSeconds(&f.model)
		if isInBackoff := entry.lastError != "" && f.hasStallTimedOut(entry); isInBackoff || getOriginHost(entry.version) != host {
			queued.ownCount--
		} else {
			queued.ownSeconds += f.model.getDuration(entry.getRemainingBytes(), current.worker.Spec().GetDownloadBudget())
		}
	}
	return f.exceedsQueueLimit(&queued, reason)
}

// exceedsStallLimit bounds a worker's retries against one host. Beyond it, a request replaces a stalled download.
func (n *node) exceedsStallLimit(version placement.Version, reason pb.Reason) bool {
	if n.loads[reason].stalledCount < maxDownloads {
		return false
	}
	host, count := getOriginHost(version), 0
	for _, entry := range n.downloads {
		if entry.reason == reason && entry.isStalled() && getOriginHost(entry.version) == host {
			count++
		}
	}
	return count >= maxDownloads
}

func (f *fleet) isHostStalled(version placement.Version) bool {
	deadlines := f.originStalls.hostDeadlines
	return len(deadlines) > 0 && f.now < deadlines[getOriginHost(version)]
}

func (f *fleet) endHostStall(version placement.Version) {
	if stalls := &f.originStalls; len(stalls.hostDeadlines) > 0 {
		if host := getOriginHost(version); stalls.hostDeadlines[host] != 0 {
			stalls.hostSuccesses[host] = f.now
			delete(stalls.hostDeadlines, host)
		}
	}
}

// hasHostStalls reports whether a host has stalled and has completed no download since.
func (f *fleet) hasHostStalls() bool { return len(f.originStalls.hostDeadlines) > 0 }

// hasHostRecoveredSince reports whether a complete download has ended a stall of the version's host after stalledAt.
func (f *fleet) hasHostRecoveredSince(version placement.Version, stalledAt time.Duration) bool {
	return f.originStalls.hostSuccesses[getOriginHost(version)] > stalledAt
}

// recordHostStall makes the version's host count as stalled for duration.
func (f *fleet) recordHostStall(version placement.Version, duration time.Duration) {
	maps.DeleteFunc(f.originStalls.hostDeadlines, func(_ string, deadline time.Duration) bool { return deadline <= f.now })
	f.originStalls.hostDeadlines[getOriginHost(version)] = f.now + duration
}
