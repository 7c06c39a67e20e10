package router

import (
	"sync"
	"time"
)

// pacingDelay is the wait for a connection after which a read needs the Pacer's permission.
const pacingDelay = 250 * time.Millisecond

// Pacer limits the rate at which delayed reads continue. Without one, all reads that
// have waited out an outage compete for CPU time with the queries that are under way.
type Pacer interface {
	// TryContinue reports whether the read may continue now. Otherwise the Pacer must call
	// resume later, on another goroutine, in ascending order of rank. It must not block.
	TryContinue(rank time.Duration, resume func()) bool
}

// readPacing holds back all attempts of one read while it waits for the Pacer.
type readPacing struct {
	// pacer may be nil.
	pacer Pacer

	mutex     sync.Mutex
	resumedAt time.Time
	held      []*backgroundRun
	// resumed, if not nil, is closed when held is emptied.
	resumed chan struct{}
}

// tryContinue returns false if the run must leave its connection to others. It then requests one later.
func (p *readPacing) tryContinue(run *backgroundRun) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.held) == 0 && (p.pacer == nil || time.Since(p.resumedAt) < pacingDelay || p.pacer.TryContinue(run.rank, p.resumeRuns)) {
		return true
	}
	p.held = append(p.held, run)
	return false
}

// getResumeSignal returns nil unless the read is held.
func (p *readPacing) getResumeSignal() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.held) > 0 && p.resumed == nil {
		p.resumed = make(chan struct{})
	}
	return p.resumed
}

func (p *readPacing) resumeRuns() {
	p.mutex.Lock()
	held := p.held
	if p.resumed != nil {
		close(p.resumed)
	}
	p.held, p.resumed, p.resumedAt = nil, nil, time.Now()
	p.mutex.Unlock()
	for _, run := range held {
		run.requestConnection()
	}
}
