package consensus

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startAllWithMarks runs all three nodes on one machine.
func (c *testCluster) startAllWithMarks() (leader *testProcess, first, second string) {
	c.markDirectory = c.t.TempDir()
	leader, first, second = c.startAll()
	c.commit(leader, "first")
	c.requireCommands("first")
	synctest.Wait()
	return leader, first, second
}

// reboot stops a node, and gives its mark the ID of another boot.
func (c *testCluster) reboot(name string) {
	file := c.processes[name].store.mark
	c.stop(name)
	require.NoError(c.t, file.update(func(content *mark) { content.BootID = "earlier" }))
}

func TestTwoNodesContinueThroughRestarts(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		lost, first, second := c.startAllWithMarks()
		c.stop(lost.name)
		expected := []string{"first"}
		for _, restarted := range [][]string{{first}, {second}, {first, second}} {
			for _, member := range c.processes[first].ListMembers(t.Context()) {
				require.True(t, member.SafeToRestartProcess)
				require.Equal(t, member.Name == lost.name, member.SafeToRestart)
			}
			c.stop(restarted...)
			c.start(restarted...)
			c.waitUntilReady(first, second)
			expected = append(expected, strings.Join(restarted, ","))
			c.commit(c.waitForLeader(first, second), expected[len(expected)-1])
		}
		c.wipeDisk(lost.name)
		c.start(lost.name)
		c.requireCommands(expected...)
	})
}

// commitWithout commits "second" on two nodes, and stops both.
func (c *testCluster) commitWithout(holder *testProcess, lagging string) {
	c.network.isolate(lagging)
	c.commit(holder, "second")
	c.stop(testNames...)
	c.network.healAll()
	c.start(lagging)
}

func TestOldDiskIsBehindItsMark(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, damaged, lagging := c.startAllWithMarks()
		oldDisk := c.copyDisk(damaged)
		c.commitWithout(holder, lagging)
		c.restoreDisk(damaged, oldDisk)
		for range 2 {
			c.stop(damaged)
			c.start(damaged)
			c.requireNoLeader(damaged, lagging)
			require.ErrorContains(t, VouchForDisk(t.Context(), c.directories[damaged]), "empty or old")
		}
		cause, remedy := DiagnoseOutage(c.processes[lagging].ListMembers(t.Context()))
		require.Contains(t, cause, string(evidenceOld))
		require.Equal(t, "start or reconnect "+holder.name+", or replace it by one with an empty data directory", remedy)
		c.start(holder.name)
		c.requireCommands("first", "second")
	})
}

func TestMarkIsVoidAfterTheNameRanOnAnotherDisk(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		holder, moved, lagging := c.startAllWithMarks()
		formerDisk := c.directories[moved]
		c.stop(moved)
		c.wipeDisk(moved)
		c.start(moved)
		c.waitUntilReady(moved)
		c.commitWithout(holder, lagging)
		c.directories[moved] = formerDisk
		c.start(moved)
		c.requireNoLeader(moved, lagging)
		require.Equal(c.t, evidenceMark, c.processes[moved].recovery.getEvidence())
		c.start(holder.name)
		c.requireCommands("first", "second")
	})
}

func TestDelayedAnnouncementDoesNotRestoreAnIncarnation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.start("a")
		node := c.processes["a"]
		for _, id := range []string{"former", "current", "former"} {
			require.NoError(t, node.recordIncarnation(node.peers["b"], incarnation{ID: id}))
		}
		require.Equal(t, "current", node.buildStatus().PeerIncarnations["b"])
	})
}

func TestVouchAppliesToOneStart(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		lost, rebooted, survivor := c.startAllWithMarks()
		c.stop(lost.name)
		c.reboot(rebooted)
		c.start(rebooted)
		c.requireNoLeader(rebooted, survivor)
		require.NoError(t, VouchForDisk(t.Context(), c.directories[rebooted]))
		c.commit(c.waitForLeader(rebooted, survivor), "second")
		c.requireCommands("first", "second")

		grant := []byte(c.processes[rebooted].processID)
		c.reboot(rebooted)
		require.NoError(t, os.WriteFile(filepath.Join(c.directories[rebooted], vouchGrantFileName), grant, 0o600))
		c.start(rebooted)
		time.Sleep(settleTime)
		require.False(t, c.processes[rebooted].IsReady())
	})
}

