// Package admission keeps a gateway's goodput near its capacity under overload, by
// three mechanisms (journal/admission.md):
//   - a concurrency limit for each Class, which rises only while CPU time is idle;
//   - a bounded fair queue with a delay target;
//   - backpressure: refusals and new connections are rate-limited, because either
//     costs a large part of what an answer does.
package admission

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// Class selects one of the independent limits, so that long answers cannot take the slots of short ones.
type Class int

// The classes. The size of an engine's answer is not known in advance.
const (
	ClassSmall Class = iota
	ClassLarge
	ClassEngine
	classCount
)

// MaxSmallSize is the largest answer of ClassSmall, in bytes: about a millisecond of CPU time.
const MaxSmallSize = 1 << 20

// ClassifySize returns the class of an answer of about size bytes.
func ClassifySize(size int64) Class {
	if size > MaxSmallSize {
		return ClassLarge
	}
	return ClassSmall
}

// maxQueueLength has room for a query of every HTTP/1.1 connection. With less, the
// remaining connections could take all CPU time with requests that are refused at once.
const maxQueueLength = httpserver.DefaultMaxConnections

// ErrOverloaded is the error of a refused query.
var ErrOverloaded = errors.New("the gateway lacks the CPU time to start the query")

// Gate is safe for concurrent use.
type Gate struct {
	processorCount int
	sheddingBudget *rate.Limiter
	queueSlots     *httpserver.ClientLimit
	// queued wakes Run.
	queued chan struct{}

	mutex    sync.Mutex
	limiters [classCount]*limiter
}

// NewGate returns a gate for a process that may use processorCount cores.
func NewGate(processorCount int) *Gate {
	g := &Gate{
		processorCount: processorCount, sheddingBudget: newSheddingBudget(processorCount),
		queueSlots: httpserver.NewClientLimit(maxQueueLength), queued: make(chan struct{}, 1),
	}
	for class := range g.limiters {
		g.limiters[class] = newLimiter(processorCount)
	}
	return g
}

// Acquire waits until the client's query may start. It fails with ErrOverloaded or
// the error of ctx. Otherwise the caller must call Release.
func (g *Gate) Acquire(ctx context.Context, class Class, client httpserver.Client) error {
	queued, err := g.acquireOrEnqueue(class, client)
	if queued == nil {
		return err
	}
	defer g.queueSlots.Release(client)
	select {
	case g.queued <- struct{}{}:
	default:
	}
	select {
	case err := <-queued.result:
		return err
	case <-ctx.Done():
		g.cancelWaiter(class, queued)
		return ctx.Err()
	}
}

// acquireOrEnqueue returns no waiter if the query is admitted or refused at once.
func (g *Gate) acquireOrEnqueue(class Class, client httpserver.Client) (*waiter, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.limiters[class].tryAcquire() {
		return nil, nil
	}
	if !g.queueSlots.Acquire(client) {
		return nil, ErrOverloaded
	}
	queued := &waiter{client: client, queuedAt: time.Now(), result: make(chan error, 1)}
	g.limiters[class].queue.pushWaiter(queued)
	return queued, nil
}

func (g *Gate) cancelWaiter(class Class, cancelled *waiter) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if cancelled.element != nil {
		g.limiters[class].queue.removeWaiter(cancelled)
		return
	}
	wasAdmitted := <-cancelled.result == nil
	if wasAdmitted {
		g.limiters[class].releaseSlot(time.Now())
	}
}

// Release ends a query that Acquire has admitted.
func (g *Gate) Release(class Class) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.limiters[class].releaseSlot(time.Now())
}

// Reclassify moves a running query to another class, even above that class's limit.
func (g *Gate) Reclassify(from, to Class) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.limiters[to].runningCount++
	g.limiters[from].releaseSlot(time.Now())
}

// QueueLength returns the number of queries that wait in Acquire.
func (g *Gate) QueueLength() (length int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, current := range g.limiters {
		length += current.queue.length
	}
	return length
}

// Run adjusts the limits and refuses expired queries until ctx ends. It has no timer
// while the limits are not reached.
func (g *Gate) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.queued:
		}
		meter := runtimetuner.NewLoadMeter()
		for range ctxtime.Tick(ctx, adjustInterval) {
			utilization := meter.MeasureLoad() / float64(runtime.GOMAXPROCS(0))
			needsAdjustment := g.adjustLimiters(utilization)
			if !needsAdjustment {
				break
			}
		}
	}
}

func (g *Gate) adjustLimiters(utilization float64) (needsAdjustment bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	refusalCount := 0
	// The rarer classes come first, so that a flood of small queries does not delay their refusals.
	for _, current := range slices.Backward(g.limiters[:]) {
		current.adjustLimit(utilization, now)
		refusalCount += current.refuseExpired(refusalsPerAdjustment*g.processorCount-refusalCount, now)
		needsAdjustment = needsAdjustment || current.needsAdjustment()
	}
	g.sheddingBudget.ReserveN(now, refusalCount)
	return needsAdjustment
}
