package consensus

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

func TestCommitsResumeWhenTheTargetOfATransferIsLost(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, target, other := c.startAll()
		time.Sleep(settleTime)
		c.network.setRoundTrip(80 * time.Millisecond)
		result := make(chan error, 1)
		go func() { result <- leader.TransferLeadership(t.Context(), target) }()
		c.waitUntil("the transfer starts", func() bool { return !c.getLeadership(leader).IsLeader })
		c.network.isolate(target)
		require.ErrorIs(t, <-result, ErrTransferTimeout)
		c.commit(c.waitForLeader(leader.name, other), "first")
	})
}

func TestInterruptedTransferIsRepeated(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, target, _ := c.startAll()
		time.Sleep(settleTime)
		c.network.setRoundTrip(10 * time.Millisecond)
		result := make(chan error, 1)
		go func() { result <- leader.TransferLeadership(t.Context(), target) }()
		c.waitUntil("the transfer starts", func() bool { return !c.getLeadership(leader).IsLeader })
		c.stop(target)
		c.start(target)
		require.NoError(t, <-result)
		c.commit(c.waitForLeader(target), "first")
	})
}

func TestTransferCompletesTheProposalsInFlight(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, target, _ := c.startAll()
		time.Sleep(settleTime)
		c.network.setRoundTrip(80 * time.Millisecond)
		future := leader.Propose([]byte("first"))
		require.NoError(t, leader.requestTransfer(t.Context(), target, false))
		_, err := future.Wait(t.Context())
		require.NoError(t, err)
	})
}

func TestLeaderThatCannotCommitGivesWay(t *testing.T) {
	for name, block := range map[string]func(leader *testProcess, released chan struct{}){
		"Raft's main goroutine": func(leader *testProcess, released chan struct{}) {
			responses := make(chan raft.RPCResponse)
			leader.transport.deliver(raft.RPC{Command: &raft.AppendEntriesRequest{}, RespChan: responses})
			go func() { <-released; <-responses }()
			leader.proposeBarrier()
		},
		"the state machine": func(leader *testProcess, released chan struct{}) {
			leader.machine.applyGate.Store(&released)
			leader.Propose([]byte("blocked"))
		},
		"the proposer": func(leader *testProcess, released chan struct{}) { leader.machine.probeGate.Store(&released) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				leader, first, second := c.startAll()
				func() {
					released := make(chan struct{})
					defer close(released)
					block(leader, released)
					c.commit(c.waitForLeader(first, second), "during")
					require.NotEqual(t, StateLeader, leader.getState())
					require.NotEmpty(t, leader.DescribeProblem())
				}()
				c.requireCommands(c.findLeader(first, second).machine.getCommands()...)
				synctest.Wait() // The released call must return; no simulated time passes.
				require.Empty(t, leader.DescribeProblem())
			})
		})
	}
}

func TestCommandThatIsSlowOnEveryNodeKeepsItsLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, first, second := c.startAll()
		synctest.Wait()
		leadership := c.getLeadership(leader)
		leader.machine.applyDelay = 30 * time.Second
		c.processes[first].machine.applyDelay, c.processes[second].machine.applyDelay = 20*time.Second, 20*time.Second
		c.commit(leader, "slow")
		require.Equal(t, leadership, c.getLeadership(leader))
	})
}

func TestLeaderSurvivesShortSilences(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		leadership := c.getLeadership(leader)
		for range 10 {
			time.Sleep(time.Second)
			c.network.isolate(leader.name)
			time.Sleep(750 * time.Millisecond)
			c.network.healAll()
		}
		c.commit(leader, "first")
		require.Equal(t, leadership, c.getLeadership(leader))
	})
}

func TestEndedLeaderIsReplacedBeforeItsLeaseExpires(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, first, second := c.startAll()
		c.stop(leader.name)
		stoppedAt := time.Now()
		c.waitForLeader(first, second)
		require.Less(t, time.Since(stoppedAt), 500*time.Millisecond)
	})
}

func TestFollowerCatchesUpOverASlowLink(t *testing.T) {
	for name, commandSizes := range map[string][]int{"many entries": slices.Repeat([]int{256}, 32), "one entry": {8192}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				leader, follower, _ := c.startAll()
				c.stop(follower)
				for _, kibibytes := range commandSizes {
					c.commit(leader, strings.Repeat("x", kibibytes<<10))
				}
				c.network.bytesPerSecond.Store(128 << 10)
				c.start(follower)
				time.Sleep(70 * time.Second) // The transfer takes 64 s.
				require.True(t, c.processes[follower].IsReady())
			})
		})
	}
}

func TestDistantNodesElectAndCommit(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		c.network.setRoundTrip(600 * time.Millisecond)
		c.startAll()
		time.Sleep(settleTime)
		c.stop(c.waitForLeader(testNames...).name)
		c.commit(c.waitForLeader(testNames...), buildCommands("command", 30)...)
	})
}

func TestCandidateWaitsForAVoterWithASlowDisk(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		_, candidate, voter := c.startAll()
		c.processes[voter].delayWrite(2 * time.Second)
		time.Sleep(2 * time.Second)
		require.Greater(t, c.processes[candidate].getElectionTimeout(), 4*time.Second)
	})
}
