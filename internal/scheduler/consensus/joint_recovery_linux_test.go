package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyOverlappingRecoveriesOfBothPeersAreCounted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, observer, follower := c.startAllWithMarks()
		node := c.processes[observer]
		for _, name := range []string{leader.name, follower} {
			c.reboot(name)
			c.start(name)
			c.waitUntilReady(testNames...)
			time.Sleep(settleTime)
		}
		assert.Zero(t, node.CountJointRecoveries(), "after a rolling reboot")

		c.stop(leader.name, follower)
		c.start(leader.name, follower)
		c.waitUntilReady(testNames...)
		time.Sleep(settleTime)
		assert.Zero(t, node.CountJointRecoveries(), "after a restart with marks")

		// A leader would have every commit.
		require.NoError(t, c.waitForLeader(testNames...).TransferLeadership(t.Context(), leader.name))
		c.waitForLeader(leader.name)
		time.Sleep(settleTime)
		c.reboot(leader.name)
		c.reboot(follower)
		c.start(leader.name, follower)
		c.waitForLeader(testNames...)
		assert.EqualValues(t, 1, node.CountJointRecoveries())
	})
}
