// Package admission keeps a gateway from starting more queries than it has CPU time for.
//
// The Go runtime polls the network when a processor has nothing to run, and otherwise
// about every 10 ms. A Gate starts one small batch of queries after each poll. So running
// queries have priority over new ones, and one that only waits for a worker or a client
// delays no other, as it would under a concurrency limit (journal/admission.md).
package admission

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const queriesPerProcessor = 8

// ErrOverloaded is wrapped by every refusal.
var ErrOverloaded = errors.New("the gateway is short of CPU time")

// Gate is safe for concurrent use. It admits queries only during Run.
type Gate struct {
	// batchUsed has an element when the queue needs another batch.
	batchUsed chan struct{}

	mutex sync.Mutex
	queue queue
}

// NewGate returns a gate without waiting queries.
func NewGate() *Gate {
	return &Gate{batchUsed: make(chan struct{}, 1)}
}

// Admit waits until the client's query may start, and returns the time spent in the queue.
// It fails with the error of ctx, or with ErrOverloaded once a batch reaches the query after
// its wait limit, which is below queryTimeout. No release is needed.
func (g *Gate) Admit(ctx context.Context, client httpserver.Client, queryTimeout time.Duration) (time.Duration, error) {
	var result chan error
	var queuedAt time.Time
	if g.takeSlot(func() {
		result, queuedAt = make(chan error, 1), time.Now()
		g.queue.addWaiter(client, waiter{queuedAt: queuedAt, queryTimeout: queryTimeout, cancelled: ctx.Done(), result: result})
	}) {
		return 0, nil
	}
	select {
	case err := <-result:
		return time.Since(queuedAt), err
	case <-ctx.Done():
		return time.Since(queuedAt), ctx.Err()
	}
}

// RecordCancellation reports that a client has left, during or after the queueTime that Admit returned.
func (g *Gate) RecordCancellation(client httpserver.Client, queueTime time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.queue.recordCancellation(client, queueTime)
}

// TryContinue implements router.Pacer.
func (g *Gate) TryContinue(rank time.Duration, resume func()) bool {
	return g.takeSlot(func() { g.queue.addDelayed(delayedRead{rank, resume}) })
}

// takeSlot reports whether the batch had a free slot. Otherwise it calls enqueue under the mutex.
func (g *Gate) takeSlot(enqueue func()) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.queue.tryAdmit() {
		enqueue()
		return false
	}
	g.requestBatchIfUsed()
	return true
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
		resumed := g.queue.startBatch(size, time.Now())
		g.requestBatchIfUsed()
		g.mutex.Unlock()
		for _, read := range resumed {
			read.resume()
		}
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
