package gatewaycore_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// fleetResult describes the reads after the fault began.
type fleetResult struct {
	p99, p999      time.Duration
	extraReadShare float64
}

func (r fleetResult) String() string {
	return fmt.Sprintf("p99 %s, p99.9 %s, %.1f%% extra reads", r.p99.Round(100*time.Microsecond), r.p999.Round(100*time.Microsecond), 100*r.extraReadShare)
}

// runFleet models one of 300 gateways in virtual time: 133 reads/s over 2,000
// workers with log-normal latency. After a warm-up, fault alters the replies of
// every 20th worker. No scheduler marks them suspect, which is the worst case.
func runFleet(t *testing.T, fleet *snapshot.Snapshot, sigma float64, fault func(reply) reply) fleetResult {
	const warmupReads, measuredReads, readInterval = 2000, 16000, 7500 * time.Microsecond
	random := rand.New(rand.NewPCG(7, 7))
	core := newServingHarness(fleet)
	var latencies []time.Duration
	attemptCount := 0
	for index := range warmupReads + measuredReads {
		drawReply := func(id uint32) reply {
			healthy := reply{delay: time.Duration(float64(5*time.Millisecond) * math.Exp(sigma*random.NormFloat64()))}
			if index >= warmupReads && id%20 == 0 {
				return fault(healthy)
			}
			return healthy
		}
		core.advanceTime(readInterval)
		for _, id := range core.probed {
			result := drawReply(id)
			core.Selector().ProbeFinished(id, result.outcome == gatewaycore.Succeeded && result.delay != timeline.Never)
		}
		core.probed = nil
		h := startRead(core.Selector(), fleet, random.Uint64(), core.now)
		if h.runToEnd(func(attempt recordedAttempt) reply { return drawReply(attempt.worker.ID) }) < 0 {
			require.False(t, slices.ContainsFunc(h.listWorkerIDs(), func(id uint32) bool { return id%20 != 0 }), "a read with a healthy replica failed")
		} else if index >= warmupReads {
			latencies, attemptCount = append(latencies, h.now-core.now), attemptCount+len(h.attempts)
		}
	}
	slices.Sort(latencies)
	return fleetResult{latencies[len(latencies)*99/100], latencies[len(latencies)*999/1000], float64(attemptCount)/float64(len(latencies)) - 1}
}

func TestTailLatencyWithFaultyWorkers(t *testing.T) {
	fleet := buildFleet(t, 2000, 20000)
	faults := map[string]func(reply) reply{
		"killed": func(healthy reply) reply { return reply{gatewaycore.Unreachable, healthy.delay} },
		"paused": func(reply) reply { return reply{delay: timeline.Never} },
		"slow":   func(healthy reply) reply { return reply{delay: 10 * healthy.delay} },
	}
	for _, sigma := range []float64{0.1, 0.4, 0.8} {
		t.Run(fmt.Sprint("sigma=", sigma), func(t *testing.T) {
			t.Parallel()
			healthy := runFleet(t, fleet, sigma, func(healthy reply) reply { return healthy })
			t.Logf("healthy: %s", healthy)
			for name, fault := range faults {
				result := runFleet(t, fleet, sigma, fault)
				t.Logf("%s: %s", name, result)
				assert.LessOrEqual(t, result.p99, 2*healthy.p99, name)
				assert.LessOrEqual(t, result.extraReadShare, 0.10, name)
			}
		})
	}
}

// With most workers at another site, the median latency is that of a remote read.
func TestReadsPreferReplicasAtTheGatewaysSite(t *testing.T) {
	const warmupReads, measuredReads, roundTrip = 10000, 10000, 80 * time.Millisecond
	isRemote := func(id uint32) bool { return id%5 < 3 }
	fleet := buildFleet(t, 500, 2000)
	random, selector := rand.New(rand.NewPCG(7, 7)), gatewaycore.NewSelector(fleet, "")
	avoidableCount, attemptCount := 0, 0
	for index := range warmupReads + measuredReads {
		now, seed := time.Duration(index)*time.Millisecond, random.Uint64()
		replicas := newRequest(fleet, seed).Chunk.Replicas
		h := startRead(selector, fleet, seed, now)
		h.runToEnd(func(attempt recordedAttempt) reply {
			delay := time.Duration(float64(5*time.Millisecond) * math.Exp(0.4*random.NormFloat64()))
			if isRemote(attempt.worker.ID) {
				delay += roundTrip
			}
			return reply{delay: delay}
		})
		if index >= warmupReads {
			attemptCount += len(h.attempts)
			if h.now-now >= roundTrip && slices.ContainsFunc(replicas, func(id uint32) bool { return !isRemote(id) }) {
				avoidableCount++
			}
		}
	}
	t.Logf("%d remote reads of chunks with a local replica, %d attempts, in %d reads", avoidableCount, attemptCount, measuredReads)
	assert.Less(t, avoidableCount, measuredReads/20)
	assert.Less(t, attemptCount, measuredReads*11/10)
}

type discardOutput struct{}

func (discardOutput) StartAttempt(int, *snapshot.Worker, gatewaycore.AttemptKind) {}
func (discardOutput) CancelAttempt(int)                                           {}
func (discardOutput) TryRestart() bool                                            { return false }
func (discardOutput) FailRead(error)                                              {}

func BenchmarkRead(b *testing.B) {
	fleet := buildFleet(b, 2000, 2000)
	selector := gatewaycore.NewSelector(fleet, "")
	var goroutineCount atomic.Uint64
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for seed := goroutineCount.Add(1) * 7919; iterations.Next(); seed++ {
			selector.StartRead(newRequest(fleet, seed), discardOutput{}, 0).AttemptFinished(0, gatewaycore.Succeeded, time.Duration(seed%1000)*time.Microsecond)
		}
	})
}
