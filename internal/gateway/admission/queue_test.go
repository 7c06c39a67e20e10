package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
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
	return &simulatedQueue{queue{}, time.Unix(0, 0), time.Hour}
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
		require.Empty(t, q.waiters.byClient)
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

func TestUnequalFloodsShareTheCapacityAndTheWaitLimit(t *testing.T) {
	const lightCount, heavyCount = testBatchSize + 2, 2 * testBatchSize
	const batchCount = int(2 * sustainedCongestion / batchInterval)
	q := newSimulatedQueue()
	var heavy, light []chan error
	for range batchCount {
		for range lightCount {
			light = append(light, q.submitQuery(lightClient, nil))
		}
		heavy = append(heavy, q.runLoad(heavyCount, batchInterval)...)
	}
	for arrivalCount, results := range map[int][]chan error{lightCount: light, heavyCount: heavy} {
		counts := countResults(results)
		assert.Equal(t, batchCount*testBatchSize/2, counts.admitted, "%d arrivals", arrivalCount)
		assert.LessOrEqual(t, counts.waiting, arrivalCount*int(sustainedWaitLimit/batchInterval), "%d arrivals", arrivalCount)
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

func TestLargeAnswersCostTheirClientRounds(t *testing.T) {
	q := newSimulatedQueue()
	var heavy, light []chan error
	for range 100 {
		heavy, light = append(heavy, q.submitQuery(heavyClient, nil)), append(light, q.submitQuery(lightClient, nil))
	}
	for range 60 {
		q.waiters.chargeClient(heavyClient)
	}
	q.startBatch(80, q.now)
	assert.Equal(t, 10, countResults(heavy).admitted)
	assert.Equal(t, 70, countResults(light).admitted)
}

func TestOnlyFrequentLateCancellationsShortenTheQueue(t *testing.T) {
	idleClient := httpserver.ParseClient("192.0.2.3:1")
	for _, test := range []struct {
		client         httpserver.Client
		cancelledCount int
		queueTime      time.Duration
		isShortened    bool
	}{
		{heavyClient, 10, time.Second, true},
		{heavyClient, 2, time.Second, false},
		{heavyClient, 10, sustainedWaitLimit, false},
		{lightClient, 10, time.Second, false},
		{idleClient, 10, time.Second, true},
	} {
		q := newSimulatedQueue()
		var results []chan error
		for range 200 {
			for range testBatchSize {
				q.submitQuery(lightClient, nil)
			}
			results = append(results, q.runLoad(2*testBatchSize, batchInterval)...)
			for range test.cancelledCount {
				q.recordCancellation(test.client, test.queueTime)
			}
		}
		assert.Equal(t, test.isShortened, countResults(results).refused > 0, "%+v", test)
	}
}

func TestDelayedReadsPrecedeNewQueriesInOrderOfRank(t *testing.T) {
	q := newSimulatedQueue()
	result := q.submitQuery(lightClient, nil)
	for _, rank := range []time.Duration{3, 1, 2} {
		q.addDelayed(delayedRead{rank: rank})
	}
	assert.Equal(t, []delayedRead{{rank: 1}, {rank: 2}}, q.startBatch(2, q.now))
	assert.Empty(t, result)
	assert.Equal(t, []delayedRead{{rank: 3}}, q.startBatch(2, q.now))
	assert.Len(t, result, 1)
}

func TestLongAnswersAndNewQueriesBothProgress(t *testing.T) {
	q := newSimulatedQueue()
	for range 4 * resumeDivisor {
		q.suspended = append(q.suspended, suspendedQuery{heavyClient, make(chan struct{})})
	}
	assert.Equal(t, testBatchSize, countResults(q.runLoad(testBatchSize, batchInterval)).admitted)
	assert.Len(t, q.suspended, 4*resumeDivisor-4)
	q.runLoad(0, batchInterval)
	assert.Len(t, q.suspended, 4*resumeDivisor-8-testBatchSize, "they also get the unused slots")
}

func TestLongQueueIsShortenedGradually(t *testing.T) {
	q := newSimulatedQueue()
	results := q.runLoad(testBatchSize+2, sustainedCongestion)
	assert.Equal(t, refusalsPerSlot*testBatchSize, countResults(results).refused)
}

func TestFloodDoesNotShortenTheWaitLimitOfAnotherClient(t *testing.T) {
	q := newSimulatedQueue()
	q.runLoad(3*testBatchSize, 2*sustainedCongestion)
	results := []chan error{q.submitQuery(lightClient, nil), q.submitQuery(lightClient, nil)}
	// The process stalls, so that the flood's whole queue expires.
	q.now = q.now.Add(2 * sustainedWaitLimit)
	// The batch is large enough to refuse all of it.
	q.startBatch(q.waiters.waiterCount, q.now)
	assert.Equal(t, resultCounts{admitted: 2}, countResults(results))
}
