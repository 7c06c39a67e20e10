package consensus

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func buildCommands(prefix string, count int) []string {
	commands := make([]string, count)
	for index := range commands {
		commands[index] = fmt.Sprintf("%s %d", prefix, index)
	}
	return commands
}

func proposeAll(leader *testProcess, commands []string) []*Future {
	var futures []*Future
	for _, command := range commands {
		futures = append(futures, leader.Propose([]byte(command)))
	}
	return futures
}

func TestProposalsAreAppliedInOrderAndYieldTheirResults(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower, _ := c.startAll()
		commands := buildCommands("command", 1000)
		for index, future := range proposeAll(leader, commands) {
			result, err := future.Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, index, result)
		}
		c.requireCommands(commands...)

		_, err := c.processes[follower].Propose([]byte("refused")).Wait(t.Context())
		require.ErrorIs(t, err, ErrNotLeader)
		require.ErrorIs(t, c.processes[follower].Barrier(t.Context()), ErrNotLeader)
		_, err = leader.Propose(make([]byte, MaxCommandSize+1)).Wait(t.Context())
		require.ErrorContains(t, err, "8388609 bytes")

		name, address := c.processes[follower].GetLeader()
		require.Equal(t, []string{leader.name, "proxy-" + leader.name + ":1"}, []string{name, address})
	})
}

func TestCloseFailsPendingProposals(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) { config.StateMachine.(*testMachine).applyDelay = time.Millisecond }
		leader, _, _ := c.startAll()
		futures := proposeAll(leader, buildCommands("command", 500))
		time.Sleep(5 * time.Millisecond)
		c.stop(leader.name)
		for _, future := range futures {
			require.True(t, isClosed(future.Done()))
		}
		_, err := futures[len(futures)-1].Wait(t.Context())
		require.ErrorIs(t, err, ErrLeadershipLost)
	})
}

// The deposed leader resumes with its plan: https://github.com/apache/helix/pull/1066.
func TestDeposedLeaderCanNeitherPublishNorRead(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		deposed, successor := c.startWithDeposedLeader()
		c.commit(successor, "successor")
		plan, read := deposed.Propose([]byte("stale plan")), deposed.proposeBarrier()
		synctest.Wait()
		c.network.healAll()
		for _, future := range []*Future{plan, read} {
			_, err := future.Wait(t.Context())
			require.ErrorIs(t, err, ErrLeadershipLost)
		}
		c.requireCommands("before", "successor")
		require.False(t, c.getLeadership(deposed).IsLeader)
	})
}

func TestEntryOfAnEarlierTermIsSkipped(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		header := entryHeader{kind: kindCommand, term: c.getLeadership(leader).Term - 1}
		require.NoError(t, leader.raft.Load().ApplyLog(encodeEntry(header, []byte("stale")), 0).Error())
		c.commit(leader, "current")
		c.requireCommands("current")
	})
}

// Raft's AppliedIndex advances when an entry is only queued for the state machine.
func TestLeadershipAndReadinessWaitForTheStateMachine(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		commands := buildCommands("command", 20)
		c.commit(leader, commands...)
		c.stop(testNames...)
		c.configure = func(config *Config) { config.StateMachine.(*testMachine).applyDelay = 100 * time.Millisecond }
		c.start(testNames...)
		require.Equal(t, commands, c.waitForLeader(testNames...).machine.getCommands())

		follower := listOthers(c.waitForLeader(testNames...).name)[0]
		c.stop(follower)
		c.start(follower)
		<-c.processes[follower].recovery.ready
		require.Equal(t, commands, c.processes[follower].machine.getCommands())
	})
}

func TestFollowersApplyWithoutWaitingForATimer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		for index, command := range buildCommands("command", 20) {
			c.commit(leader, command)
			synctest.Wait()
			for name, process := range c.processes {
				require.Len(t, process.machine.getCommands(), index+1, "state of %s", name)
			}
		}
	})
}

func TestReturningFollowerWaitsForNoBackoff(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower, _ := c.startAll()
		c.stop(follower)
		c.commit(leader, "missed")
		time.Sleep(40 * time.Second)
		c.start(follower)
		time.Sleep(2 * leader.getTimeouts().retry)
		require.True(t, c.processes[follower].IsReady())
		c.requireCommands("missed")
	})
}

// Without pre-vote the follower would return with a higher term.
func TestIsolatedFollowerDoesNotDeposeTheLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower, _ := c.startAll()
		leadership := c.getLeadership(leader)
		c.network.isolate(follower)
		time.Sleep(settleTime)
		c.network.healAll()
		c.commit(leader, "first")
		c.requireCommands("first")
		time.Sleep(settleTime)
		require.Equal(t, leadership, c.getLeadership(leader))
	})
}

