package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoweredIntervalKeepsTheLeaderAndOutlastsARestart(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) { config.HeartbeatInterval = 40 * time.Second }
		leader, follower, _ := c.startAll()
		for _, process := range c.processes {
			process.SetHeartbeatInterval(defaultHeartbeatInterval)
		}
		time.Sleep(time.Second)
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, c.processes[follower].election.getSilence(), minLeaseTimeout/2)
		}
		require.True(t, c.getLeadership(leader).IsLeader)
		c.stop(follower)
		c.start(follower)
		require.Equal(t, minLeaseTimeout, c.processes[follower].getRaftLease())
	})
}
