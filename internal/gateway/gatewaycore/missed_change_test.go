package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runWithRelay lets only relayID return proofs, while every witness denies contact. It returns the number of challenges.
func (h *coreHarness) runWithRelay(relayID uint32, duration time.Duration) (challengeCount int) {
	for range duration / time.Second {
		h.advanceTime(time.Second)
		for _, id := range h.probed {
			h.ObserveWorkerContact(id, h.now)
		}
		h.probed = nil
		for _, relay := range h.TakeRelays() {
			challengeCount++
			if relay.ID == relayID {
				h.ObserveMissedChange(relay.ID, h.Snapshot().Number(), h.now)
			}
		}
	}
	return challengeCount
}

func TestAnyOneRelayProvesIsolationUntilTheSchedulersStop(t *testing.T) {
	for relayID := uint32(1); relayID <= 100; relayID++ {
		h := newFleetHarness(t)
		require.Zero(t, h.runWithRelay(relayID, graceWindow/2-time.Second))
		h.runWithRelay(relayID, graceWindow/2)
		require.False(t, h.View().Isolated, "the snapshot is within the grace window")
		h.runWithRelay(relayID, 4*heartbeatInterval)
		for range 60 {
			require.True(t, h.View().IsIsolatedBeyondGraceWindow(h.now))
			assert.LessOrEqual(t, h.runWithRelay(relayID, heartbeatInterval), 8)
		}
		h.runWithRelay(0, 4*heartbeatInterval)
		require.False(t, h.View().Isolated)
	}
}

func TestProofForAnEarlierSnapshotIsIgnored(t *testing.T) {
	h := newFleetHarness(t)
	for range graceWindow / time.Second {
		h.ObserveMissedChange(1, h.Snapshot().Number()-1, h.now)
		h.runWithRelay(0, heartbeatInterval)
		require.False(t, h.View().Isolated)
	}
}

func TestIsolationEndsWithItsProofsWhateverTheOnlyWitnessClaims(t *testing.T) {
	for _, contactAge := range []time.Duration{0, time.Hour} {
		h := newFleetHarness(t)
		h.runWithRelay(1, graceWindow+5*heartbeatInterval)
		require.True(t, h.View().Isolated)
		for len(h.probed) == 0 {
			h.advanceTime(time.Second)
		}
		h.runWithOneWitness(contactAge, 5)
		assert.False(t, h.View().Isolated, contactAge)
	}
}
