package consensus

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

// After a lost response, the leader repeats entries that the follower may have compacted. A rejection
// would make it send its older checkpoint, which the follower does not install, and then the same entries.
func TestFollowerAcceptsARepetitionOfCompactedEntries(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, name, _ := c.startAll()
		c.commit(leader, "first", "second", "third")
		c.requireCommands("first", "second", "third")
		c.processes[name].DiscardAppliedEntries()
		time.Sleep(settleTime)
		checkpoint, _ := c.processes[name].store.getCheckpoint()
		c.commit(leader, "fourth")

		sendEntries := func(firstIndex, lastIndex, entryTerm uint64) bool {
			request := &raft.AppendEntriesRequest{RPCHeader: leader.buildRPCHeader(), Term: checkpoint.Term, PrevLogEntry: firstIndex - 1, PrevLogTerm: checkpoint.Term}
			for index := firstIndex; index <= lastIndex; index++ {
				entry := &raft.Log{}
				require.NoError(t, leader.store.GetLog(index, entry))
				entry.Term, entry.AppendedAt = entryTerm, time.Time{}
				request.Entries = append(request.Entries, entry)
			}
			var response raft.AppendEntriesResponse
			require.NoError(t, leader.transport.sendAppendRequest(raft.ServerID(name), request, &response))
			return response.Success
		}
		for lastIndex := checkpoint.Index - 1; lastIndex <= checkpoint.Index+1; lastIndex++ {
			require.True(t, sendEntries(checkpoint.Index-1, lastIndex, checkpoint.Term), "last index %d, checkpoint index %d", lastIndex, checkpoint.Index)
		}
		require.False(t, sendEntries(checkpoint.Index, checkpoint.Index, checkpoint.Term-1), "another entry at the checkpoint's index")
		require.False(t, sendEntries(checkpoint.Index-1, checkpoint.Index-1, checkpoint.Term+1), "an entry that is newer than the checkpoint")
		c.requireCommands("first", "second", "third", "fourth")
	})
}

func TestLaggingFollowerMakesOtherRestartsUnsafe(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, lagging, current := c.startAll()
		// Status queries have their own connections.
		leader.peers[lagging].connections.close()
		c.network.cutLink(lagging, current)
		c.commit(leader, "missed")
		require.Equal(t, map[string]bool{lagging: true, leader.name: false, current: false}, listSafeToRestart(t, leader))
	})
}