func TestLeaderIsStableAndReplaceableWithLongRoundTrips(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.network.setRoundTrip(80 * time.Millisecond)
		c.startAll()
		time.Sleep(settleTime)
		leader := c.waitForLeader(testNames...)
		leadership := c.getLeadership(leader)
		for _, command := range buildCommands("command", 10) {
			c.commit(leader, command)
			time.Sleep(time.Second)
		}
		require.Equal(t, leadership, c.getLeadership(leader))

		// A new connection would take longer than the election timeout.
		followers := listOthers(leader.name)
		countDials := func() int {
			return c.network.getDialCount("proxy-"+followers[0]+":1") + c.network.getDialCount("proxy-"+followers[1]+":1")
		}
		c.stop(leader.name)
		dialCount := countDials()
		c.commit(c.waitForLeader(followers...), "after failover")
		require.Equal(t, dialCount, countDials())
	})
}

func TestTransferLeadership(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, first, second := c.startAll()
		require.ErrorIs(t, c.processes[first].TransferLeadership(t.Context(), second), ErrNotLeader)
		require.ErrorContains(t, leader.TransferLeadership(t.Context(), "d"), `unknown scheduler "d"`)
		require.NoError(t, leader.TransferLeadership(t.Context(), leader.name))
		require.NoError(t, leader.TransferLeadership(t.Context(), second))
		require.False(t, c.getLeadership(leader).IsLeader)

		c.stop(leader.name)
		successor := c.waitForLeader(second)
		require.ErrorContains(t, successor.TransferLeadership(t.Context(), leader.name), "its state is unreachable")
		require.NoError(t, successor.TransferLeadership(t.Context(), ""))
		c.commit(c.waitForLeader(first), "first")
		c.requireCommands("first")
	})
}

func TestTransferSucceedsIfItsRequestOutlastsTheElectionTimeout(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) {
			if config.Name == "a" {
				config.HeartbeatInterval = time.Hour // Delayed heartbeats must not make the target campaign.
			}
		}
		leader, _, _ := c.startAll()
		require.NoError(t, leader.TransferLeadership(t.Context(), "b"))
		leader = c.waitForLeader("b")
		time.Sleep(settleTime)
		c.network.setRoundTrip(80 * time.Millisecond)

		result := make(chan error, 1)
		go func() { result <- leader.TransferLeadership(t.Context(), "a") }()
		c.waitUntil("the transfer starts", func() bool { return !c.getLeadership(leader).IsLeader })
		c.network.cutLink("b", "a")
		time.Sleep(leader.getTimeouts().election + 10*time.Millisecond)
		c.network.healAll()
		require.NoError(t, <-result)
		c.commit(c.waitForLeader("a"), "first")
		c.requireCommands("first")
	})
}

func TestTransferWhoseRequestIsLostIsATimeout(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, target, _ := c.startAll()
		time.Sleep(settleTime)
		c.network.setRoundTrip(80 * time.Millisecond)
		result := make(chan error, 1)
		go func() { result <- leader.TransferLeadership(t.Context(), target) }()
		c.waitUntil("the transfer starts", func() bool { return !c.getLeadership(leader).IsLeader })
		c.network.cutLink(leader.name, target)
		require.ErrorIs(t, <-result, ErrTransferTimeout)
	})
}

func TestLeaderResumesAfterAFailedTransfer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, target, _ := c.startAll()
		leadership := c.getLeadership(leader)
		c.stop(target)
		request := transferRequest{target: target, result: make(chan error, 1)}
		leader.transfers <- request
		require.Error(t, <-request.result)
		c.commit(c.waitForLeader(leader.name), "first")
		require.Equal(t, leadership, c.getLeadership(leader))
	})
}

func TestDistantFollowersDoNotSplitTheirVotes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		c.network.setRoundTrip(80 * time.Millisecond)
		var extraTermCount uint64
		for range 40 {
			time.Sleep(settleTime)
			term := c.getLeadership(leader).Term
			c.network.isolate(leader.name)
			leader = c.waitForLeader(listOthers(leader.name)...)
			extraTermCount += c.getLeadership(leader).Term - term - 1
			c.network.healAll()
		}
		require.Zero(t, extraTermCount)
	})
}

func TestFollowerThatCannotDialDoesNotDelayElections(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const electionCount = 30
		c.startAll()
		var totalDuration time.Duration
		for range electionCount {
			time.Sleep(settleTime)
			leader := c.waitForLeader(testNames...)
			followers := listOthers(leader.name)
			c.network.isolate(followers[0])
			c.network.healLink(followers[1], followers[0])
			// The retries of its pre-vote requests accumulate.
			time.Sleep(2 * settleTime)
			startedAt := time.Now()
			c.network.isolate(leader.name)
			c.waitForLeader(followers...)
			totalDuration += time.Since(startedAt)
			c.network.healAll()
		}
		require.Less(t, totalDuration/electionCount, 1200*time.Millisecond)
	})
}

func TestLeaderIsStableAtIntercontinentalRoundTrips(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.network.setRoundTrip(220 * time.Millisecond)
		c.startAll()
		time.Sleep(2 * settleTime)
		leader := c.waitForLeader(testNames...)
		leadership := c.getLeadership(leader)
		for _, command := range buildCommands("command", 30) {
			c.commit(leader, command)
			time.Sleep(time.Second)
		}
		require.Equal(t, leadership, c.getLeadership(leader))
		c.stop(leader.name)
		c.commit(c.waitForLeader(testNames...), "after failover")
	})
}
