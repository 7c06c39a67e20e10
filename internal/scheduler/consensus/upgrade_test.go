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

func TestSchedulersOfTwoCommandVersionsRefuseEachOther(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, first, second := c.startAll()
		c.commit(leader, "first")
		c.configure = func(config *Config) { config.CommandVersion = 1 }
		c.stop(first)
		c.start(first)
		time.Sleep(settleTime)
		require.False(t, c.processes[first].IsReady())
		cause, _ := DiagnoseOutage(c.processes[first].ListMembers(t.Context()))
		require.Contains(t, cause, "upgrade all three schedulers together")
		c.commit(leader, "second")

		for _, name := range []string{second, leader.name} {
			c.stop(name)
			c.start(name)
		}
		c.commit(c.waitForLeader(testNames...), "third")
		c.requireCommands("first", "second", "third")
	})
}
