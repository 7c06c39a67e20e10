package worker

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// maxSegmentDelay is how long a network is assumed to hold a packet at most. Linux's TIME_WAIT assumes the same.
const maxSegmentDelay = time.Minute

// chargeAbandonedRange keeps byteCount bytes in the budget while the range's path may hold them, which is until
// the source answers the close of its connection. The core's own charge covers the first cycle. It releases watch.
func (w *worker) chargeAbandonedRange(watch *socket.CloseWatch, byteCount int64) {
	defer watch.Release()
	if watch == nil || !watch.WaitForPeer(w.ctx, w.settings.Load().Cycle) {
		return
	}
	w.runEvent(func(now time.Duration) { w.core.HoldAbandonedBytes(byteCount, now) })
	watch.WaitForPeer(w.ctx, maxSegmentDelay)
	w.runEvent(func(now time.Duration) { w.core.ReleaseAbandonedBytes(byteCount, now) })
}
