package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runUnderQuota sends twice the capacity of a process whose timers fire only every 100 ms, as under a CPU quota.
func runUnderQuota(s *simulation, cpuShare float64) *workload {
	s.starveGate(cpuShare, func() { s.pauseQuery(90 * time.Millisecond) })
	queries := &workload{extraWrites: 9}
	s.sendLoad(queries, capacity/5, 10*time.Second)
	s.queries.Wait()
	return queries
}

func TestStarvedGateRefusesItsExcessWithinASecond(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		queries := runUnderQuota(s, 0.1)
		require.NotEmpty(t, queries.refusalWaits)
		assert.Less(t, slices.Max(slices.Concat(queries.waits, queries.refusalWaits)), time.Second)
		assert.GreaterOrEqual(t, len(queries.waits), capacity)

		s.awaitProcessor.Store(nil)
		time.Sleep(starvationHoldTime + 2*starvationWindow)
		burst := new(workload)
		s.sendBurst(burst, 2*capacity)
		s.queries.Wait()
		assert.Len(t, burst.waits, 2*capacity, "the starvation has not ended")
	})
}

func TestBusyGateWithLateTimersIsNotStarved(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		assert.Greater(t, slices.Max(runUnderQuota(s, 1).waits), time.Second)
	})
}

func TestOnePauseIsNoStarvation(t *testing.T) {
	var detector starvationDetector
	now := time.Now()
	detector.observeSleep(time.Hour, 0, now)
	for range 2 * starvationWindow / sampleInterval {
		detector.observeSleep(sampleInterval, 0, now)
		require.False(t, detector.isStarved(now))
	}
}

// A refusal costs about 40 µs, so 2,500 a second take a whole tenth of a processor. The gate keeps a third of that
// time for answers, snapshots and its lease, and delays the refusals above its rate.
func TestStarvedGateRefusesOnlyWithinItsCPUTime(t *testing.T) {
	const clientTimeout = 10 * time.Second
	for queryRate, expectsTimeouts := range map[int]bool{1500: false, 2500: true} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			s.starveGate(0.1, func() { s.pauseQuery(90 * time.Millisecond) })
			queries := &workload{extraWrites: 9}
			s.sendLoad(queries, queryRate, 20*time.Second)
			s.queries.Wait()
			longestWait := slices.Max(queries.refusalWaits)
			assert.Equal(t, expectsTimeouts, longestWait > clientTimeout, "%s at %d queries/s", longestWait, queryRate)
			assert.Greater(t, len(queries.waits), 19*capacity/10, "answers continue at %d queries/s", queryRate)
		})
	}
}
