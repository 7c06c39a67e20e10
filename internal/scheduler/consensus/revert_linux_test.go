package consensus

import (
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

func TestClockStepExcludesANodeFromElectionsUntilBothPeersAnswer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		offsets := map[string]*atomic.Int64{"a": {}, "b": {}, "c": {}}
		c.configure = func(config *Config) {
			config.measureClockOffset = func() time.Duration { return time.Duration(offsets[config.Name].Load()) }
		}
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
