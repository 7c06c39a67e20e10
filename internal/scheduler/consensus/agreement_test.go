package consensus

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testDivergence makes a testMachine report another state than it has.
type testDivergence struct {
	digestOffset atomic.Uint64
}

func (m *testMachine) ComputeDigest() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return uint64(len(m.commands)) + m.digestOffset.Load()
}

func TestDivergedFollowerStopsServingUntilItIsReplaced(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, diverged, intact := c.startAll()
		term := c.getLeadership(leader)
		c.processes[diverged].machine.digestOffset.Store(1)
		c.commit(leader, "first")
		time.Sleep(time.Second)
		require.False(t, c.processes[diverged].IsReady())
		for _, member := range leader.ListMembers(t.Context()) {
			assert.Equal(t, member.Name == diverged, member.State == StateDiverged, member.Name)
			assert.Equal(t, member.Name == diverged, member.SafeToRestart, member.Name)
			assert.Equal(t, member.Name == diverged, member.Remedy != "", member.Name)
		}
		require.ErrorContains(t, leader.TransferLeadership(t.Context(), diverged), "diverged")

		// Its log still makes a quorum.
		c.stop(intact)
		time.Sleep(settleTime)
		c.commit(leader, "second")
		assert.Equal(t, term, c.getLeadership(leader))
		c.start(intact)
		c.waitUntilReady(intact)

		c.stop(diverged)
		c.wipeDisk(diverged)
		c.start(diverged)
		c.requireCommands("first", "second")
		assert.Positive(t, c.processes[diverged].machine.getRestoreCount(), "the replacement must not replay the entry at which it diverged")
	})
}

func TestDivergedLeaderIsReplaced(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		diverged, first, second := c.startAll()
		diverged.machine.digestOffset.Store(1)
		c.commit(diverged, "first")
		time.Sleep(settleTime)
		c.commit(c.waitForLeader(first, second), "second")
		assert.False(t, diverged.IsReady())
		assert.False(t, c.getLeadership(diverged).IsLeader)
	})
}

func TestTwoSchedulersThatDifferWaitForTheThird(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		diverged, intact, absent := c.startAll()
		c.stop(absent)
		diverged.machine.digestOffset.Store(1)
		c.commit(diverged, "first")
		time.Sleep(settleTime)
		require.False(t, diverged.IsReady() || c.processes[intact].IsReady())
		c.requireNoLeader(testNames...)
		c.start(absent)
		c.commit(c.waitForLeader(intact, absent), "second")
		assert.False(t, diverged.IsReady())
	})
}
