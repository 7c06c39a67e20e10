package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/router"
)

const drainPollInterval = 20 * time.Millisecond

var errShuttingDown = errors.New("the gateway is shutting down")

func (s *server) checkReady() error {
	if s.isDraining.Load() {
		return errShuttingDown
	}
	err := s.router.CheckReady()
	if s.config.ServeStale && errors.Is(err, router.ErrStale) {
		return nil
	}
	return err
}

// getQueryTimeout returns the longest time for which a query can run.
func (s *server) getQueryTimeout() time.Duration {
	return s.router.MaxQueryDuration() + writeGracePeriod
}

// drainQueries fails /readyz, and waits for Config.ShutdownDelay and for the queries and relayed reads that
// are running now. New ones are answered meanwhile, because a load balancer reacts late.
func (s *server) drainQueries(ctx context.Context) {
	s.isDraining.Store(true)
	s.followers.drain()
	s.config.Logger.Info("shutting down after the running queries; a second signal aborts them", "queries", s.drainCount.Load())
	ctx, cancel := context.WithTimeout(ctx, max(s.getQueryTimeout(), s.config.ShutdownDelay))
	defer cancel()
	startedAt := time.Now()
	s.router.DrainRelay(ctx)
	for range ctxtime.Tick(ctx, drainPollInterval) {
		if time.Since(startedAt) >= s.config.ShutdownDelay && s.drainCount.Load() == 0 {
			return
		}
	}
}
