package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

func TestExcessReadsFailAtOnceWhileFewWaitForCapacity(t *testing.T) {
	const readCount = 1000
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	startRefusedRead := func(seed uint64) *readHarness {
		read := startRead(selector, fleet, seed, 0)
		for range 3 {
			read.finishLast(gatewaycore.Overloaded)
		}
		require.True(t, read.WasRefused())
		return read
	}
	var waiting []*readHarness
	for seed := range uint64(readCount) {
		if read := startRefusedRead(seed); read.err == nil {
			waiting = append(waiting, read)
		}
	}
	assert.InDelta(t, 64+readCount*9/100, len(waiting), 20)
	for _, read := range waiting {
		read.Cancel()
	}
	// The budget is empty, and the parallel reads of one client still wait.
	for seed := range uint64(64) {
		require.NoError(t, startRefusedRead(seed).err)
	}
}

func TestRefusedReadsWaitBrieflyOnlyBehindAStandingQueue(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	now := time.Duration(0)
	measureRefusedRead := func() time.Duration {
		read, startedAt := startRead(selector, fleet, 0, now), now
		read.runToEnd(func(recordedAttempt) reply { return reply{gatewaycore.Overloaded, time.Millisecond} })
		require.ErrorIs(t, read.err, gatewaycore.ErrNoReplica)
		now = read.now
		return now - startedAt
	}
	assert.GreaterOrEqual(t, measureRefusedRead(), 3*heartbeatInterval)
	for range 10 {
		assert.Less(t, measureRefusedRead(), 3*heartbeatInterval/2)
	}
	now += 3 * heartbeatInterval
	assert.GreaterOrEqual(t, measureRefusedRead(), 3*heartbeatInterval)
}
