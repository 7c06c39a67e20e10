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

// The queries of blockedClient never complete.
var blockedClient = httpserver.ParseClient("192.0.2.3:1")

// capacityPerMillisecond is how many queries the simulated processor completes.
const capacityPerMillisecond = 1

// simulation runs a gate's ClassSmall in steps of one virtual millisecond.
type simulation struct {
	*limiter
	gate         *Gate
	now          time.Time
	queued       []*waiter
	waits        map[httpserver.Client][]time.Duration
	refusalCount int
	queryTimeout time.Duration
	// isBlocked means that no query completes, and that the utilization is blockedUtilization.
	isBlocked          bool
	blockedUtilization float64
	clients            map[*Slot]httpserver.Client
}

func newSimulation() *simulation {
	gate := NewGate(1)
	return &simulation{
		limiter: gate.limiters[ClassSmall], gate: gate, now: time.Unix(0, 0), queryTimeout: time.Minute,
		clients: map[*Slot]httpserver.Client{}, waits: map[httpserver.Client][]time.Duration{},
	}
}

// runPhase resets the results. Each client of arrivals sends one query in each period.
func (s *simulation) runPhase(duration, period time.Duration, arrivals ...httpserver.Client) {
	s.waits, s.refusalCount = map[httpserver.Client][]time.Duration{}, 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		s.now = s.now.Add(time.Millisecond)
		if elapsed%period == 0 {
			s.addQueries(arrivals)
		}
		utilization := s.blockedUtilization
		if !s.isBlocked {
			utilization = 1
			for range capacityPerMillisecond {
				s.completeQuery()
			}
		}
		if elapsed%adjustInterval == 0 {
			s.gate.adjustLimiters(utilization, s.queryTimeout, s.now)
			s.queued = slices.DeleteFunc(s.queued, s.collectResult)
		}
	}
}

// completeQuery ends the running query that has the shortest lease and is not blocked, if there is one.
func (s *simulation) completeQuery() {
	unblocked := slices.DeleteFunc(slices.Clone(s.running), func(slot *Slot) bool { return s.clients[slot] == blockedClient })
	if len(unblocked) == 0 {
		return
	}
	s.progressCount++
	s.hasAnswered.Store(true)
	s.releaseSlot(slices.MinFunc(unblocked, func(a, b *Slot) int { return int(a.remainingLease.Load() - b.remainingLease.Load()) }))
}

