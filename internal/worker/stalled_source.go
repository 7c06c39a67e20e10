package worker

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file budgets for the bytes that the path to one source holds while other sources deliver.

// stallRetention bounds the table. It exceeds the time for which TCP retransmits.
const stallRetention = 20 * time.Minute

type stalledSources struct {
	mutex     sync.Mutex
	byAddress map[string]sourceStall
}

type sourceStall struct {
	// byteCount is what the interrupted ranges had not received at failedAt.
	byteCount int64
	// resumeAt is zero until a new connection has crossed the path.
	failedAt, resumeAt time.Time
}

// detectStalledSource follows a range from address that ended without its last byteCount bytes.
func (w *worker) detectStalledSource(address string, byteCount int64, silence time.Duration) {
	if silence <= stalledLinkCycles*w.settings.Load().Cycle {
		return
	}
	w.fetcher.closeConnections()
	sources := &w.stalledSources
	sources.mutex.Lock()
	defer sources.mutex.Unlock()
	maps.DeleteFunc(sources.byAddress, func(_ string, stall sourceStall) bool { return time.Since(stall.failedAt) > stallRetention })
	sources.byAddress[address] = sourceStall{byteCount: sources.byAddress[address].byteCount + byteCount, failedAt: time.Now()}
}

// recordConnection returns the bytes that may arrive now, although their charge is expiring.
func (s *stalledSources) recordConnection(address string, cycle time.Duration) (lateByteCount int64, resumeAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stall, found := s.byAddress[address]
	if found && stall.resumeAt.IsZero() {
		if time.Since(stall.failedAt) > cycle {
			lateByteCount = stall.byteCount
		}
		stall.byteCount, stall.resumeAt = 0, time.Now().Add(cycle)
		s.byAddress[address] = stall
	}
	return lateByteCount, stall.resumeAt
}

// waitForStalledSource leaves the cycle after a new connection to the bytes that its path may have held.
// Other sources continue with the rest of the budget, from linkResumeAt on.
func (w *worker) waitForStalledSource(ctx context.Context, address string, linkResumeAt time.Time) {
	lateByteCount, resumeAt := w.stalledSources.recordConnection(address, w.settings.Load().Cycle)
	if lateByteCount > 0 {
		w.runEvent(func(now time.Duration) { w.core.ChargeLateBytes(lateByteCount, now) })
	}
	if delay := max(time.Until(resumeAt), time.Until(linkResumeAt)); delay > 0 {
		ctxtime.Sleep(ctx, delay)
	}
}
