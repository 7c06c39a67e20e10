// Package admission keeps a gateway from starting more queries than it has CPU time for.
//
// The Go runtime polls the network when a processor has nothing to run, and otherwise
// about every 10 ms. A Gate starts one small batch of queries after each poll. So running
// queries have priority over new ones, and one that only waits for a worker or a client
// delays no other, as it would under a concurrency limit (journal/admission.md).
package admission

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/httpserver"
)

const queriesPerProcessor = 8

// OverloadError refuses a query that has waited too long.
type OverloadError struct{ waitLimit time.Duration }

func (e *OverloadError) Error() string {
	return fmt.Sprintf("the gateway had no CPU time to start the query within %s", e.waitLimit)
}

// Gate is safe for concurrent use. It admits queries only during Run.
type Gate struct {
	// batchUsed has an element when the queue needs another batch.
	batchUsed chan struct{}

	mutex sync.Mutex
	queue queue
}

// NewGate returns a gate without waiting queries.
func NewGate() *Gate {
	return &Gate{batchUsed: make(chan struct{}, 1), queue: newQueue()}
}

// Admit returns the time spent in the queue once the client's query may start. It fails
// with an *OverloadError, before queryTimeout, or the error of ctx. No release is needed.
func (g *Gate) Admit(ctx context.Context, client httpserver.Client, queryTimeout time.Duration) (time.Duration, error) {
	g.mutex.Lock()
	if g.queue.tryAdmit() {
		g.requestBatchIfUsed()
		g.mutex.Unlock()
		return 0, nil
	}
	result, queuedAt := make(chan error, 1), time.Now()
	g.queue.addWaiter(client, waiter{queuedAt: queuedAt, queryTimeout: queryTimeout, cancelled: ctx.Done(), result: result})
	g.mutex.Unlock()
	select {
	case err := <-result:
		return time.Since(queuedAt), err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// requestBatchIfUsed does not block, because each batch reaches zero only once.
func (g *Gate) requestBatchIfUsed() {
	if g.queue.freeCount == 0 {
		g.batchUsed <- struct{}{}
	}
}

// Run starts batches until ctx ends, and then returns nil.
func (g *Gate) Run(ctx context.Context) error {
	probe, err := newPollProbe()
	if err != nil {
		return fmt.Errorf("create the admission pipe: %w", err)
	}
	defer probe.close()
	for {
		size := queriesPerProcessor * runtime.GOMAXPROCS(0)
		g.mutex.Lock()
		g.queue.startBatch(size, time.Now())
		g.requestBatchIfUsed()
		g.mutex.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-g.batchUsed:
		}
		if err := probe.awaitPoll(); err != nil {
			return fmt.Errorf("use the admission pipe: %w", err)
		}
	}
}
