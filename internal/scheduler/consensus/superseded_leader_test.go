package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Otherwise the follower forwards calls to the new epoch, and its own restart interrupts them.
func TestFollowerForgetsALeaderThatHasRestartedInALaterEpoch(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, name, _ := c.startAll()
		c.commit(leader, "first")
		follower := c.processes[name]
		c.stop(leader.name)
		known, _ := follower.GetLeader()
		require.Equal(t, leader.name, known, "the leader's lease has not ended")

		hello := &greeting{Members: follower.members, HistoryID: "epoch-1-later"}
		require.ErrorContains(t, follower.checkGreeting(follower.peers[leader.name], hello), "different epochs")
		known, _ = follower.GetLeader()
		require.Empty(t, known)
	})
}
