package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// sampleInterval is the period of concurrencyLimit.observeRunQueue.
	sampleInterval = 10 * time.Millisecond
	// increasePerAnswer makes the limit grow exponentially while up to two thirds of the queries block.
	increasePerAnswer = 2
	// decreasePerAnswer is lower, so that the run queue is seldom empty.
	decreasePerAnswer = 0.25
	// minStep, 20 queries a second, applies even without answers: if all queries block, a further one may not.
	minStep = 0.2
	// Unused slots absorb bursts, but an outage would take them all. unusedSlotRetention halves them in a third of a second.
	unusedSlotRetention = 0.98
)

// concurrencyLimit rises while the process's run queue is short, and otherwise falls. Queries that wait
// for a worker or a client are not runnable, so they raise it. As in TCP's slow start, the steps
// follow the answers, so the backlog of an outage stays in the queue, where it is cheap and in order.
type concurrencyLimit struct {
	minValue, value float64
	// Both count runnable goroutines. runQueueLength is a moving average, because they arrive in batches.
	runQueueTarget, runQueueLength float64
	runningCount                   int
	// writingCount of them are in a write to their clients. It needs no lock.
	writingCount atomic.Int64
	// answerCount counts the calls of Slot.RecordProgress since sampledAt.
	answerCount int
	sampledAt   time.Time
}

func (c *concurrencyLimit) hasFreeSlot() bool { return c.runningCount < int(c.value) }

func (c *concurrencyLimit) isSaturated() bool { return c.runQueueLength > c.runQueueTarget }

// observeFailure takes the slot of a query that ended without an answer. Otherwise
// a limit at which most queries time out would hardly fall.
func (c *concurrencyLimit) observeFailure() {
	if c.isSaturated() {
		c.value = max(c.value-1, min(c.value, c.getFloor()))
	}
}

// getFloor keeps minValue slots beside the queries whose clients have stopped reading.
func (c *concurrencyLimit) getFloor() float64 { return c.minValue + float64(c.writingCount.Load()) }

func (c *concurrencyLimit) observeRunQueue(runnableCount int, isOverloaded bool, now time.Time) {
	answers, running, floor := float64(c.answerCount), float64(c.runningCount), c.getFloor()
	intervalCount := max(float64(now.Sub(c.sampledAt))/float64(sampleInterval), 1)
	c.answerCount, c.sampledAt = 0, now
	c.runQueueLength = (c.runQueueLength + float64(runnableCount)) / 2
	upperBound := max(floor, (2+increasePerAnswer)*running, unusedSlotRetention*c.value)
	isDecreasePending := running > math.Ceil(c.value)
	if !c.isSaturated() {
		c.value += minStep + increasePerAnswer*answers
	} else if !isDecreasePending {
		c.value -= minStep + decreasePerAnswer*answers
	}
	lowerBound := floor
	if !isOverloaded {
		// What completes within sampleInterval adds little delay, and costs less in batches than through the queue.
		lowerBound += answers / intervalCount
	}
	c.value = min(max(c.value, lowerBound), upperBound)
}
