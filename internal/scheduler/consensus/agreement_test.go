package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testDivergence makes a testMachine report another state than it has.
type testDivergence struct {
	digestOffset      atomic.Uint64
	contradictsLeader atomic.Bool
}

func (m *testMachine) ComputeDigest() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return uint64(len(m.commands)) + m.digestOffset.Load()
}

func (m *testMachine) ContradictsLeader() bool { return m.contradictsLeader.Load() }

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

// startWithOlderLeader returns a leader of another command version, and its followers.
func (c *testCluster) startWithOlderLeader() (leader *testProcess, followers []*testProcess) {
	var olderMachine atomic.Pointer[testMachine]
	c.configure = func(config *Config) {
		if config.Name == "a" {
			olderMachine.Store(config.StateMachine.(*testMachine))
			return
		}
		config.CommandVersion = 1
		config.FetchDigest = func(context.Context, string) (uint64, error) {
			time.Sleep(time.Millisecond) // The barrier.
			defer time.Sleep(50 * time.Millisecond)
			return olderMachine.Load().ComputeDigest(), nil
		}
	}
	leader, _, _ = c.startAll()
	require.NoError(c.t, leader.TransferLeadership(c.t.Context(), "a"))
	return c.waitForLeader("a"), []*testProcess{c.processes["b"], c.processes["c"]}
}

func TestFollowersThatContradictAnOlderLeaderDoNotConfirmEachOther(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, followers := c.startWithOlderLeader()
		for _, follower := range followers {
			follower.machine.contradictsLeader.Store(true)
		}
		c.commit(leader, "first")
		time.Sleep(settleTime)
		for _, member := range leader.ListMembers(t.Context()) {
			assert.Equal(t, member.Name != "a", member.State == StateDiverged, member.Name)
			assert.Equal(t, member.Name != "a", member.SafeToRestart, member.Name)
		}
	})
}

func TestFollowersThatDifferFromAnIdleOlderLeaderStopServing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, followers := c.startWithOlderLeader()
		for _, follower := range followers {
			follower.machine.digestOffset.Store(1)
		}
		c.commit(leader, "first")
		time.Sleep(settleTime)
		assert.False(t, followers[0].IsReady(), "a follower with another state serves")
	})
}

func TestFollowersThatDifferedFromAnOlderLeaderNeverOutvoteIt(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _ := c.startWithOlderLeader()
		c.commit(leader, "first")
		restartDiverged := func(name string) {
			c.stop(name)
			config := c.buildConfig(name)
			config.StateMachine.(*testMachine).digestOffset.Store(1)
			c.processes[name] = c.startProcess(config)
			for deadline := time.Now().Add(settleTime); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				require.False(t, c.processes[name].IsReady(), name)
			}
		}
		restartDiverged("b")
		restartDiverged("c")

		c.configure = func(config *Config) { config.CommandVersion = 1 }
		c.stop("a")
		c.start("a")
		restartDiverged("b")
		restartDiverged("c")
		c.commit(c.waitForLeader("a"), "second")
		for _, name := range listOthers("a") {
			c.stop(name)
			c.wipeDisk(name)
			c.start(name)
			c.waitUntilReady(name)
		}
		c.requireCommands("first", "second")
	})
}

func TestFollowersOfABusyOlderLeaderKeepServing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, followers := c.startWithOlderLeader()
		for range 200 {
			c.commit(leader, "command")
			time.Sleep(20 * time.Millisecond)
			require.True(t, followers[0].IsReady())
		}
	})
}

func TestContradictionDoesNotStopAFollowerThatItsLeaderConfirms(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower, _ := c.startAll()
		c.processes[follower].machine.contradictsLeader.Store(true)
		c.commit(leader, "first")
		time.Sleep(settleTime)
		assert.True(t, c.processes[follower].IsReady())
	})
}

func TestOlderLeaderConfirmsTheFollowerThatMatchesIt(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, followers := c.startWithOlderLeader()
		correct, diverged := followers[0], followers[1]
		diverged.machine.digestOffset.Store(1)
		c.commit(leader, "first")
		time.Sleep(settleTime)
		// This answer precedes the comparison of its sender with the leader.
		status := diverged.buildStatus()
		status.Digest = diverged.agreement.getNewestDigest()
		correct.recordPeerDigest(status)
		correct.agreement.mutex.Lock()
		assert.NotZero(t, correct.agreement.peers[status.Name].firstMismatch)
		correct.agreement.mutex.Unlock()
		time.Sleep(settleTime)
		assert.True(t, correct.IsReady())
		assert.False(t, diverged.IsReady())
	})
}

func TestFollowerSendsNoDigestBeforeItsComparisonWithAnOlderLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.startWithOlderLeader()
		c.stop("b")
		config := c.buildConfig("b")
		config.FetchDigest = func(context.Context, string) (uint64, error) { return 0, context.DeadlineExceeded }
		c.processes["b"] = c.startProcess(config)
		time.Sleep(settleTime)
		require.NotZero(t, c.processes["b"].agreement.getNewestDigest())
		assert.Zero(t, c.processes["b"].buildStatus().Digest)
	})
}
