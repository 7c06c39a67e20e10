package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerThatCannotLeadMakesOtherRestartsUnsafe(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, upgraded, other := c.startAll()
		c.configure = func(config *Config) { config.CheckCanLead = func() error { return errors.New("no store") } }
		c.stop(upgraded)
		c.start(upgraded)
		time.Sleep(settleTime)
		require.Equal(t, "no store", c.processes[upgraded].DescribeProblem())
		require.Equal(t, map[string]bool{upgraded: true, leader.name: false, other: false}, listSafeToRestart(t, leader))
		require.Equal(t, []Follower{{Name: other, Address: "proxy-" + other + ":1"}}, leader.ListFollowers(t.Context()))
	})
}
