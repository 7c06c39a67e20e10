package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

func TestBootstrapWaitsForAllThreeNodes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.start("a", "b")
		c.requireNoLeader("a", "b")
		require.False(t, c.processes["a"].IsReady())
		c.start("c")
		c.commit(c.waitForLeader(testNames...), "first")
		c.requireCommands("first")
	})
}

func TestBootstrapSurvivesACrashAtAnyPoint(t *testing.T) {
	// With this round trip the delays cover the queries, the election and the first commit.
	for delay := time.Duration(0); delay < 900*time.Millisecond; delay += 75 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, func(_ *testing.T, c *testCluster) {
				c.network.setRoundTrip(30 * time.Millisecond)
				c.start(testNames...)
				time.Sleep(delay)
				c.stop("a", "b")
				c.wipeDisk("a")
				c.start("a", "b")
				c.waitUntilReady(testNames...)
				time.Sleep(time.Second)
				c.commit(c.waitForLeader(testNames...), "first")
				c.requireCommands("first")
			})
		})
	}
}

func TestAllNodesRestartTogether(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		c.commit(leader, "first")
		c.stop(testNames...)
		leader, _, _ = c.startAll()
		c.commit(leader, "second")

		c.stop(testNames...)
		c.wipeDisk(leader.name)
		c.startAll()
		c.requireCommands("first", "second")
	})
}

// An entry is committed on two nodes, one of which loses it while the other is
// isolated: https://github.com/eBay/NuRaft/issues/185.
func TestNodeThatLostAnEntryDoesNotElectALaggingPeer(t *testing.T) {
	for _, test := range []struct {
		name                        string
		hasOldDisk, hasAskedHolders bool
	}{
		{"empty disk, holder isolated before the start", false, false},
		{"empty disk, holder isolated after its answer", false, true},
		{"old disk, holder isolated before the start", true, false},
		{"old disk, holder isolated after its answer", true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				holder, damaged, lagging := c.startAll()
				c.commit(holder, "first")
				c.requireCommands("first")
				c.stop(damaged)
				oldDisk := c.copyDisk(damaged)
				c.start(damaged)
				c.waitUntilReady(damaged)
				synctest.Wait()

				c.network.cutLink(holder.name, lagging)
				c.network.cutLink(lagging, holder.name)
				c.commit(holder, "second")
				c.stop(damaged)
				if c.wipeDisk(damaged); test.hasOldDisk {
					c.directories[damaged] = oldDisk
				}
				c.network.cutLink(holder.name, damaged)
				if !test.hasAskedHolders {
					c.network.isolate(holder.name)
				}
				c.start(damaged)
				synctest.Wait()
				require.Equal(t, test.hasAskedHolders, c.processes[damaged].raft.Load() != nil)
				c.network.isolate(holder.name)

				c.requireNoLeader(damaged, lagging)
				require.False(t, c.processes[damaged].IsReady())
				c.network.healAll()
				c.requireCommands("first", "second")
			})
		})
	}
}

// The lagging peer would vote for the old disk's log, which is longer than its own.
func TestNodeThatLostAnEntryDoesNotCampaign(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, damaged, lagging := c.startAll()
		c.network.cutLink(holder.name, lagging)
		c.network.cutLink(lagging, holder.name)
		c.commit(holder, "first")
		synctest.Wait()
		oldDisk := c.copyDisk(damaged)
		c.commit(holder, "second")
		c.stop(damaged)
		c.directories[damaged] = oldDisk
		c.network.cutLink(holder.name, damaged)
		c.start(damaged)
		synctest.Wait()
		c.network.isolate(holder.name)
		c.requireNoLeader(damaged, lagging)

		// TimeoutNow would start an election without a pre-vote.
		request := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}}
		require.ErrorContains(t, c.sendRPC(lagging, func(sender *raft.NetworkTransport) error {
			return sender.TimeoutNow(raft.ServerID(damaged), raft.ServerAddress(damaged), request, new(raft.TimeoutNowResponse))
		}), errLogTooShort.Error())
		require.False(t, c.requestVote(lagging, damaged, 100, c.processes[lagging].store.getLastPosition()))
		c.network.healAll()
		c.requireCommands("first", "second")
	})
}

// sendRPC bypasses the sender's own gate.
func (c *testCluster) sendRPC(from string, send func(*raft.NetworkTransport) error) error {
	return retryPastPool(func() error { return send(c.processes[from].transport.NetworkTransport) })
}

func (c *testCluster) requestVote(from, to string, term uint64, last position) bool {
	request := &raft.RequestVoteRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(from), Addr: []byte(from)},
		Term:      term, LastLogTerm: last.Term, LastLogIndex: last.Index, LeadershipTransfer: true,
	}
	var response raft.RequestVoteResponse
	require.NoError(c.t, c.sendRPC(from, func(sender *raft.NetworkTransport) error {
		return sender.RequestVote(raft.ServerID(to), raft.ServerAddress(to), request, &response)
	}))
	return response.Granted
}

