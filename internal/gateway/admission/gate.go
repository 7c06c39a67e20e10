// Package admission keeps a gateway's goodput near its capacity under overload, by
// three mechanisms (journal/admission.md):
//   - a concurrency limit that follows the length of the process's run queue;
//   - a fair queue with a timeout, and a delay target for each client;
//   - backpressure: refusals and new connections are rate-limited.
//
// All three tighten while the process gets only a small fraction of a processor.
package admission

import (
	"context"
	"errors"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// Class selects one of the independent limits, so that long answers cannot take the slots of short ones.
type Class int

// The classes. An answer of unknown size starts as ClassSmall; see Slot.RecordWrite.
const (
	ClassSmall Class = iota
	ClassLarge
	classCount
)

// The minimum limits keep processorsPerMinLimit processors busy if the workers are near.
// More would only need more connections to them.
const minSmallLimit, minLargeLimit, processorsPerMinLimit = 16, 8, 2

// smallRunQueueMargin is added to the run queue target of ClassSmall, whose queries become runnable in batches.
const smallRunQueueMargin = 8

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

// expiryInterval is the period of limiter.refuseExpired, which visits every queued client.
const expiryInterval = 50 * time.Millisecond

// ErrOverloaded is the error of a refused query.
var ErrOverloaded = errors.New("the gateway could not start the query in time, because too many others are running")

// Gate is safe for concurrent use.
type Gate struct {
	processorCount int
	countRunnable  func() int
	readCPUTime    func() time.Duration
	backpressure   *backpressure
	// starvation is used only by Run.
	starvation  starvationDetector
	queueSlots  *httpserver.ClientLimit
	queueLength atomic.Int64
	// yieldingCount is the part of the run queue that belongs to ClassLarge.
	yieldingCount atomic.Int64
	// queued wakes Run.
	queued chan struct{}

	mutex    sync.Mutex
	limiters [classCount]*limiter
}

// NewGate returns a gate for a process that may use processorCount cores. No query starts after a longer wait than queueTimeout.
func NewGate(processorCount int, queueTimeout time.Duration) *Gate {
	scale := max(processorCount/processorsPerMinLimit, 1)
	return &Gate{
		processorCount: processorCount,
		countRunnable:  countRunnableGoroutines,
		readCPUTime:    runtimetuner.ReadCPUTime,
		backpressure:   newBackpressure(processorCount),
		queueSlots:     httpserver.NewClientLimit(maxQueueLength),
		queued:         make(chan struct{}, 1),
		limiters: [classCount]*limiter{
			ClassSmall: newLimiter(minSmallLimit*scale, processorCount+smallRunQueueMargin, processorCount, queueTimeout),
			ClassLarge: newLimiter(minLargeLimit*scale, processorCount, processorCount, queueTimeout),
		},
	}
}

// countRunnableGoroutines returns the number of goroutines that wait for a processor.
func countRunnableGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// Acquire waits until the client's query may start, and initializes slot. It fails with
// ErrOverloaded or the error of ctx. Otherwise the caller must release slot.
func (g *Gate) Acquire(ctx context.Context, slot *Slot, class Class, client httpserver.Client) error {
	slot.gate, slot.class = g, class
	g.mutex.Lock()
	queued, err := g.limiters[class].acquireOrEnqueue(client, slot.Target, time.Now())
	g.mutex.Unlock()
	if queued == nil && err == nil {
		return nil
	}
	mayWait := g.queueSlots.Acquire(client)
	if !mayWait {
		g.cancelWaiter(class, queued)
		return ErrOverloaded
	}
	defer g.queueSlots.Release(client)
	g.queueLength.Add(1)
	defer g.queueLength.Add(-1)
	if queued != nil {
		err = g.awaitResult(ctx, class, queued)
	}
	if errors.Is(err, ErrOverloaded) {
		g.backpressure.awaitRefusal(ctx)
	}
	return err
}

// AwaitRefusal applies the rate of refusals to one that does not come from Acquire.
func (g *Gate) AwaitRefusal(ctx context.Context) {
	g.wakeAdjustment()
	g.backpressure.awaitRefusal(ctx)
}

// wakeAdjustment makes Run adjust the limits until they are settled.
func (g *Gate) wakeAdjustment() {
	select {
	case g.queued <- struct{}{}:
	default:
	}
}

func (g *Gate) awaitResult(ctx context.Context, class Class, queued *waiter) error {
	g.wakeAdjustment()
	select {
	case err := <-queued.result:
		return err
	case <-ctx.Done():
		g.cancelWaiter(class, queued)
		return ctx.Err()
	}
}

// cancelWaiter accepts nil.
func (g *Gate) cancelWaiter(class Class, cancelled *waiter) {
	if cancelled == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if cancelled.element != nil {
		g.limiters[class].queue.removeTimedOutWaiter(cancelled)
		return
	}
	wasAdmitted := <-cancelled.result == nil
	if wasAdmitted {
		g.limiters[class].releaseSlot(time.Now())
	}
}

// QueueLength returns the number of queries that wait in Acquire.
func (g *Gate) QueueLength() int { return int(g.queueLength.Load()) }

// isCongested reports whether many queries wait for lack of CPU time.
func (g *Gate) isCongested() bool {
	if g.QueueLength() < congestedLengthPerProcessor*g.processorCount {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.ContainsFunc(g.limiters[:], func(current *limiter) bool { return current.limit.isSaturated() })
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
	expiredAt, answerCount := time.Now(), 0
	sampledAt, sampledCPUTime := expiredAt, g.readCPUTime()
	g.starvation.resetWindow()
	for ctxtime.Sleep(ctx, sampleInterval) {
		now, cpuTime := time.Now(), g.readCPUTime()
		g.backpressure.observeSleep(now.Sub(sampledAt), cpuTime-sampledCPUTime)
		g.starvation.observeSleep(now.Sub(sampledAt), cpuTime-sampledCPUTime, now)
		sampledAt, sampledCPUTime = now, cpuTime
		answerCount += g.adjustLimits(g.countRunnable(), now)
		elapsed := now.Sub(expiredAt)
		if elapsed < expiryInterval {
			continue
		}
		if g.starvation.isStarved(now) {
			g.backpressure.setStarvedRates(g.starvation.cpuShare)
		} else {
			g.backpressure.adjustRates(float64(answerCount) / elapsed.Seconds())
		}
		isSettled := g.refuseExpired(getQueryTimeout(), now)
		if isSettled {
			return
		}
		expiredAt, answerCount = now, 0
	}
}

// adjustLimits returns the number of answers since its previous call.
func (g *Gate) adjustLimits(runnableCount int, now time.Time) (answerCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	yieldingCount := int(g.yieldingCount.Load())
	runnableCounts := [classCount]int{ClassSmall: max(runnableCount-yieldingCount, 0), ClassLarge: yieldingCount}
	for class, current := range g.limiters {
		answerCount += current.limit.answerCount
		current.setStarved(g.starvation.isStarved(now))
		current.adjustLimit(runnableCounts[class], now)
	}
	return answerCount
}

func (g *Gate) refuseExpired(queryTimeout time.Duration, now time.Time) (isSettled bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isSettled = true
	for _, current := range g.limiters {
		current.refuseExpired(queryTimeout, now)
		isSettled = isSettled && current.isSettled()
	}
	return isSettled
}
