package leaderpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type latencies = map[string]time.Duration

// listTransfers calls the selector every second, and returns the times of its transfers.
func listTransfers(duration, ownLatency time.Duration, getFollowers func(now time.Duration) latencies) (times []time.Duration) {
	var selector Selector
	for now := time.Duration(0); now < duration; now += time.Second {
		if selector.SelectSuccessor(ownLatency, getFollowers(now), now) != "" {
			times = append(times, now)
		}
	}
	return times
}

func TestSmallUnknownAndTransientGainsMoveNothing(t *testing.T) {
	const ms = time.Millisecond
	for name, latency := range map[string][2]time.Duration{
		"below the minimum": {140 * ms, ms}, "below a fifth": {2000 * ms, 1700 * ms}, "unknown follower": {2000 * ms, 0}, "unknown leader": {0, ms},
	} {
		require.Empty(t, listTransfers(time.Hour, latency[0], func(time.Duration) latencies { return latencies{"b": latency[1]} }), name)
	}
	require.Empty(t, listTransfers(time.Hour, time.Second, func(now time.Duration) latencies {
		if now%firstDelay == 0 {
			return latencies{"b": time.Second}
		}
		return latencies{"b": ms}
	}))
}

func TestShortestPathWinsAlthoughTwoFollowersAlternate(t *testing.T) {
	var selector Selector
	for now := time.Duration(0); now < firstDelay; now += time.Second {
		followers := latencies{"b": 200 * time.Millisecond, "c": (150 + 100*(now/time.Second%2)) * time.Millisecond}
		require.Empty(t, selector.SelectSuccessor(time.Second, followers, now))
	}
	require.Equal(t, "c", selector.SelectSuccessor(time.Second, latencies{"b": 2, "c": 1}, firstDelay))
}

func TestLeadershipThatKeepsReturningIsTransferredEverMoreRarely(t *testing.T) {
	times := listTransfers(24*time.Hour, time.Second, func(time.Duration) latencies { return latencies{"b": time.Millisecond} })
	require.Equal(t, firstDelay, times[0])
	for index := 1; index < len(times); index++ {
		require.GreaterOrEqual(t, times[index]-times[index-1], min(firstDelay<<min(index, 10), maxDelay))
	}
}
