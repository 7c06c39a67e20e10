package consensus

import (
	"bytes"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// takeMachineSnapshot returns a function that restores the mark together with the disk, and starts the node.
func (c *testCluster) takeMachineSnapshot(name string) (revertMachine func()) {
	markPath := c.processes[name].store.mark.path
	oldDisk, oldMark := c.copyDisk(name), readFiles(c.t, c.markDirectory)[markPath]
	return func() {
		c.restoreDisk(name, oldDisk)
		require.NoError(c.t, os.WriteFile(markPath, oldMark, 0o600))
		c.start(name)
	}
}

func TestRevertedMachineLosesNoEntry(t *testing.T) {
	testenv.ExpectFailure(t, `one of \[. .\] was elected`)
	runCluster(t, func(_ *testing.T, c *testCluster) {
		holder, reverted, lagging := c.startAllWithMarks()
		revertMachine := c.takeMachineSnapshot(reverted)
		c.commitWithout(holder, lagging)
		revertMachine()
		c.requireNoLeader(reverted, lagging)
	})
}

// A leader that resumes from a snapshot of its memory has its term and log unchanged, and sees only a step
// of the wall clock. It may have committed entries with holder since, which its next entry would replace.
func TestRevertedLeaderLosesNoEntry(t *testing.T) {
	testenv.ExpectFailure(t, "the reverted leader commits without the holder")
	runCluster(t, func(t *testing.T, c *testCluster) {
		offsets := c.injectClockOffsets()
		reverted, holder, _ := c.startAllWithMarks()
		c.network.isolate(holder)
		offsets[reverted.name].Store(int64(time.Minute))
		time.Sleep(settleTime)
		require.True(t, reverted.mayBeReverted())
		require.Error(t, reverted.Barrier(t.Context()), "the reverted leader commits without the holder")
	})
}

func TestRevertThatAPeerCanObserveLosesNoEntry(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, reverted, lagging := c.startAllWithMarks()
		revertMachine := c.takeMachineSnapshot(reverted)
		for range 2 {
			require.NoError(t, holder.Barrier(t.Context()))
			time.Sleep(defaultHeartbeatInterval)
		}
		c.commitWithout(holder, lagging)
		revertMachine()
		c.requireNoLeader(reverted, lagging)
		require.ErrorIs(t, <-c.processes[reverted].Failed(), ErrReverted)

		c.stop(reverted)
		c.start(reverted)
		c.requireNoLeader(reverted, lagging)
		require.ErrorContains(t, VouchForDisk(t.Context(), c.directories[reverted]), "empty or old")
		c.start(holder.name)
		c.requireCommands("first", "second")
	})
}

func TestRevertToAnEndedIncarnationIsObserved(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, rebooted, _ := c.startAllWithMarks()
		time.Sleep(time.Second)
		former := c.processes[rebooted].buildStatus()
		c.reboot(rebooted)
		c.start(rebooted)
		time.Sleep(settleTime)
		require.ErrorIs(t, leader.checkReverts(leader.recovery.getIncarnation(), leader.store.mark.getObservation(rebooted), former), ErrReverted)
	})
}

// injectClockOffsets returns the offset of each node's wall clock.
func (c *testCluster) injectClockOffsets() map[string]*atomic.Int64 {
	offsets := map[string]*atomic.Int64{"a": {}, "b": {}, "c": {}}
	c.configure = func(config *Config) {
		config.measureClockOffset = func() time.Duration { return time.Duration(offsets[config.Name].Load()) }
	}
	return offsets
}

func TestClockStepExcludesANodeFromElectionsUntilBothPeersAnswer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		offsets := c.injectClockOffsets()
		holder, stepped, lagging := c.startAllWithMarks()
		c.network.isolate(holder.name)
		offsets[stepped].Store(int64(time.Minute))
		c.requireNoLeader(stepped, lagging)
		_, remedy := DiagnoseOutage(c.processes[lagging].ListMembers(t.Context()))
		require.Contains(t, remedy, "restart "+stepped+", unless")

		c.network.healAll()
		time.Sleep(settleTime)
		c.stop(holder.name)
		c.commit(c.waitForLeader(stepped, lagging), "second")
		require.Empty(t, c.processes[stepped].DescribeProblem())
	})
}

func TestMarkWithoutAnUpdateCountIsNoRevert(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, downgraded, absent := c.startAllWithMarks()
		c.stop(absent)
		for range 2 {
			time.Sleep(settleTime)
			markPath := c.processes[downgraded].store.mark.path
			c.stop(downgraded)
			// 673dc45 rewrites the mark without the last two fields before it refuses the disk.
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

func TestClockStepBeforeALaterCommitBlocksNoElection(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		offsets := c.injectClockOffsets()
		leader, follower, absent := c.startAllWithMarks()
		c.stop(absent)
		for _, offset := range offsets {
			offset.Store(int64(time.Minute))
		}
		time.Sleep(settleTime)
		require.True(t, leader.mayBeReverted() && c.processes[follower].mayBeReverted())
		c.commit(leader, "second")
		time.Sleep(settleTime)
		c.network.isolate(leader.name)
		time.Sleep(settleTime)
		c.network.healAll()
		c.commit(c.waitForLeader(leader.name, follower), "third")
	})
}

func TestClockStepDuringAFailoverBlocksNoElection(t *testing.T) {
	testenv.ExpectFailure(t, "the wall clock has stepped forward")
	runCluster(t, func(t *testing.T, c *testCluster) {
		offsets := c.injectClockOffsets()
		leader, stepped, other := c.startAllWithMarks()
		c.network.isolate(leader.name)
		offsets[stepped].Store(int64(time.Minute))
		time.Sleep(settleTime)
		require.Empty(t, c.processes[stepped].DescribeProblem())
		c.waitForLeader(stepped, other)
	})
}
