package gatewaycore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// unreachableAge makes a probe fail.
const unreachableAge = -1

// newFleetHarness gives workers 1 to 6 their own operators. The other 94 share one.
func newFleetHarness(t *testing.T) *coreHarness {
	delta := new(pb.SnapshotDelta)
	for id := uint32(1); id <= 100; id++ {
		worker := newWorker(id, pb.Liveness_LIVENESS_ALIVE)
		worker.Operator = fmt.Sprint("operator-", min(id, 7))
		delta.Workers = append(delta.Workers, worker)
	}
	fleet, _ := advanceSnapshot(t, snapshot.Empty(), delta)
	return newServingHarness(fleet)
}

func measureIsolationDelay(t *testing.T, getContactAge func(id uint32, now time.Duration) time.Duration) time.Duration {
	return newFleetHarness(t).runUntilIsolated(t, getContactAge)
}

// runUntilIsolated cuts a gateway off for up to ten minutes less a second.
func (h *coreHarness) runUntilIsolated(t *testing.T, getContactAge func(id uint32, now time.Duration) time.Duration) time.Duration {
	for h.now < graceWindow-time.Second {
		h.advanceTime(time.Second)
		assert.Equal(t, h.View().Isolated, h.View().IsStale(h.now))
		if h.View().Isolated {
			return h.now
		}
		for _, id := range h.probed {
			age := getContactAge(id, h.now)
			if age != unreachableAge {
				h.ObserveWorkerContact(id, age)
			}
		}
		h.probed = nil
	}
	return timeline.Never
}

func TestIsolationIsDetectedWithinTenSeconds(t *testing.T) {
	assert.Equal(t, 9*time.Second, measureIsolationDelay(t, func(id uint32, now time.Duration) time.Duration {
		if id >= 7 {
			return now
		}
		return time.Second
	}))
}

func TestOneOperatorCannotTurnAnOutageIntoIsolation(t *testing.T) {
	for _, honestAge := range []time.Duration{time.Hour, unreachableAge} {
		assert.Equal(t, timeline.Never, measureIsolationDelay(t, func(id uint32, _ time.Duration) time.Duration {
			if id >= 7 {
				return 0
			}
			return honestAge
		}))
	}
}

func TestGatewayHasTimeToReconnectAfterAnOutage(t *testing.T) {
	for outage := time.Second; outage < 30*time.Second; outage += time.Second {
		delay := measureIsolationDelay(t, func(_ uint32, now time.Duration) time.Duration {
			if now < outage {
				return now
			}
			return 0
		})
		assert.GreaterOrEqual(t, delay, outage+2*heartbeatInterval)
		assert.Less(t, delay, outage+10*time.Second)
	}
}

func TestStreamWithoutHeartbeatsDoesNotRestartTheIsolationTime(t *testing.T) {
	h := newFleetHarness(t)
	h.runUntilIsolated(t, func(uint32, time.Duration) time.Duration { return 0 })
	h.advanceTime(graceWindow)
	h.StreamOpened(h.now)
	assert.True(t, h.View().IsIsolatedBeyondGraceWindow(h.now))
}

// runWithOneWitness lets only one probe of each round succeed.
func (h *coreHarness) runWithOneWitness(contactAge time.Duration, roundCount int) {
	for range roundCount {
		h.ObserveWorkerContact(h.probed[0], contactAge)
		h.probed = nil
		for len(h.probed) == 0 {
			h.advanceTime(time.Second)
		}
	}
}

func TestIsolationEndsOnceTheOnlyWitnessKeepsDenyingContact(t *testing.T) {
	h := newFleetHarness(t)
	h.runUntilIsolated(t, func(uint32, time.Duration) time.Duration { return 0 })
	for range 5 {
		h.runWithOneWitness(time.Hour, 2)
		h.runWithOneWitness(0, 1)
		assert.True(t, h.View().Isolated)
	}
	h.runWithOneWitness(time.Hour, 3)
	assert.False(t, h.View().Isolated)
	assert.True(t, h.View().IsStale(h.now))
}
