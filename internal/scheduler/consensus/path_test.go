package consensus

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// storeLatencies maps each node to the latency of its store. A negative one is a failure.
type storeLatencies = map[string]time.Duration

func (c *testCluster) startWithStores() (leader *testProcess, first, second string, setLatencies func(storeLatencies)) {
	var current atomic.Pointer[storeLatencies]
	setLatencies = func(latencies storeLatencies) { current.Store(new(maps.Clone(latencies))) }
	setLatencies(storeLatencies{})
	c.configure = func(config *Config) {
		config.ProbeStore = func(context.Context) error {
			latency := (*current.Load())[config.Name]
			if time.Sleep(latency); latency < 0 {
				return errors.New("the store is down")
			}
			return nil
		}
	}
	leader, first, second = c.startAll()
	return leader, first, second, setLatencies
}

func TestLeadershipMovesOnceToTheShortestPath(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, first, second, setLatencies := c.startWithStores()
		term := c.getLeadership(leader).Term
		setLatencies(storeLatencies{leader.name: 230 * time.Millisecond, first: 140 * time.Millisecond, second: 50 * time.Millisecond})
		time.Sleep(time.Minute)
		require.Equal(t, Leadership{IsLeader: true, Term: term + 1}, c.getLeadership(c.processes[second]))
		time.Sleep(time.Minute)
		require.Equal(t, Leadership{IsLeader: true, Term: term + 1}, c.getLeadership(c.processes[second]))
	})
}

func TestLeadershipAvoidsAFollowerWhoseStoreFails(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, first, second, setLatencies := c.startWithStores()
		setLatencies(storeLatencies{leader.name: 230 * time.Millisecond, first: -1, second: 220 * time.Millisecond})
		time.Sleep(time.Minute)
		require.Same(t, leader, c.findLeader(testNames...))
	})
}

func TestPinnedLeaderStaysUntilTheNextElection(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		nearest, pinned, other, setLatencies := c.startWithStores()
		setLatencies(storeLatencies{pinned: 230 * time.Millisecond, other: 230 * time.Millisecond})
		require.NoError(t, nearest.PinLeadership(t.Context(), pinned))
		c.stop(nearest.name)
		c.start(nearest.name)
		time.Sleep(time.Minute)
		require.Equal(t, pinned, c.findLeader(testNames...).name)

		require.NoError(t, c.processes[pinned].TransferLeadership(t.Context(), other))
		time.Sleep(30 * time.Second)
		require.Equal(t, nearest.name, c.findLeader(testNames...).name)
	})
}

func TestLeaderCanPinItself(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _, setLatencies := c.startWithStores()
		setLatencies(storeLatencies{leader.name: time.Second})
		require.NoError(t, leader.PinLeadership(t.Context(), leader.name))
		time.Sleep(time.Minute)
		require.Same(t, leader, c.findLeader(testNames...))
	})
}
