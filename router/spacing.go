package router

import (
	"context"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/ctxtime"
	"github.com/fathom-archive/chunksched/internal/workerclient"
)

const spacingsPerHeartbeat = 8

// sendSpacing separates the requests of one read. During an outage a read comes to
// wait for a connection to every replica. When they return together, it would send
// each a request, and so multiply the backlog.
type sendSpacing struct {
	interval time.Duration
	// activeFrom exempts the hedges and retries of a read that is younger than interval.
	activeFrom time.Time

	mutex  sync.Mutex
	sentAt time.Time
}

func newSendSpacing(heartbeatInterval time.Duration) *sendSpacing {
	interval := heartbeatInterval / spacingsPerHeartbeat
	return &sendSpacing{interval: interval, activeFrom: time.Now().Add(interval)}
}

// reserveSend returns zero if an attempt may send its request, and otherwise the time
// to wait. Only a request that was sent after waitingSince delays it.
func (s *sendSpacing) reserveSend(waitingSince time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if delay := s.interval - now.Sub(s.sentAt); delay > 0 && s.sentAt.After(waitingSince) && s.sentAt.After(s.activeFrom) {
		return delay
	}
	s.sentAt = now
	return 0
}

// acquireConnection returns a connection on which the request is to be sent at once.
func (a *attempt) acquireConnection(ctx context.Context, pool *workerclient.Pool) (*workerclient.Connection, error) {
	for waitingSince := time.Now(); ; {
		connection, err := pool.Acquire(ctx, getTarget(a.worker), a.rank)
		if err != nil || a.spacing == nil {
			return connection, err
		}
		delay := a.spacing.reserveSend(waitingSince)
		if delay == 0 {
			return connection, nil
		}
		if connection.ReleaseUnused(); !ctxtime.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
	}
}