func TestWipedNodeDoesNotVoteAgainInTheHighestTerm(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, wiped, other := c.startAll()
		c.stop(wiped)
		c.wipeDisk(wiped)
		c.start(wiped)
		c.waitUntilReady(wiped)
		term, last := c.getLeadership(leader).Term, leader.store.getLastPosition()
		require.False(t, c.requestVote(other, wiped, term, last))
		require.True(t, c.requestVote(other, wiped, term+1, last))
	})
}

func TestWipedNodeDoesNotAcknowledgeADeposedLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		deposed, successor := c.startWithDeposedLeader()
		c.commit(successor, "successor")
		wiped := map[string]string{"b": "c", "c": "b"}[successor.name]
		c.stop(wiped)
		c.wipeDisk(wiped)
		c.network.cutLink(successor.name, wiped)
		c.network.healLink(wiped, deposed.name)
		c.network.healLink(deposed.name, wiped)
		c.start(wiped)

		require.True(t, c.getLeadership(deposed).IsLeader)
		_, err := deposed.Propose([]byte("deposed")).Wait(t.Context())
		require.ErrorIs(t, err, ErrLeadershipLost)
		c.network.healAll()
		c.requireCommands("before", "successor")
	})
}

func TestPositionOfAPeerThatLostItsDiskDoesNotDeadlock(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, first, second := c.startAll()
		c.commit(leader, "committed")
		c.requireCommands("committed")
		c.stop(first, second)
		_, err := leader.Propose([]byte("uncommitted")).Wait(t.Context())
		require.ErrorIs(t, err, ErrLeadershipLost)

		c.network.cutLink(leader.name, first)
		c.network.cutLink(leader.name, second)
		c.start(first, second)
		c.requireNoLeader(first, second)
		c.stop(leader.name)
		c.wipeDisk(leader.name)
		c.network.healAll()
		c.start(leader.name)
		c.requireCommands("committed")
	})
}

func TestRestartWithOneNodeDownPausesUntilAnEmptyOneReplacesIt(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, lost, restarted := c.startAll()
		c.stop(lost)
		c.commit(leader, "first")
		require.Equal(t, map[string]bool{lost: true, leader.name: false, restarted: false}, listSafeToRestart(t, leader))

		c.stop(restarted)
		c.start(restarted)
		time.Sleep(leader.getTimeouts().lease + leader.getTimeouts().retry)
		c.requireNoLeader(testNames...)
		states := map[string]MemberState{}
		for _, member := range leader.ListMembers(t.Context()) {
			states[member.Name] = member.State
		}
		require.Equal(t, map[string]MemberState{lost: StateUnreachable, restarted: StateRecovering, leader.name: StateFollower}, states)

		c.wipeDisk(lost)
		c.start(lost)
		c.requireCommands("first")
		require.Equal(t, map[string]bool{"a": true, "b": true, "c": true}, listSafeToRestart(t, leader))
	})
}

func listSafeToRestart(t *testing.T, process *testProcess) map[string]bool {
	isSafe := map[string]bool{}
	for _, member := range process.ListMembers(t.Context()) {
		isSafe[member.Name] = member.SafeToRestart
	}
	return isSafe
}

func TestDiskOfAnEarlierBootstrapIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.history = nil
		leader, first, _ := c.startAll()
		c.commit(leader, "old 1", "old 2")
		// A higher term would let this disk replace the new cluster's log.
		require.NoError(t, leader.TransferLeadership(t.Context(), first))
		c.waitForLeader(first)
		c.stop(testNames...)
		oldDisk := c.copyDisk(first)
		for _, name := range testNames {
			c.wipeDisk(name)
		}
		leader, _, _ = c.startAll()
		c.commit(leader, "new")

		c.stop(first)
		c.directories[first] = oldDisk
		c.start(first)
		time.Sleep(settleTime)
		outdated := c.processes[first]
		require.False(t, outdated.IsReady())
		peer := outdated.peers[listOthers(first)[0]]
		_, err := outdated.queryPeer(t.Context(), peer, peer.addresses.getActive())
		require.ErrorContains(t, err, "belong to different clusters")
		c.stop(first)
		c.requireCommands("new")
	})
}

func TestEmptyDiskDoesNotChooseBetweenTwoClusters(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.startAll()
		c.stop(testNames...)
		clear(c.termLeaders)
		formerDisk := c.directories["a"]
		for _, name := range testNames {
			c.wipeDisk(name)
		}
		leader, _, _ := c.startAll()
		c.commit(leader, "first")
		c.requireCommands("first")
		c.stop("a", "c")
		time.Sleep(settleTime)
		c.directories["a"] = formerDisk
		c.wipeDisk("c")
		c.start("a", "c")
		c.requireNoLeader(testNames...)
		require.Contains(t, c.processes["c"].DescribeProblem(), "different clusters")
		c.stop("a")
		c.wipeDisk("a")
		c.start("a")
		c.requireCommands("first")
	})
}