func TestMarkDirectoryThatOthersCanWriteIsUnused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		_, restarted, _ := c.startAllWithMarks()
		c.stop(restarted)
		require.NoError(t, os.Chmod(c.markDirectory, 0o777))
		c.start(restarted)
		require.Equal(t, evidenceNoMark, c.processes[restarted].recovery.getEvidence())
		c.requireCommands("first")
	})
}

func TestDamagedLogIsWholeOrUnprovenOrNamesTheRecoveryStep(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, _, _ := c.startAllWithMarks()
		proposeAll(leader, buildCommands("command", 60))
		c.commit(leader, "last")
		c.stop(testNames...)
		last := leader.store.getLastPosition()
		path := filepath.Join(c.directories[leader.name], logFileName)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		requireOutcome := func(content []byte) {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			node, err := Open(c.buildConfig(leader.name))
			if err != nil {
				require.ErrorContains(t, err, "empty the data directory")
				return
			}
			require.NoError(t, node.Close())
			// A damaged meta page or element count leaves a valid prefix of the log: an old disk.
			if node.recovery.getEvidence() == evidenceMark {
				require.Equal(t, last, node.store.getLastPosition())
			}
		}
		random, pageSize := rand.NewChaCha8([32]byte{}), os.Getpagesize()
		for offset := 0; offset < len(original); offset += pageSize {
			requireOutcome(original[:offset+1])
			damaged := slices.Clone(original)
			_, _ = random.Read(damaged[offset : offset+pageSize])
			requireOutcome(damaged)
			const headerSize = 32 // The page's header and its first element.
			if !slices.ContainsFunc(original[offset:offset+headerSize], func(value byte) bool { return value != 0 }) {
				continue
			}
			for index := range headerSize {
				damaged = slices.Clone(original)
				damaged[offset+index] ^= 1 << (random.Uint64() % 8)
				requireOutcome(damaged)
			}
		}
	})
}

// The first start stops updating the mark, so the mark lacks every later promise and peer incarnation.
func TestAbandonedMarkIsNotInherited(t *testing.T) {
	for trigger, isDiskEmpty := range map[string]bool{"vouch": false, "empty disk": true} {
		t.Run(trigger, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				leader, name, other := c.startAllWithMarks()
				abandoned := c.processes[name].recovery.getIncarnation().ID
				c.stop(leader.name)
				c.stop(other)
				c.stop(name)
				disk := c.copyDisk(name)
				if isDiskEmpty {
					require.NoError(t, os.RemoveAll(c.directories[name]))
				}
				c.start(name)
				if !isDiskEmpty {
					c.processes[name].recovery.recordVouch()
				}
				time.Sleep(time.Second)
				c.stop(name)
				c.restoreDisk(name, disk)
				c.start(name)
				own, peers := c.processes[name].store.mark.getIncarnations()
				require.NotEqual(t, abandoned, own)
				require.Empty(t, peers)
				c.start(leader.name)
				c.start(other)
				c.requireCommands("first")
			})
		})
	}
}

func TestEmptyDiskInvalidatesAnUnreadableMark(t *testing.T) {
	file := &markFile{directory: t.TempDir(), content: mark{Directory: "/data"}}
	unreadablePath, foreignPath := file.getPath("history"), filepath.Join(file.directory, "foreign"+markExtension)
	// Permissions would not stop root.
	require.NoError(t, os.Symlink(unreadablePath, unreadablePath))
	require.NoError(t, file.writeMark(foreignPath, mark{Directory: "/other"}))
	file.deactivate(file.listPaths("")...)
	paths, err := filepath.Glob(filepath.Join(file.directory, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{foreignPath}, paths)
}
