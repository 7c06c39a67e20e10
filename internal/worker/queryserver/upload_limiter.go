package queryserver

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

const (
	// minResponseRate, in bytes per second, is the least share for which a response is admitted: one frame of a proof.
	minResponseRate = 16 << 10
	// minQueueLength responses are admitted at any upload limit.
	minQueueLength = 8
)

// uploadLimiter shares the upload limit round-robin. A round takes burstDuration, however many
// responses wait, so that none looks stalled. Only the head of the queue takes tokens, so a
// cancelled response leaves no debt. All peers together have one position in the queue.
type uploadLimiter struct {
	tokens         *rate.Limiter
	turn, peerTurn *semaphore.Weighted

	mutex sync.Mutex
	// The queued responses, with queuedBytes left to send, wait for tokens. One that waits for its reader does not count.
	queued      shareTable
	queuedBytes int64
	entries     map[*response]backlogEntry
}

// newUploadLimiter returns nil if bytesPerSecond is zero.
func newUploadLimiter(bytesPerSecond float64) *uploadLimiter {
	if bytesPerSecond == 0 {
		return nil
	}
	return &uploadLimiter{
		tokens: newLimiter(bytesPerSecond), turn: semaphore.NewWeighted(1), peerTurn: semaphore.NewWeighted(1),
		entries: map[*response]backlogEntry{},
	}
}

// SetUploadLimit replaces Config.UploadLimit, also for the responses in progress. It must not be negative.
func (s *Server) SetUploadLimit(bytesPerSecond float64) {
	s.uploadLimiter.Store(newUploadLimiter(bytesPerSecond))
}

// waitForTokens returns how many of count bytes the response may send now.
func (l *uploadLimiter) waitForTokens(ctx context.Context, r *response, count int) (int, error) {
	if r.isPeer() {
		if err := l.peerTurn.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer l.peerTurn.Release(1)
	}
	if err := l.enqueueResponse(r); err != nil {
		return 0, err
	}
	defer l.dequeueResponse(r)
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer l.turn.Release(1)
	count = min(count, l.getGrantSize(r))
	return count, l.tokens.WaitN(ctx, count)
}

// enqueueResponse refuses a gateway's response, before its first byte, if it would keep others from finishing.
func (l *uploadLimiter) enqueueResponse(r *response) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !r.headerSent && r.isGateway() && l.queued.totalCount > 0 {
		limit := float64(l.tokens.Limit())
		isFull := !l.queued.isBelowShare(r.gateway, max(int(limit/minResponseRate), minQueueLength))
		// It ends once the queue has drained, or sooner at its gateway's share of the limit.
		sentBytes := min(float64(l.queuedBytes+r.remainingSize), float64(r.remainingSize)*float64((len(l.queued.counts)+1)*(l.queued.counts[r.gateway]+1)))
		isTooLong := !r.deadline.IsZero() && sentBytes > limit*time.Until(r.deadline).Seconds()
		// A refused test read must mean a fault, and an engine has already computed its answer.
		isExempt := r.isShort() && l.queued.counts[r.gateway] == 0 || r.isEngineQuery
		if isFull || isTooLong || !isExempt && isBacklogged(maps.Values(l.entries), r.gateway, r.remainingSize, limit) {
			return newStatusError(workerapi.StatusOverloaded, "the worker is at its upload limit of %.0f B/s", limit)
		}
	}
	l.queued.addSlot(r.gateway)
	l.queuedBytes += r.remainingSize
	l.entries[r] = backlogEntry{gateway: r.gateway, size: r.remainingSize}
	return nil
}

func (l *uploadLimiter) dequeueResponse(r *response) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queued.removeSlot(r.gateway)
	l.queuedBytes -= r.remainingSize
	delete(l.entries, r)
}

// getGrantSize gives each gateway the same bytes in a round, and an audit, or the peers, as much as all gateways together.
func (l *uploadLimiter) getGrantSize(r *response) int {
	if !r.isGateway() {
		return l.tokens.Burst()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.tokens.Burst()/(len(l.queued.counts)*l.queued.counts[r.gateway]), 1)
}

// tryTakeTokens neither waits nor overtakes the queue. It accepts a nil receiver.
func (l *uploadLimiter) tryTakeTokens(count int) bool {
	if l == nil {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queued.totalCount == 0 && l.tokens.AllowN(time.Now(), count)
}
