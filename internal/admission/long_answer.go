package admission

import (
	"context"
	"fmt"
	"runtime"

	"github.com/fathom-archive/chunksched/internal/httpserver"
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
		g.queue.suspended = append(g.queue.suspended, resumed)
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
func (g *Gate) CheckAnswerSize(getSize func() int64) error {
	g.mutex.Lock()
	suspendedCount := len(g.queue.suspended)
	g.mutex.Unlock()
	if suspendedCount == 0 || suspendedCount <= maxSuspendedPerProcessor*runtime.GOMAXPROCS(0) || getSize() <= longAnswerBytes {
		return nil
	}
	return fmt.Errorf("%w: it is sending %d other answers of over %d MiB", ErrOverloaded, suspendedCount, longAnswerBytes>>20)
}
