package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

func TestBacklogOfAnOutageStaysQueuedAndDrainsInOrder(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		const outage = 6 * time.Second
		queries := new(workload)
		s.outageEnd = time.Now().Add(outage)
		s.sendLoad(queries, capacity/2, outage)
		assert.Less(t, int(s.runningCount.Load()), s.gate.QueueLength()/10)
		s.sendLoad(queries, capacity/2, 2*outage)
		assert.Zero(t, s.gate.QueueLength())
		s.queries.Wait()
		assert.Zero(t, queries.refusalCount.Load())
		assert.LessOrEqual(t, slices.Max(queries.waits), outage)
	})
}

func TestHealthyQueryBehindBlockedQueriesIsAdmitted(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		blocked, healthy := &workload{workerLatency: 36 * time.Second}, new(workload)
		s.sendLoad(blocked, capacity, 200*writeDuration)
		s.sendLoad(healthy, capacity, time.Millisecond)
		s.sendBurst(blocked, 50)
		s.queries.Wait()
		assert.Len(t, healthy.waits, 1, "the healthy query was refused")
		assert.Zero(t, blocked.refusalCount.Load())
	})
}

func TestHealthyQueryBehindManyBlockedQueriesIsAdmitted(t *testing.T) {
	for _, clientCount := range []int{1, 2000} {
		t.Run(fmt.Sprint(clientCount, " clients"), func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				getClient := func(index int) httpserver.Client {
					return httpserver.ParseClient(fmt.Sprintf("[2001:db8:%x::1]:1", index%clientCount))
				}
				blocked, healthy := &workload{workerLatency: 36 * time.Second, isPredictedBlocked: true}, &workload{client: getClient(0)}
				for index := range 5 * capacity {
					s.queries.Go(func() { s.runQuery(blocked, getClient(index)) })
					if index%capacity == capacity/2 {
						s.sendBurst(healthy, 1)
					}
					time.Sleep(writeDuration)
				}
				s.queries.Wait()
				require.Len(t, healthy.waits, 5, "a healthy query was refused")
				assert.LessOrEqual(t, slices.Max(healthy.waits), 3*expiryInterval)
			})
		})
	}
}

func TestWrongPredictionOfBlockingStarvesNoQuery(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		mispredicted, others := &workload{isPredictedBlocked: true}, new(workload)
		s.sendBurst(others, capacity)
		s.startLoad(mispredicted, capacity/5, 20*time.Second)
		s.sendLoad(others, capacity*4/5, 20*time.Second)
		s.queries.Wait()
		assert.Zero(t, mispredicted.refusalCount.Load()+others.refusalCount.Load())
		assert.LessOrEqual(t, slices.Max(mispredicted.waits), time.Second+2*expiryInterval)
	})
}

func TestRestartAfterALongOutageRefusesNothing(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		const queryTimeout = 10 * time.Second
		queries := new(workload)
		s.queryTimeout.Store(int64(queryTimeout))
		s.outageEnd = time.Now().Add(queryTimeout)
		s.sendLoad(queries, capacity*6/5, queryTimeout+expiryInterval)
		require.Positive(t, queries.refusalCount.Swap(0))
		s.sendLoad(queries, capacity/2, queryTimeout)
		s.queries.Wait()
		assert.Zero(t, queries.refusalCount.Load())
	})
}

func TestLongOutageBoundsTheWait(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		queries := new(workload)
		s.outageEnd = time.Now().Add(2 * defaultQueueTimeout)
		s.sendLoad(queries, 100, 2*defaultQueueTimeout)
		s.queries.Wait()
		assert.Positive(t, queries.refusalCount.Load())
		assert.LessOrEqual(t, slices.Max(queries.waits), defaultQueueTimeout)
	})
}

func TestOutageOfASaturatedProcessIsNoOverload(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		queries := new(workload)
		s.runnableCount.Add(100)
		s.outageEnd = time.Now().Add(time.Hour)
		s.sendLoad(queries, capacity, 5*time.Second)
		assert.Zero(t, queries.refusalCount.Load())
	})
}

func TestHighWorkerLatencyDoesNotLimitTheThroughput(t *testing.T) {
	for _, latency := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, 450 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(latency.String(), func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				rampUp, steady := &workload{workerLatency: latency}, &workload{workerLatency: latency}
				s.sendLoad(rampUp, capacity*4/5, 20*latency)
				s.sendLoad(steady, capacity*4/5, 2*time.Second)
				s.queries.Wait()
				assert.Zero(t, rampUp.refusalCount.Load()+steady.refusalCount.Load())
				assert.LessOrEqual(t, slices.Max(steady.waits), expiryInterval)
			})
		})
	}
}

func TestBlockedQueriesDoNotDelayOthers(t *testing.T) {
	for name, blocked := range map[string]*workload{"client": {clientPause: time.Minute}, "worker": {workerLatency: time.Minute}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				others := new(workload)
				s.startLoad(blocked, capacity/5, 5*time.Second)
				s.sendLoad(others, capacity*4/5, 5*time.Second)
				s.queries.Wait()
				assert.Len(t, others.waits, 4*capacity)
				assert.LessOrEqual(t, slices.Max(others.waits), sampleInterval)
				assert.Zero(t, slices.Max(others.waits[capacity/5:]), "a query has waited after the first adjustment of the limit")
			})
		})
	}
}

func TestSaturatedProcessAdmitsBesideQueriesThatAreAllBlocked(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.runnableCount.Add(100)
		s.sendLoad(&workload{workerLatency: time.Minute}, minSmallLimit, time.Second)
		other := new(workload)
		s.sendBurst(other, 1)
		s.queries.Wait()
		require.Len(t, other.waits, 1)
		assert.LessOrEqual(t, other.waits[0], time.Second)
	})
}

// A process that shares its cores finds a long run queue whenever it is scheduled, however few queries it admits.
func TestStalledClientsTakeNoSlotsOfASaturatedProcess(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.runnableCount.Add(100)
		stalled, others := &workload{clientPause: 6 * time.Second}, new(workload)
		s.startLoad(stalled, capacity/20, 12*time.Second)
		s.sendLoad(others, capacity/4, 12*time.Second)
		s.queries.Wait()
		assert.Zero(t, stalled.refusalCount.Load()+others.refusalCount.Load())
		assert.LessOrEqual(t, slices.Max(others.waits), 2*sampleInterval)
	})
}

func TestFailingQueriesLowerTheLimitOfASaturatedProcess(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		const outage = 12 * time.Second
		failing := &workload{failsBeforeAnswer: true}
		s.outageEnd = time.Now().Add(outage)
		s.startLoad(new(workload), capacity/20, outage)
		s.sendLoad(failing, capacity, outage)
		require.Greater(t, int(s.runningCount.Load()), 10*minSmallLimit)
		time.Sleep(time.Second)
		assert.LessOrEqual(t, int(s.runningCount.Load()), 2*minSmallLimit)
	})
}
