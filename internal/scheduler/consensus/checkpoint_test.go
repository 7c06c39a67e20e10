package consensus

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

func countLogEntries(t *testing.T, process *testProcess) int {
	first, err := process.store.FirstIndex()
	require.NoError(t, err)
	last, err := process.store.LastIndex()
	require.NoError(t, err)
	return int(last-first) + 1
}

func TestCompactionBoundsTheEntryCountAndAWipedNodeGetsACheckpoint(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) { config.CheckpointEntryCount = 20 }
		leader, follower, _ := c.startAll()
		commands := buildCommands("command", 100)
		for _, command := range commands {
			c.commit(leader, command)
			synctest.Wait()
			for _, process := range c.processes {
				require.LessOrEqual(t, countLogEntries(t, process), 25)
			}
		}
		c.stop(follower)
		c.wipeDisk(follower)
		c.start(follower)
		c.requireCommands(commands...)
		require.Equal(t, 1, c.processes[follower].machine.getRestoreCount())

		c.stop(testNames...)
		c.startAll()
		c.requireCommands(commands...)
	})
}

func TestStorageUsageMatchesTheStoreAfterCompactionsAndRestarts(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.configure = func(config *Config) { config.CheckpointEntryCount = 20 }
		leader, wiped, restarted := c.startAll()
		commands := buildCommands("command", 50)
		c.commit(leader, commands...)
		c.stop(wiped)
		c.wipeDisk(wiped)
		c.start(wiped)
		c.requireCommands(commands...)
		c.stop(restarted)
		c.start(restarted)
		c.requireCommands(commands...)
		synctest.Wait()

		for name, process := range c.processes {
			checkpoints, err := process.store.List()
			require.NoError(t, err)
			expected := StorageUsage{CheckpointBytes: checkpoints[0].Size}
			for index := range process.store.getLastPosition().Index + 1 {
				if entry := new(raft.Log); process.store.GetLog(index, entry) == nil {
					expected.LogEntryCount++
					expected.LogBytes += int64(len(entry.Data))
				}
			}
			require.Equal(t, expected, process.GetStorageUsage(), name)
		}
	})
}

func TestCompactionBoundsTheFileSize(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const threshold = 512 << 10
		c.configure = func(config *Config) { config.CheckpointByteCount = threshold }
		leader, follower, _ := c.startAll()
		c.stop(follower)
		command := strings.Repeat("x", threshold/16)
		for range 10 * threshold / len(command) {
			c.commit(leader, command)
			synctest.Wait()
		}
		file, err := os.Stat(filepath.Join(c.directories[leader.name], logFileName))
		require.NoError(t, err)
		require.LessOrEqual(t, file.Size(), int64(4*threshold))
	})
}

// The leader has a checkpoint and no older entry. The follower, a deposed leader,
// has uncommitted entries that end before, at or after that checkpoint's index.
func TestDivergentFollowerCatchesUpFromACheckpoint(t *testing.T) {
	const committedCount = 5
	for name, excessCount := range map[string]int{"shorter": -2, "equal": 0, "longer": 30} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				deposed, successor := c.startWithDeposedLeader()
				commands := buildCommands("committed", committedCount)
				c.commit(successor, commands...)
				// New terms have not reached the deposed leader, nor may its entries reach the others.
				divergentCount := int(successor.store.getLastPosition().Index-deposed.store.getLastPosition().Index) + excessCount
				proposeAll(deposed, buildCommands("divergent", divergentCount))
				synctest.Wait()
				instance := successor.raft.Load()
				config := instance.ReloadableConfig()
				config.TrailingLogs = 0
				require.NoError(t, instance.ReloadConfig(config))
				require.NoError(t, instance.Snapshot().Error())
				// Closing the blocked connections discards the entries that wait in them.
				time.Sleep(settleTime / 2)

				c.network.healAll()
				c.waitUntil("the checkpoint is installed", func() bool { return deposed.machine.getRestoreCount() > 0 })
				c.commit(successor, "after")
				c.requireCommands(slices.Concat([]string{"before"}, commands, []string{"after"})...)
				require.Equal(t, 1, countLogEntries(t, deposed), "no divergent entry may remain to be replicated")
			})
		})
	}
}

func TestDelayedCheckpointDoesNotRewindTheState(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower, _ := c.startAll()
		c.commit(leader, "first")
		future := leader.raft.Load().Snapshot()
		require.NoError(t, future.Error())
		meta, content, err := future.Open()
		require.NoError(t, err)
		defer content.Close()
		c.commit(leader, "second")
		synctest.Wait()

		request := &raft.InstallSnapshotRequest{
			RPCHeader:       raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(leader.name), Addr: []byte(leader.name)},
			SnapshotVersion: meta.Version, Term: meta.Term, LastLogIndex: meta.Index, LastLogTerm: meta.Term, Size: meta.Size,
			Configuration: raft.EncodeConfiguration(meta.Configuration), ConfigurationIndex: meta.ConfigurationIndex,
		}
		var response raft.InstallSnapshotResponse
		require.NoError(t, leader.transport.InstallSnapshot(raft.ServerID(follower), raft.ServerAddress(follower), request, &response, content))
		require.True(t, response.Success)
		require.Equal(t, []string{"first", "second"}, c.processes[follower].machine.getCommands())
	})
}

