package consensus

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommitTakesOneRoundTripWhileOthersAreInFlight(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const roundTrip = 100 * time.Millisecond
		leader, first, _ := c.startAll()
		time.Sleep(settleTime)
		c.network.setRoundTrip(roundTrip)
		follower := c.processes[first]
		var proposers sync.WaitGroup
		for index := range 10 {
			proposers.Go(func() {
				startedAt := time.Now()
				_, err := leader.Propose(fmt.Append(nil, index)).Wait(t.Context())
				assert.NoError(t, err)
				assert.Less(t, time.Since(startedAt), roundTrip*11/10)
				committedIndex := leader.applier.appliedIndex.Load()
				time.Sleep(roundTrip * 6 / 10)
				assert.GreaterOrEqual(t, follower.applier.appliedIndex.Load(), committedIndex, "a commit notice takes half a round trip")
			})
			time.Sleep(roundTrip / 4)
		}
		proposers.Wait()
	})
}

func TestBurstAboveTheRequestLimitsWaitsForNoTimer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		time.Sleep(settleTime)
		var last *Future
		for index := range 10 * maxRequestEntries {
			last = leader.Propose(fmt.Appendf(nil, "%0*d", 1+index%2*40_000, index))
		}
		startedAt := time.Now()
		_, err := last.Wait(t.Context())
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), minElectionTimeout)
	})
}

func TestSteadyProposalsAboveThePipelineLimitCommitInAboutOneRoundTrip(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const roundTrip = 180 * time.Millisecond
		c.network.setRoundTrip(roundTrip)
		c.startAll()
		time.Sleep(2 * settleTime)
		leader := c.waitForLeader(testNames...)
		latencies := make([]time.Duration, 400)
		var proposers sync.WaitGroup
		for index := range latencies {
			proposers.Go(func() {
				startedAt := time.Now()
				_, err := leader.Propose(fmt.Append(nil, index)).Wait(t.Context())
				assert.NoError(t, err)
				latencies[index] = time.Since(startedAt)
			})
			time.Sleep(2500 * time.Microsecond)
		}
		proposers.Wait()
		t.Log("the longest commit took", slices.Max(latencies))
		assert.Less(t, slices.Max(latencies), roundTrip*5/4)
	})
}
