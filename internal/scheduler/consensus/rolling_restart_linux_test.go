package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A reboot discards the mark, which b376605 never wrote.
func TestRollingRestartWithoutMarksLosesNoCommit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.startAllWithMarks()
		for _, name := range testNames {
			c.reboot(name)
			c.start(name)
			time.Sleep(settleTime)
		}
		assert.False(t, c.waitForLeader(testNames...).MayHaveLostCommits(), "the disks count as incomplete")
	})
}

func TestRollingRebootOfEachLeaderLosesNoCommit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.startAllWithMarks()
		for _, name := range testNames {
			require.NoError(t, c.waitForLeader(testNames...).TransferLeadership(t.Context(), name))
			c.waitForLeader(name)
			c.reboot(name)
			c.start(name)
			require.False(t, c.waitForLeader(testNames...).MayHaveLostCommits(), "after the reboot of %s", name)
			c.waitUntilReady(testNames...)
		}
	})
}

func TestPeerThatRecoveredAtTheSameTimeProvesNoCommit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, early, late := c.startAllWithMarks()
		c.reboot(early)
		c.reboot(late)
		// The first answer that late gets from early is from after the recovery of early.
		c.network.cutLink(late, early)
		c.start(early, late)
		c.waitUntilReady(early)
		c.network.healAll()
		c.waitUntilReady(late)
		time.Sleep(settleTime)
		assert.True(t, leader.MayHaveLostCommits())
	})
}

func TestServingPeersProveNoCommitThatTheLogLacks(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, rebooted, _ := c.startAllWithMarks()
		c.reboot(rebooted)
		c.start(rebooted)
		c.waitUntilReady(rebooted)
		require.NoError(t, leader.TransferLeadership(t.Context(), rebooted))
		node := c.waitForLeader(rebooted)
		require.True(t, node.hasLogOfServingPeers(node.store.getLastPosition()))

		// The former leader had reported a further entry of its term, which the next leader has replaced.
		answer := *leader.buildStatus()
		node.recovery.mutex.Lock()
		answer.Last.Term = node.recovery.firstAnswers[leader.name].Last.Term
		answer.Last.Index = node.store.getLastPosition().Index
		node.recovery.firstAnswers[leader.name] = &answer
		node.recovery.mutex.Unlock()
		assert.False(t, node.hasLogOfServingPeers(node.store.getLastPosition()))
	})
}
