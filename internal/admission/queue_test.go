package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/httpserver"
)

var heavyClient, lightClient = httpserver.ParseClient("192.0.2.1:1"), httpserver.ParseClient("192.0.2.2:1")

const (
	testBatchSize = 10
	batchInterval = 10 * time.Millisecond
)

// simulatedQueue has a capacity of testBatchSize queries in each batchInterval.
type simulatedQueue struct {
	queue
	now          time.Time
	queryTimeout time.Duration
}

func newSimulatedQueue() *simulatedQueue {
	return &simulatedQueue{newQueue(), time.Unix(0, 0), time.Hour}
}

func (q *simulatedQueue) submitQuery(client httpserver.Client, cancelled <-chan struct{}) chan error {
	result := make(chan error, 1)
	if q.tryAdmit() {
		result <- nil
	} else {
		q.addWaiter(client, waiter{queuedAt: q.now, queryTimeout: q.queryTimeout, cancelled: cancelled, result: result})
	}
	return result
}

// runLoad submits arrivalCount queries of heavyClient for each batch, and returns their results.
func (q *simulatedQueue) runLoad(arrivalCount int, duration time.Duration) (results []chan error) {
	for range duration / batchInterval {
		for range arrivalCount {
			results = append(results, q.submitQuery(heavyClient, nil))
		}
		q.now = q.now.Add(batchInterval)
		q.startBatch(testBatchSize, q.now)
	}
	return results
}

type resultCounts struct{ admitted, refused, waiting int }

func countResults(results []chan error) (counts resultCounts) {
	for _, result := range results {
		switch {
		case len(result) == 0:
			counts.waiting++
		case <-result == nil:
			counts.admitted++
		default:
			counts.refused++
		}
	}
	return counts
}

func TestBacklogThatDrainsIsNotRefused(t *testing.T) {
	q := newSimulatedQueue()
	// Each burst is 7 s of work, and drains for 23 s.
	for range 3 {
		results := append(q.runLoad(700*testBatchSize, batchInterval), q.runLoad(7, 25*time.Second)...)
		assert.Equal(t, resultCounts{admitted: len(results)}, countResults(results))
	}
}

func TestSustainedOverloadUsesTheWholeCapacityWithAShortQueue(t *testing.T) {
	for _, arrivalCount := range []int{testBatchSize + 1, 3 * testBatchSize} {
		q := newSimulatedQueue()
		counts := countResults(q.runLoad(arrivalCount, time.Minute))
		assert.Equal(t, testBatchSize*int(time.Minute/batchInterval), counts.admitted)
		assert.LessOrEqual(t, counts.waiting, arrivalCount*int(sustainedWaitLimit/batchInterval))

		q.runLoad(0, recoveryInterval*9/10)
		require.Empty(t, q.waiters)
		assert.Positive(t, countResults(q.runLoad(3*testBatchSize, time.Second)).refused, "after a short interruption")
		q.runLoad(0, recoveryInterval*2)
		assert.Zero(t, countResults(q.runLoad(3*testBatchSize, time.Second)).refused, "after the recovery")
	}
}

func TestBurstIsRefusedAtTheWaitLimit(t *testing.T) {
	for queryTimeout, waitLimit := range map[time.Duration]time.Duration{time.Hour: burstWaitLimit, 5 * time.Second: 4 * time.Second} {
		q := newSimulatedQueue()
		q.queryTimeout = queryTimeout
		capacity := testBatchSize * int(waitLimit/batchInterval)
		results := q.runLoad(capacity+5, batchInterval)
		q.runLoad(0, waitLimit)
		assert.Equal(t, resultCounts{admitted: capacity, refused: 5}, countResults(results))
	}
}

func TestFloodDoesNotDelayAnotherClient(t *testing.T) {
	q := newSimulatedQueue()
	for range 40 {
		q.runLoad(3*testBatchSize, time.Second)
		result := q.submitQuery(lightClient, nil)
		q.runLoad(3*testBatchSize, batchInterval)
		assert.Equal(t, resultCounts{admitted: 1}, countResults([]chan error{result}))
	}
}

func TestCancelledQueriesUseNoCapacity(t *testing.T) {
	q, cancelled := newSimulatedQueue(), make(chan struct{})
	for range 100 {
		q.submitQuery(heavyClient, cancelled)
	}
	close(cancelled)
	assert.Equal(t, resultCounts{admitted: testBatchSize}, countResults(q.runLoad(testBatchSize, batchInterval)))
}
