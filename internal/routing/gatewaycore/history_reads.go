package gatewaycore

import (
	"maps"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// historyRead is a running query of the earlier snapshot number.
type historyRead struct {
	number   uint64
	deadline time.Duration
}

// historyReads holds the earlier snapshots that queries read, whose replaced versions
// can expire before those queries end. It is safe for concurrent use.
type historyReads struct {
	mutex   sync.Mutex
	running map[*historyRead]struct{}
	// isReleased is true after Core.ReleaseHistory.
	isReleased bool
}

// RecordHistoryRead asks the schedulers to keep the copies of the snapshot number until deadline, or until release is
// called. isRetained is false if number has left the newest snapshot's history, so that the request may come too late.
func (s *Selector) RecordHistoryRead(number uint64, deadline time.Duration) (release func(), isRetained bool) {
	h, read := &s.historyReads, &historyRead{number, deadline}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.running == nil {
		h.running = map[*historyRead]struct{}{}
	}
	h.running[read] = struct{}{}
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.running, read)
	}, !h.isReleased && s.Snapshot().HasHistory(number)
}

// HoldsHistory reports whether the schedulers may keep replaced copies for this gateway.
func (c *Core) HoldsHistory() bool {
	return c.isHistoryReported || c.current.FindOldestRetained() < c.current.Number()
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
	maps.DeleteFunc(h.running, func(read *historyRead, _ struct{}) bool { return read.deadline < now })
	oldest := newest.FindOldestRetained()
	for read := range h.running {
		oldest = min(oldest, read.number)
	}
	return oldest
}
