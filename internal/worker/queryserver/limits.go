package queryserver

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

const (
	// burstDuration is the unused allowance that a limiter accumulates.
	burstDuration = 100 * time.Millisecond
	// maxQueueDelay is short because another replica can answer sooner.
	maxQueueDelay = 50 * time.Millisecond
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

// admitQuery waits for the query's turn, or refuses it at once if that is more
// than maxQueueDelay away.
func (s *Server) admitQuery(ctx context.Context) error {
	if s.queryLimiter.Allow() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxQueueDelay)
	defer cancel()
	if s.queryLimiter.Wait(ctx) != nil {
		return newStatusError(workerapi.StatusOverloaded, "the worker is at its query capacity of %g/s", s.config.QueryCapacity)
	}
	return nil
}

// isLimitTooLow reports whether a passed audit would misrepresent what gateways get.
func (s *Server) isLimitTooLow() bool {
	upload := s.uploadLimiter.Load()
	return s.queryLimiter != nil && s.queryLimiter.Limit() < workerapi.MinQueryCapacity || upload != nil && upload.tokens.Limit() < workerapi.MinUploadLimit
}