func TestAppendRequestCommitsOnlyWhatItMatched(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		deposed, successor := c.startWithDeposedLeader()
		common := deposed.store.getLastPosition()
		c.commit(successor, "committed")
		proposeAll(deposed, buildCommands("divergent", 5))
		synctest.Wait()

		responses := make(chan raft.RPCResponse, 1)
		rpc := raft.RPC{RespChan: responses, Command: &raft.AppendEntriesRequest{
			RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(successor.name), Addr: []byte(successor.name)},
			Term:      c.getLeadership(successor).Term, PrevLogEntry: common.Index, PrevLogTerm: common.Term,
			LeaderCommitIndex: successor.store.getLastPosition().Index,
		}}
		require.True(t, deposed.transport.filterRequest(rpc))
		deposed.transport.deliver(rpc)
		require.True(t, (<-responses).Response.(*raft.AppendEntriesResponse).Success)
		synctest.Wait()
		require.Equal(t, []string{"before"}, deposed.machine.getCommands())
	})
}

// buildBackup returns a state that needs several log entries.
func buildBackup(t *testing.T) (commands []string, encoded string) {
	commands = buildCommands(strings.Repeat("r", 1000), 3*restorePartSize/1000)
	content, err := json.Marshal(commands)
	require.NoError(t, err)
	return commands, string(content)
}

func TestRestoreReplacesTheStateOfEveryNode(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.history = nil
		c.configure = func(config *Config) { config.CheckpointEntryCount = 2 } // Compaction is due during the restore.
		leader, absent, follower := c.startAll()
		c.commit(leader, "replaced")
		c.stop(absent)
		restored, backup := buildBackup(t)
		require.ErrorIs(t, c.processes[follower].Restore(t.Context(), strings.NewReader(backup)), ErrNotLeader)
		require.NoError(t, leader.Restore(t.Context(), strings.NewReader(backup)))
		require.Equal(t, restored, leader.machine.getCommands())
		c.commit(leader, "after")
		c.start(absent)
		c.requireCommands(append(restored, "after")...)

		c.stop(testNames...)
		c.startAll()
		c.requireCommands(append(restored, "after")...)
	})
}

func TestFailedRestoreChangesNothing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAll()
		c.commit(leader, "first")
		_, backup := buildBackup(t)
		require.ErrorIs(t, leader.Restore(t.Context(), strings.NewReader(backup[:len(backup)-1])), io.ErrUnexpectedEOF)
		errRead := errors.New("upload failed")
		require.ErrorIs(t, leader.Restore(t.Context(), io.MultiReader(strings.NewReader(backup), iotest.ErrReader(errRead))), errRead)
		c.commit(leader, "second")
		c.requireCommands("first", "second")
		require.NoError(t, leader.raft.Load().Snapshot().Error(), "an aborted restore must not block compaction")
	})
}

// With raft.Restore the deposed leader would keep the restored state.
func TestRestoreOnADeposedLeaderDoesNotDiverge(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		deposed, successor := c.startWithDeposedLeader()
		c.commit(successor, "successor")
		require.ErrorIs(t, deposed.Restore(t.Context(), strings.NewReader(`["restored"]`)), ErrLeadershipLost)
		c.network.healAll()
		c.requireCommands("before", "successor")
	})
}

func TestRestoreInterruptedByAFailoverIsAbandoned(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, successor, _ := c.startAll()
		_, backup := buildBackup(t)
		reader, writer := io.Pipe()
		result := make(chan error)
		go func() { result <- leader.Restore(t.Context(), reader) }()
		_, err := io.WriteString(writer, backup[:restorePartSize])
		require.NoError(t, err)
		synctest.Wait()
		require.NoError(t, leader.TransferLeadership(t.Context(), successor))
		require.NoError(t, writer.Close())
		require.ErrorIs(t, <-result, ErrNotLeader)

		require.NoError(t, c.waitForLeader(successor).Restore(t.Context(), strings.NewReader(`["restored"]`)))
		c.requireCommands("restored")
	})
}

// This is the reason why Node.Restore does not use raft.Restore.
func TestLibraryRestoreDivergesOnADeposedLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.history = nil
		deposed, successor := c.startWithDeposedLeader()
		content := checkpointHeaderPrefix + "\n" + `["restored"]`
		meta := &raft.SnapshotMeta{Version: raft.SnapshotVersionMax, Size: int64(len(content))}
		require.Error(t, deposed.raft.Load().Restore(meta, strings.NewReader(content), 0))
		c.network.healAll()
		c.commit(successor, "after")
		time.Sleep(settleTime)
		require.Equal(t, []string{"before", "after"}, successor.machine.getCommands())
		require.Contains(t, deposed.machine.getCommands(), "restored")
	})
}
