package router

import (
	"context"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const releaseTimeout, releasePollInterval = time.Second, 10 * time.Millisecond

// ReleaseHistory follows the last query, and precedes the end of Run. It tells the schedulers that no query needs a replaced
// chunk, whose copies they would otherwise keep for up to one more retention. It waits at most a second for their answer.
func (r *Router) ReleaseHistory(ctx context.Context) {
	r.mutex.Lock()
	holdsHistory := r.published.Load().Snapshot != nil && r.core.HoldsHistory()
	r.mutex.Unlock()
	if !holdsHistory {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	var sequence uint64
	(*subscription)(r).handleEvent(func(now time.Duration) { sequence = r.core.ReleaseHistory(now) })
	for range ctxtime.Tick(ctx, releasePollInterval) {
		r.mutex.Lock()
		isPending := r.core.AwaitsAcknowledgement(sequence)
		r.mutex.Unlock()
		if !isPending {
			return
		}
	}
}
