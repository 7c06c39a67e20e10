package schedulercore

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file finds the expired versions that gateways may still read. A gateway that is silent or lagging
// accepts queries of its retained versions until its lease ends, and they end within the rest of a retention.

// silentRead is the oldestReadable of a gateway that has lost contact.
type silentRead struct {
	oldestReadable uint64
	endsAt         time.Duration
	// tracker is nil for the reads that an earlier leader has recorded.
	tracker *gatewayTracker
}

func (t *gatewayTable) addSilentRead(added silentRead) {
	if added.oldestReadable != 0 {
		t.silentReads = append(t.silentReads, added)
	}
}

func (l *leader) recordSilentRead(tracker *gatewayTracker, now time.Duration) {
	l.gateways.addSilentRead(silentRead{l.getOldestReadable(tracker, now), tracker.heardAt + l.state.Retention(), tracker})
}

// removeSilentRead applies to a process that has returned, because its newer report covers all its queries.
func (t *gatewayTable) removeSilentRead(report *pb.GatewayReport) {
	t.silentReads = slices.DeleteFunc(t.silentReads, func(read silentRead) bool {
		tracker := read.tracker
		return tracker != nil && tracker.hasReported && tracker.name == report.GetName() && report.GetSequence()-tracker.sequence <= maxSequenceGap
	})
}

// mergeSilentReads forgets the reads that have ended, and returns one that covers the others.
func (t *gatewayTable) mergeSilentReads(now time.Duration) silentRead {
	t.silentReads = slices.DeleteFunc(t.silentReads, func(read silentRead) bool { return read.endsAt <= now })
	merged := silentRead{endsAt: now}
	for _, read := range t.silentReads {
		merged.oldestReadable, merged.endsAt = selectOldest(merged.oldestReadable, read.oldestReadable), max(merged.endsAt, read.endsAt)
	}
	return merged
}

func (l *leader) saveGatewayReads(timers *pb.LeaderTimers, now time.Duration) {
	merged := l.gateways.mergeSilentReads(now)
	timers.SilentOldestReadable, timers.SilentReadMilliseconds = merged.oldestReadable, (merged.endsAt - now).Milliseconds()
	for _, tracker := range l.gateways.listProcesses() {
		timers.OldestReadable = selectOldest(timers.OldestReadable, l.getOldestReadable(tracker, now))
	}
}

// selectOldest ignores a zero.
func selectOldest(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// getOldestReadable returns zero for a gateway that can have no query, because its snapshot was replaced over a retention ago.
func (l *leader) getOldestReadable(tracker *gatewayTracker, now time.Duration) uint64 {
	if tracker.hasReported && tracker.applied < l.core.getExpiredNumber(now) {
		return 0
	}
	return tracker.oldestReadable
}

// findOldestReadable returns planner.Step.OldestReadable.
func (l *leader) findOldestReadable(now time.Duration) uint64 {
	oldest := l.gateways.mergeSilentReads(now).oldestReadable
	for _, processes := range l.gateways.byName.Scan {
		for _, tracker := range processes {
			if !tracker.hasReported {
				return 1
			}
			oldest = selectOldest(oldest, l.getOldestReadable(tracker, now))
		}
	}
	return oldest
}
