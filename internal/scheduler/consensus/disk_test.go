package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayWrite adds a slow write to the monitor. The tests in e2e/ delay real system calls.
func (p *testProcess) delayWrite(duration time.Duration) {
	go p.store.disk.runWrite("a delayed write", func() error { time.Sleep(duration); return nil }) //nolint:errcheck,unparam // It cannot fail.
}

func TestLeaderWithAStalledWriteIsReplacedAndRejoins(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		stalled, first, second := c.startAll()
		stalled.delayWrite(2 * settleTime)
		time.Sleep(settleTime)
		require.False(t, stalled.IsReady())
		require.False(t, c.getLeadership(stalled).IsLeader)
		c.commit(c.findLeader(first, second), "first")
		c.requireCommands("first")
	})
}

func TestLeaderWithTheOnlySlowDiskTransfersLeadership(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		slow, first, second := c.startAll()
		latency := slow.getTimeouts().minDisk * 9 / 10
		for range 4 {
			slow.delayWrite(latency)
			time.Sleep(latency - time.Millisecond)
		}
		require.Equal(t, StateFollower, slow.getState())
		c.commit(c.findLeader(first, second), "first")
		c.requireCommands("first")
	})
}

func TestEquallySlowDisksKeepTheirLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		leadership := c.getLeadership(leader)
		for _, process := range c.processes {
			process.delayWrite(4 * settleTime)
		}
		time.Sleep(3 * settleTime)
		require.Equal(t, leadership, c.getLeadership(leader))
		for _, member := range leader.ListMembers(t.Context()) {
			require.True(t, member.State.isServing())
			require.Contains(t, member.Problem, "slow")
		}
		time.Sleep(2 * settleTime)
	})
}

func TestVanishedFilesFailTheDiskUntilTheyReturn(t *testing.T) {
	for _, name := range []string{logFileName, "snapshots"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.configure = func(config *Config) { config.CheckpointEntryCount = 10 }
				leader, first, second := c.startAll()
				path := filepath.Join(c.directories[leader.name], name)
				require.NoError(t, os.Rename(path, path+".moved"))
				require.NoError(t, os.Symlink("missing", path))
				commands := buildCommands("command", 20)
				c.commit(leader, commands...)
				c.commit(c.waitForLeader(first, second), "after")
				require.Equal(t, StateDiskFailed, leader.getState())
				require.Contains(t, leader.DescribeProblem(), path)

				require.NoError(t, os.Remove(path))
				require.NoError(t, os.Rename(path+".moved", path))
				c.requireCommands(append(commands, "after")...)
			})
		})
	}
}

func TestDamagedCheckpointNamesTheRecoveryStep(t *testing.T) {
	for _, fileName := range []string{"meta.json", "state.bin"} {
		for _, content := range []string{"", "garbage", "{}"} {
			t.Run(fileName+"="+content, func(t *testing.T) {
				runCluster(t, func(t *testing.T, c *testCluster) {
					c.configure = func(config *Config) { config.CheckpointEntryCount = 8 }
					leader, _, _ := c.startAll()
					c.commit(leader, buildCommands("command", 20)...)
					synctest.Wait() // The compaction has ended.
					c.stop(leader.name)
					paths, err := filepath.Glob(filepath.Join(c.directories[leader.name], "snapshots", "*", fileName))
					require.NoError(t, err)
					require.NoError(t, os.WriteFile(paths[0], []byte(content), 0o600))
					node, err := Open(c.buildConfig(leader.name))
					if err == nil {
						err = errors.Join(<-node.Failed(), node.Close())
					}
					require.ErrorContains(t, err, "empty the data directory")
				})
			})
		}
	}
}

func TestWriteAfterCloseIsNotRepeated(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		c.stop(leader.name)
		result := make(chan error, 1)
		go func() { result <- leader.store.saveJSON(keyHistoryID, "other") }()
		time.Sleep(settleTime)
		require.Len(t, result, 1)
		require.Error(t, <-result)
	})
}
