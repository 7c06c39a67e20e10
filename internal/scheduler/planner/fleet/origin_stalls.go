package fleet

import (
	"maps"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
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

func (d *Download) isStalled() bool { return d.stalledSince != 0 }

// updateStall is called after each report of the download's worker.
func (f *Fleet) updateStall(entry *Download) {
	hasAdvanced := entry.Written > entry.previousWritten
	entry.previousWritten = entry.Written
	if hasAdvanced || !entry.IsFromOrigin() || entry.LastError == "" && !entry.Destination.isStalled() {
		entry.stalledSince = 0
		return
	}
	if !entry.isStalled() {
		entry.stalledSince = f.Now
	}
	if f.HasStallTimedOut(entry) && (entry.Destination.Worker.IsDraining() || f.Settings.OriginBudget > 0 || entry.Destination.Loads[entry.Reason].StalledCount >= maxDownloads) {
		f.listener.MarkVersion(entry.Version)
	}
}

// HasStallTimedOut leaves time for the replacement of a straggler, in case the fault is its worker's.
func (f *Fleet) HasStallTimedOut(entry *Download) bool {
	return entry.isStalled() && f.Now-entry.stalledSince >= 2*f.Settings.SilenceTimeout()
}

// IsQueueFullFor is isQueueFull without the downloads that are stalled, or that this one overtakes. Until its stall times out, one from the
// version's host counts at the worker's budget, so that a short outage does not lengthen the queue.
func (f *Fleet) IsQueueFullFor(current *Node, version placement.Version, reason pb.Reason) bool {
	queued := current.Loads[reason]
	isBrief := priority.IsUrgent(reason) && f.hasBriefSize(current, version)
	if isFull := f.isQueueFull(current, reason); !isFull || queued.StalledCount == 0 && !isBrief {
		return isFull
	}
	host := getOriginHost(version)
	for _, entry := range current.Downloads {
		isOvertaken := isBrief && !entry.isBrief()
		if entry.Reason != reason || !entry.isStalled() && !isOvertaken {
			continue
		}
		queued.ownSeconds -= entry.GetRemainingSeconds(&f.Model)
		if isInBackoff := entry.LastError != "" && f.HasStallTimedOut(entry); isOvertaken || isInBackoff || getOriginHost(entry.Version) != host {
			queued.OwnCount--
		} else {
			queued.ownSeconds += f.Model.GetDuration(entry.getRemainingBytes(), current.Worker.Spec().GetDownloadBudget())
		}
	}
	return f.exceedsQueueLimit(&queued, reason)
}

// ExceedsStallLimit bounds a worker's retries against one host. Beyond it, a request replaces a stalled download.
func (n *Node) ExceedsStallLimit(version placement.Version, reason pb.Reason) bool {
	if n.Loads[reason].StalledCount < maxDownloads {
		return false
	}
	host, count := getOriginHost(version), 0
	for _, entry := range n.Downloads {
		if entry.Reason == reason && entry.isStalled() && getOriginHost(entry.Version) == host {
			count++
		}
	}
	return count >= maxDownloads
}

// IsHostStalled reports whether the origin host of version counts as stalled.
func (f *Fleet) IsHostStalled(version placement.Version) bool {
	deadlines := f.originStalls.hostDeadlines
	return len(deadlines) > 0 && f.Now < deadlines[getOriginHost(version)]
}

func (f *Fleet) endHostStall(version placement.Version) {
	if stalls := &f.originStalls; len(stalls.hostDeadlines) > 0 {
		if host := getOriginHost(version); stalls.hostDeadlines[host] != 0 {
			stalls.hostSuccesses[host] = f.Now
			delete(stalls.hostDeadlines, host)
		}
	}
}

// HasHostStalls reports whether a host has stalled and has completed no download since.
func (f *Fleet) HasHostStalls() bool { return len(f.originStalls.hostDeadlines) > 0 }

// HasHostRecoveredSince reports whether a complete download has ended a stall of the version's host after stalledAt.
func (f *Fleet) HasHostRecoveredSince(version placement.Version, stalledAt time.Duration) bool {
	return f.originStalls.hostSuccesses[getOriginHost(version)] > stalledAt
}

// RecordHostStall makes the version's host count as stalled for duration.
func (f *Fleet) RecordHostStall(version placement.Version, duration time.Duration) {
	maps.DeleteFunc(f.originStalls.hostDeadlines, func(_ string, deadline time.Duration) bool { return deadline <= f.Now })
	f.originStalls.hostDeadlines[getOriginHost(version)] = f.Now + duration
}
