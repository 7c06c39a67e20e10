package consensus

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// takeMachineCheckpoint returns a function that restores the mark together with the disk, and starts the node.
func (c *testCluster) takeMachineCheckpoint(name string) (rewindMachine func()) {
	markPath := c.processes[name].store.mark.path
	oldDisk, oldMark := c.copyDisk(name), readFiles(c.t, c.markDirectory)[markPath]
	return func() {
		c.restoreDisk(name, oldDisk)
		require.NoError(c.t, os.WriteFile(markPath, oldMark, 0o600))
		c.start(name)
	}
}

func TestRewindThatAPeerCanObserveLosesNoEntry(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, rewound, lagging := c.startAllWithMarks()
		rewindMachine := c.takeMachineCheckpoint(rewound)
		for range 2 {
			require.NoError(t, holder.Barrier(t.Context()))
			time.Sleep(defaultHeartbeatInterval)
		}
		c.commitWithout(holder, lagging)
		rewindMachine()
		c.requireNoLeader(rewound, lagging)
		require.ErrorIs(t, <-c.processes[rewound].Failed(), ErrRewound)

		c.stop(rewound)
		c.start(rewound)
		c.requireNoLeader(rewound, lagging)
		require.ErrorContains(t, VouchForDisk(t.Context(), c.directories[rewound]), "empty or old")
		c.start(holder.name)
		c.requireCommands("first", "second")
	})
}

func TestRewindToAnEndedIncarnationIsObserved(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, rebooted, _ := c.startAllWithMarks()
		time.Sleep(time.Second)
		former := c.processes[rebooted].buildStatus()
		c.reboot(rebooted)
		c.start(rebooted)
		time.Sleep(settleTime)
		require.ErrorIs(t, leader.checkRewinds(leader.recovery.getIncarnation(), leader.store.mark.getObservation(rebooted), former), ErrRewound)
	})
}

func TestMarkWithoutAnUpdateCountIsNoRewind(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, downgraded, absent := c.startAllWithMarks()
		c.stop(absent)
		for range 2 {
			time.Sleep(settleTime)
			markPath := c.processes[downgraded].store.mark.path
			c.stop(downgraded)
			// v0.2.0 rewrites the mark without the last two fields before it refuses the disk.
			content, _, isFound := bytes.Cut(readFiles(t, c.markDirectory)[markPath], []byte(`,"update_count"`))
			require.True(t, isFound)
			require.NoError(t, os.WriteFile(markPath, append(content, '}'), 0o600))
			c.start(downgraded)
			time.Sleep(settleTime)
			require.Empty(t, c.processes[downgraded].Failed())
			c.commit(c.waitForLeader(leader.name, downgraded), "second")
		}
	})
}