func (s *simulation) addQueries(clients []httpserver.Client) {
	for _, client := range clients {
		slot := new(Slot)
		s.clients[slot] = client
		isAdmitted := s.tryAcquire(slot)
		if isAdmitted {
			s.waits[client] = append(s.waits[client], 0)
			continue
		}
		isRefused := s.gate.tryRefuse(ClassSmall, client, s.now)
		if isRefused {
			s.refusalCount++
			continue
		}
		added := &waiter{slot: slot, client: client, queuedAt: s.now, result: make(chan error, 1)}
		s.addWaiter(added)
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

const detectionTime = 2 * minSlowGrowthCount * growthWindow

func TestOverloadStartsFreshQueriesAndEndsWithinASecond(t *testing.T) {
	s := newSimulation()
	s.runPhase(detectionTime, time.Millisecond, repeatHeavyClient(2)...)
	s.runPhase(10*time.Second, time.Millisecond, repeatHeavyClient(2)...)
	assert.InDelta(t, 10_000, len(s.waits[heavyClient]), 100)
	assert.LessOrEqual(t, slices.Max(s.waits[heavyClient]), adjustInterval)
	assert.Len(t, s.running, s.minLimit)
	assert.GreaterOrEqual(t, s.refusalCount, 10_000)
	assert.LessOrEqual(t, s.queue.length, congestedLengthPerProcessor)

	s.runPhase(time.Second, 2*time.Millisecond, heavyClient)
	assert.False(t, s.needsAdjustment())
}

func TestRefusalsAreRateLimited(t *testing.T) {
	s := newSimulation()
	s.runPhase(detectionTime, time.Millisecond, repeatHeavyClient(10)...)
	s.runPhase(time.Second, time.Millisecond, repeatHeavyClient(10)...)
	assert.InDelta(t, refusalShare*(responseRatePerProcessor-1000*capacityPerMillisecond), s.refusalCount, 2)
}

func TestBurstIsNotRefused(t *testing.T) {
	s := newSimulation()
	s.runPhase(time.Millisecond, time.Millisecond, repeatHeavyClient(4000)...)
	s.runPhase(10*time.Second, 2*time.Millisecond, heavyClient)
	assert.Zero(t, s.refusalCount)
	assert.Zero(t, s.queue.length)
}

func TestMildExcessIsRefusedOnlyOnceItHasAccumulated(t *testing.T) {
	s := newSimulation()
	s.runPhase(4*time.Second, 5*time.Millisecond, repeatHeavyClient(6)...)
	assert.Zero(t, s.refusalCount)
	s.runPhase(4*time.Second, 5*time.Millisecond, repeatHeavyClient(6)...)
	assert.Positive(t, s.refusalCount)
}

func TestHeavyExcessIsRefusedEarly(t *testing.T) {
	s := newSimulation()
	s.runPhase(1500*time.Millisecond, time.Millisecond, repeatHeavyClient(3)...)
	assert.Positive(t, s.refusalCount)
}

func TestSlowRestartAfterALongOutageRefusesNothing(t *testing.T) {
	s := newSimulation()
	s.queryTimeout, s.isBlocked = 10*time.Second, true
	s.runPhase(s.queryTimeout, 10*time.Millisecond, repeatHeavyClient(12)...)
	require.Positive(t, s.refusalCount)

	s.isBlocked = false
	s.runPhase(s.queryTimeout, 2*time.Millisecond, heavyClient)
	assert.Zero(t, s.refusalCount)
}

func TestFloodDoesNotDelayAnotherClient(t *testing.T) {
	s := newSimulation()
	s.runPhase(10*time.Second, 4*time.Millisecond, append(repeatHeavyClient(9), lightClient)...)
	require.Positive(t, s.refusalCount)
	assert.Greater(t, len(s.waits[lightClient]), 2480)
	assert.LessOrEqual(t, slices.Max(s.waits[lightClient]), 2*adjustInterval)
}

func TestBacklogOfAnOutageStaysQueuedAndDrainsInOrder(t *testing.T) {
	const outage = 6 * time.Second
	s := newSimulation()
	s.isBlocked = true
	s.runPhase(outage, 2*time.Millisecond, heavyClient)
	assert.Less(t, len(s.running), s.queue.length/10)

	s.isBlocked = false
	s.runPhase(2*outage, 2*time.Millisecond, heavyClient)
	assert.Zero(t, s.refusalCount)
	assert.LessOrEqual(t, slices.Max(s.waits[heavyClient]), outage)
	assert.Zero(t, s.queue.length)
}

func TestSlowClientsLeaveTheMinimumLimitOnASaturatedProcessor(t *testing.T) {
	s := newSimulation()
	for range 20 {
		s.addQueries(slices.Repeat([]httpserver.Client{blockedClient}, s.minLimit/2))
		for _, slot := range s.running {
			slot.BeginWrite()
		}
		s.runPhase(2*adjustInterval, 2*time.Millisecond, lightClient)
		require.Zero(t, s.queue.length)
		require.Zero(t, slices.Max(s.waits[lightClient]))
	}
}

func TestSlowWorkersLeaveTheMinimumLimitOnASaturatedProcessor(t *testing.T) {
	s := newSimulation()
	for range 10 * s.minLimit {
		s.addQueries([]httpserver.Client{blockedClient})
		s.runPhase(adjustInterval, 2*time.Millisecond, lightClient)
		require.Zero(t, s.queue.length)
		require.Zero(t, slices.Max(s.waits[lightClient]))
	}
}

func TestOutageOnAContendedMachineIsNoOverload(t *testing.T) {
	s := newSimulation()
	s.isBlocked, s.blockedUtilization = true, 1
	s.runPhase(detectionTime, time.Millisecond, heavyClient)
	assert.Zero(t, s.refusalCount)
}

func TestLongOutageBoundsTheWait(t *testing.T) {
	s := newSimulation()
	s.isBlocked = true
	s.runPhase(2*maxQueueDelay, 10*time.Millisecond, heavyClient)
	assert.Positive(t, s.refusalCount)
	assert.LessOrEqual(t, s.now.Sub(s.queued[0].queuedAt), maxQueueDelay+adjustInterval)
}

func TestLimitDoublesWithIdleTimeAndProgressAndFallsWithout(t *testing.T) {
	s := newSimulation()
	s.addQueries(repeatHeavyClient(10_000))
	for range 4 {
		for range len(s.running) {
			s.completeQuery()
		}
		s.observeUtilization(0, s.now)
	}
	assert.Greater(t, len(s.running), 10*s.minLimit)
	s.runPhase(2*time.Second, time.Millisecond)
	assert.Len(t, s.running, s.minLimit)
}
