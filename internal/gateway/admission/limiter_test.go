package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

var heavyClient, lightClient = httpserver.ParseClient("192.0.2.1:1"), httpserver.ParseClient("192.0.2.2:1")

// capacityPerMillisecond is how many queries the simulated processor completes.
const capacityPerMillisecond = 2

// simulation runs a limiter in steps of one virtual millisecond.
type simulation struct {
	*limiter
	now          time.Time
	queued       []*waiter
	waits        map[httpserver.Client][]time.Duration
	refusalCount int
	// isBlocked means that no query completes, and the processor is idle.
	isBlocked bool
}

func newSimulation() *simulation {
	return &simulation{limiter: newLimiter(1), now: time.Unix(0, 0)}
}

// runPhase resets the results. Each client of arrivals sends one query in each period.
func (s *simulation) runPhase(duration, period time.Duration, arrivals ...httpserver.Client) {
	s.waits, s.refusalCount = map[httpserver.Client][]time.Duration{}, 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		s.now = s.now.Add(time.Millisecond)
		if elapsed%period == 0 {
			s.addQueries(arrivals)
		}
		utilization := 0.0
		if !s.isBlocked {
			utilization = 1
			for range min(capacityPerMillisecond, s.runningCount) {
				s.releaseSlot(s.now)
			}
		}
		if elapsed%adjustInterval == 0 {
			s.adjustLimit(utilization, s.now)
			s.refuseExpired(refusalsPerAdjustment, s.now)
			s.queued = slices.DeleteFunc(s.queued, s.collectResult)
		}
	}
}

func (s *simulation) addQueries(clients []httpserver.Client) {
	for _, client := range clients {
		if s.tryAcquire() {
			s.waits[client] = append(s.waits[client], 0)
			continue
		}
		added := &waiter{client: client, queuedAt: s.now, result: make(chan error, 1)}
		s.queue.pushWaiter(added)
		s.queued = append(s.queued, added)
	}
}

// collectResult overstates a wait by up to adjustInterval.
func (s *simulation) collectResult(queued *waiter) (hasResult bool) {
	if queued.element != nil {
		return false
	}
	if <-queued.result == nil {
		s.waits[queued.client] = append(s.waits[queued.client], s.now.Sub(queued.queuedAt))
	} else {
		s.refusalCount++
	}
	return true
}

func repeatHeavyClient(count int) []httpserver.Client {
	return slices.Repeat([]httpserver.Client{heavyClient}, count)
}

func TestOverloadStartsFreshQueriesAndEndsWithinTwoSeconds(t *testing.T) {
	s := newSimulation()
	s.runPhase(20*time.Second, time.Millisecond, repeatHeavyClient(3)...)
	assert.GreaterOrEqual(t, len(s.waits[heavyClient]), 39_900)
	assert.LessOrEqual(t, slices.Max(s.waits[heavyClient]), delayTarget+adjustInterval)
	assert.Equal(t, minLimitPerProcessor, s.runningCount)
	assert.Greater(t, s.refusalCount, 18_000)

	s.runPhase(2*time.Second, time.Millisecond, heavyClient)
	assert.False(t, s.needsAdjustment())
}

func TestRefusalsAreRateLimited(t *testing.T) {
	s := newSimulation()
	s.runPhase(burstInterval+time.Second, time.Millisecond, repeatHeavyClient(10)...)
	s.runPhase(time.Second, time.Millisecond, repeatHeavyClient(10)...)
	assert.Equal(t, refusalRatePerProcessor, s.refusalCount)
}

func TestBurstIsNotRefused(t *testing.T) {
	s := newSimulation()
	s.runPhase(time.Millisecond, time.Millisecond, repeatHeavyClient(4000)...)
	s.runPhase(2*burstInterval, time.Millisecond, heavyClient)
	assert.Zero(t, s.refusalCount)
	assert.Zero(t, s.queue.length)
}

func TestFloodDoesNotDelayAnotherClient(t *testing.T) {
	s := newSimulation()
	s.runPhase(2*burstInterval, 2*time.Millisecond, append(repeatHeavyClient(9), lightClient)...)
	require.Positive(t, s.refusalCount)
	assert.Greater(t, len(s.waits[lightClient]), 4950)
	assert.LessOrEqual(t, slices.Max(s.waits[lightClient]), 2*adjustInterval)
}

func TestLimitRisesWhileQueriesAreBlockedAndFallsAfterward(t *testing.T) {
	s := newSimulation()
	s.isBlocked = true
	s.runPhase(2*burstInterval, time.Millisecond, heavyClient)
	assert.Zero(t, s.refusalCount)
	assert.LessOrEqual(t, slices.Max(s.waits[heavyClient]), 2*adjustInterval)

	s.isBlocked = false
	s.runPhase(12*time.Second, time.Millisecond, repeatHeavyClient(3)...)
	assert.Equal(t, minLimitPerProcessor, s.runningCount)
}
