// Package admission keeps a gateway's goodput near its capacity under overload, by
// three mechanisms (journal/admission.md):
//   - a concurrency limit for each Class, which exempts blocked queries and rises while CPU time is idle;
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

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// Class selects one of the independent limits, so that long answers cannot take the slots of short ones.
type Class int

// The classes. An answer of unknown size starts as ClassSmall; see Slot.EndWrite.
const (
	ClassSmall Class = iota
	ClassLarge
	classCount
)

// minLimits keep up to processorsPerMinLimit processors busy if the workers are near.
// More would only need more connections to them.
var minLimits = [classCount]int{ClassSmall: 32, ClassLarge: 16}

const processorsPerMinLimit = 4

// maxSmallSize is the largest answer of ClassSmall, in bytes: about 25 ms of CPU time.
const maxSmallSize = 16 << 20

// ClassifySize returns the class of an answer of about size bytes.
func ClassifySize(size int64) Class {
	if size > maxSmallSize {
		return ClassLarge
	}
	return ClassSmall
}

// maxQueueLength has room for a query of every HTTP/1.1 connection. With less, the
// remaining connections could take all CPU time with requests that are refused at once.
const maxQueueLength = httpserver.DefaultMaxConnections

// ErrOverloaded is the error of a refused query.
var ErrOverloaded = errors.New("the gateway could not start the query in time, because too many others are running")

// Gate is safe for concurrent use.
type Gate struct {
	processorCount int
	budget         *sheddingBudget
	queueSlots     *httpserver.ClientLimit
	// queued wakes Run.
	queued chan struct{}

	mutex    sync.Mutex
	limiters [classCount]*limiter
}

// NewGate returns a gate for a process that may use processorCount cores.
func NewGate(processorCount int) *Gate {
	g := &Gate{
		processorCount: processorCount,
		budget:         newSheddingBudget(processorCount),
		queueSlots:     httpserver.NewClientLimit(maxQueueLength), queued: make(chan struct{}, 1),
	}
	for class := range g.limiters {
		g.limiters[class] = newLimiter(minLimits[class]*max(processorCount/processorsPerMinLimit, 1), processorCount)
	}
	return g
}

// Acquire waits until the client's query may start, and initializes slot. It fails with
// ErrOverloaded or the error of ctx. Otherwise the caller must release slot.
func (g *Gate) Acquire(ctx context.Context, slot *Slot, class Class, client httpserver.Client) error {
	slot.gate, slot.class = g, class
	queued, err := g.acquireOrEnqueue(slot, client)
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
		g.cancelWaiter(queued)
		return ctx.Err()
	}
}

// acquireOrEnqueue returns no waiter if the query is admitted or refused at once.
func (g *Gate) acquireOrEnqueue(slot *Slot, client httpserver.Client) (*waiter, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.limiters[slot.class].tryAcquire(slot) {
		return nil, nil
	}
	now := time.Now()
	mayQueue := !g.tryRefuse(slot.class, client, now) && g.queueSlots.Acquire(client)
	if !mayQueue {
		return nil, ErrOverloaded
	}
	queued := &waiter{slot: slot, client: client, queuedAt: now, result: make(chan error, 1)}
	g.limiters[slot.class].addWaiter(queued)
	return queued, nil
}

// tryRefuse charges the budget if it returns true.
func (g *Gate) tryRefuse(class Class, client httpserver.Client, now time.Time) bool {
	if !g.limiters[class].isClientQueueFull(client, now) || g.budget.getRefusalAllowance(now) <= 0 {
		return false
	}
	g.budget.chargeRefusals(1, now)
	g.limiters[class].detector.refusedAt = now
	return true
}

func (g *Gate) cancelWaiter(cancelled *waiter) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	current := g.limiters[cancelled.slot.class]
	if cancelled.element != nil {
		current.queue.removeWaiter(cancelled)
		return
	}
	wasAdmitted := <-cancelled.result == nil
	if wasAdmitted {
		current.releaseSlot(cancelled.slot)
	}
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
func (g *Gate) Run(ctx context.Context, getQueryTimeout func() time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.queued:
			g.adjustUntilSettled(ctx, getQueryTimeout)
		}
	}
}

func (g *Gate) adjustUntilSettled(ctx context.Context, getQueryTimeout func() time.Duration) {
	meter := runtimetuner.NewLoadMeter()
	defer meter.Close()
	// Idle time counts only in two consecutive samples, because a delay within one shifts time to another.
	previous := 1.0
	for ctxtime.Sleep(ctx, adjustInterval) {
		utilization := meter.MeasureLoad().GetUtilization(runtime.GOMAXPROCS(0))
		needsAdjustment := g.adjustLimiters(max(utilization, previous), getQueryTimeout(), time.Now())
		if !needsAdjustment {
			return
		}
		previous = utilization
	}
}

func (g *Gate) adjustLimiters(utilization float64, queryTimeout time.Duration, now time.Time) (needsAdjustment bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	admissionCount := 0
	// The rarer class comes first, so that a flood of small queries does not delay its refusals.
	for _, current := range slices.Backward(g.limiters[:]) {
		admissionCount += current.admissionCount
		current.observeUtilization(utilization, now)
		refusalCount := current.refuseExpired(queryTimeout, g.budget.getRefusalAllowance(now), now)
		g.budget.chargeRefusals(refusalCount, now)
		needsAdjustment = needsAdjustment || current.needsAdjustment()
	}
	g.budget.observeAdmissions(admissionCount, now)
	return needsAdjustment
}
