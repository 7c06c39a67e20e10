package queryserver

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

const (
	// burstDuration is the unused allowance that a limiter accumulates.
	burstDuration = 100 * time.Millisecond
	// queueDuration sizes the queue of queryLimiter. It is short because another replica can answer sooner.
	queueDuration = 50 * time.Millisecond
)

// Statistics are totals since the start of a Server.
type Statistics struct {
	Requests uint64
	// Failures counts error statuses and aborted responses, Overloads included.
	Failures  uint64
	Overloads uint64
	// QueryBytes and PeerBytes count response bodies.
	QueryBytes uint64
	PeerBytes  uint64
}

type counters struct{ requests, failures, overloads, queryBytes, peerBytes atomic.Uint64 }

// GetStatistics returns the current totals.
func (s *Server) GetStatistics() Statistics {
	c := &s.counters
	return Statistics{c.requests.Load(), c.failures.Load(), c.overloads.Load(), c.queryBytes.Load(), c.peerBytes.Load()}
}

func newLimiter(perSecond float64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(perSecond), int(min(math.Ceil(perSecond*burstDuration.Seconds()), math.MaxInt32)))
}

// queryLimiter shares the query capacity round-robin: the queue is served in order, and each gateway has an
// equal share of it. Only its head takes a token, so a cancelled read delays no other.
type queryLimiter struct {
	tokens *rate.Limiter
	turn   *semaphore.Weighted

	mutex  sync.Mutex
	queued shareTable
}

// admitQuery waits for the read's turn, or refuses it at once if its gateway has its share of the queue.
func (l *queryLimiter) admitQuery(ctx context.Context, gateway gatewayID) error {
	isQueued, err := l.admitOrEnqueue(gateway)
	if !isQueued {
		return err
	}
	defer l.dequeueQuery(gateway)
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.turn.Release(1)
	return l.tokens.Wait(ctx)
}

func (l *queryLimiter) admitOrEnqueue(gateway gatewayID) (isQueued bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queued.totalCount == 0 && l.tokens.Allow() {
		return false, nil
	}
	if capacity := float64(l.tokens.Limit()); !l.queued.isBelowShare(gateway, int(capacity*queueDuration.Seconds())) {
		return false, newStatusError(workerapi.StatusOverloaded, "this gateway has its share of the worker's query capacity of %g/s", capacity)
	}
	l.queued.addSlot(gateway)
	return true, nil
}

func (l *queryLimiter) dequeueQuery(gateway gatewayID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queued.removeSlot(gateway)
}

// tryTakeTokens neither waits nor overtakes the queue. It accepts a nil receiver.
func (l *queryLimiter) tryTakeTokens(count int) bool {
	if l == nil {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queued.totalCount == 0 && l.tokens.AllowN(time.Now(), count)
}
