package router

import (
	"sync"
	"time"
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
