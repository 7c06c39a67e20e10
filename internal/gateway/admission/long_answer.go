package admission

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// QuantumBytes is the part of an answer that a query may send between calls of Yield.
const QuantumBytes = 256 << 10

// An answer loses its priority over new queries after longAnswerBytes. Suspending
// shorter ones would keep their connections to workers busy, and cause handshakes.
const longAnswerBytes = 16 << 20

// maxSuspendedPerProcessor leaves each long answer about 10 MB/s or more.
const maxSuspendedPerProcessor = 32

// Yield charges the client for a quantum, and waits until its query, which has sent
// sentBytes, may continue. It fails only with the error of ctx.
func (g *Gate) Yield(ctx context.Context, client httpserver.Client, sentBytes int64) error {
	g.mutex.Lock()
	g.queue.waiters.chargeClient(client)
	g.mutex.Unlock()
	var resumed chan struct{}
	if sentBytes < longAnswerBytes || g.takeSlot(func() {
		resumed = make(chan struct{})
		g.queue.suspended = append(g.queue.suspended, suspendedQuery{client, resumed})
	}) {
		return nil
	}
	select {
	case <-resumed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CheckAnswerSize fails with ErrOverloaded for a long answer if too many others wait for CPU
// time. Their number would grow until none finished. It calls getSize only in that state.
func (g *Gate) CheckAnswerSize(client httpserver.Client, getSize func() int64) error {
	if !g.hasExcessLongAnswers(client) || getSize() <= longAnswerBytes {
		return nil
	}
	return fmt.Errorf("%w: it is sending too many answers of over %d MiB", ErrOverloaded, longAnswerBytes>>20)
}

// hasExcessLongAnswers doubles the limit for a client that has none, so that no other can use it up.
func (g *Gate) hasExcessLongAnswers(client httpserver.Client) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.queue.suspended) == 0 {
		return false
	}
	limit := maxSuspendedPerProcessor * runtime.GOMAXPROCS(0)
	if !slices.ContainsFunc(g.queue.suspended, func(query suspendedQuery) bool { return query.client == client }) {
		limit *= 2
	}
	return len(g.queue.suspended) > limit
}
