package gatewaycore

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// deadlinesPerQueryDuration bounds the entries of historyReads, whose deadlines are rounded up.
const deadlinesPerQueryDuration = 16

// historyReads holds the earlier snapshots that queries read, whose replaced versions
// can expire before those queries end. It is safe for concurrent use.
type historyReads struct {
	mutex            sync.Mutex
	oldestByDeadline map[time.Duration]uint64
	// isReleased is true after Core.ReleaseHistory.
	isReleased bool
}

// RecordHistoryRead asks the schedulers to keep the copies of the snapshot number until deadline. It
// returns false if that has left the newest snapshot's history, so that the request may come too late.
func (s *Selector) RecordHistoryRead(number uint64, deadline time.Duration) bool {
	step := max(s.Snapshot().Settings().MaxQueryDuration/deadlinesPerQueryDuration, 1)
	deadline = deadline.Truncate(step) + step
	h := &s.historyReads
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.oldestByDeadline == nil {
		h.oldestByDeadline = map[time.Duration]uint64{}
	}
	h.oldestByDeadline[deadline] = min(cmp.Or(h.oldestByDeadline[deadline], number), number)
	return !h.isReleased && s.Snapshot().HasHistory(number)
}

// ReleaseHistory follows the last query. It reports that no snapshot is readable, and returns that report's sequence.
func (c *Core) ReleaseHistory(now time.Duration) (sequence uint64) {
	h := &c.selector.historyReads
	h.mutex.Lock()
	h.isReleased = true
	h.mutex.Unlock()
	c.sendReport(now)
	return c.freshness.sent
}

// AwaitsAcknowledgement reports whether the stream is open, and the leader has yet to acknowledge the report with the sequence.
func (c *Core) AwaitsAcknowledgement(sequence uint64) bool {
	return c.connected && c.freshness.acknowledged < sequence
}

// findOldestReadable returns pb.GatewayReport.OldestReadable. The selector already has newest.
func (h *historyReads) findOldestReadable(newest *snapshot.Snapshot, now time.Duration) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isReleased {
		return 0
	}
	maps.DeleteFunc(h.oldestByDeadline, func(deadline time.Duration, _ uint64) bool { return deadline < now })
	oldest := newest.FindOldestRetained()
	for _, number := range h.oldestByDeadline {
		oldest = min(oldest, number)
	}
	return oldest
}
