package workerclient

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// connectionSignal is a Receiver that leaves the connection in the pool, and is closed at the end of its wait.
type connectionSignal chan struct{}

func (s connectionSignal) TakeConnection(Exchange) bool { close(s); return false }
func (s connectionSignal) HandleDialError(error)        { close(s) }

// WarmConnection dials unless the pool has a connection to target, or is nearly full. It returns once that has ended.
func (p *Pool) WarmConnection(ctx context.Context, target Target) {
	p.mutex.Lock()
	worker := p.workers[target]
	// The failure of a dial is remembered for an idle timeout.
	isNeeded := p.idle.Len() < p.maxIdle*7/8 && (worker == nil || !worker.isConnected() && !worker.isUnreachable)
	p.mutex.Unlock()
	if !isNeeded {
		return
	}
	ended := make(connectionSignal)
	waiter := &Waiter{Receiver: ended, Rank: timeline.Never}
	p.AddWaiter(target, waiter)
	select {
	case <-ended:
	case <-ctx.Done():
		p.RemoveWaiter(waiter)
	}
}
