package e2e

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

func (w workspace) getCommandVersion() int {
	return runJSONCommand[struct {
		CommandVersion int `json:"command_version"`
	}](w, "status").CommandVersion
}

func (w workspace) waitForNewestCommandVersion() {
	waitUntil(w.t, "the command version is the newest", func() bool { return w.getCommandVersion() == catalog.MaxCommandVersion })
}

// waitForAnyOutput polls often enough for a crash to follow the output at once.
func waitForAnyOutput(t *testing.T, processes []*process, text string) {
	for deadline := time.Now().Add(testTimeout); !slices.ContainsFunc(processes, func(started *process) bool { return started.hasOutput(text) }); {
		require.True(t, time.Now().Before(deadline), "no process has logged %q", text)
		time.Sleep(time.Millisecond)
	}
}

func TestNewClusterHasNewestCommandVersion(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	assert.Equal(t, catalog.MaxCommandVersion, w.getCommandVersion())
}

func TestCrashAtTheRaiseLosesNothing(t *testing.T) {
	t.Parallel()
	for _, losesDisks := range []bool{false, true} {
		t.Run(fmt.Sprintf("loses disks: %t", losesDisks), func(t *testing.T) {
			c := startClusterOfLastRelease(t)
			c.release.runCommand("dataset create pending --replicas 5")
			c.writeFile("pending.jsonl", buildRows(0, 10, 0))
			pending := runJSONCommand[changeStatus](c.release, "chunk put pending pending.jsonl --range 0:10")
			stopReaders := startReaders(t, c.dev)
			schedulers := c.dev.getSchedulers()
			expectedRows := c.runCommand("query corrected")
			for _, target := range c.dev.getNodes("origin", "worker") {
				c.upgradeNode(target)
				waitUntilNodeIsReady(t, *target)
			}

			processes := c.upgradeRoles(c.dev, "scheduler")
			waitForAnyOutput(t, processes, "committing the conversion")
			if losesDisks {
				c.rebootSchedulers(schedulers, os.RemoveAll)
				c.waitForEpoch(1)
			} else {
				require.NoError(t, errors.Join(processes[0].Process.Kill(), processes[1].Process.Kill(), processes[2].Process.Kill()))
				for _, scheduler := range schedulers {
					c.upgradeNode(scheduler)
				}
			}
			c.waitForNewestCommandVersion()
			waitUntil(t, "no recovery runs", func() bool { return !c.getStatus().Restoring })
			stopReaders()
			c.upgradeRoles(c.dev, "gateway")
			c.waitUntilGatewaysAreReady()
			require.True(t, expectedRows == c.runCommand("query corrected"))
			c.runCommand("dataset set pending --replicas 3")
			c.runCommand("change status %d --wait", pending.ID)
			assert.Equal(t, buildRows(0, 10, 0), c.runCommand("query pending"))
			c.publishCorrection(c.release)
			c.waitUntilSchedulersAreRestartable()
		})
	}
}

func TestReleaseRefusesTheLogArchiveAndBackupAfterTheRaise(t *testing.T) {
	c := startClusterOfLastRelease(t)
	schedulers := c.dev.getSchedulers()
	c.release.runCommand("backup cluster.backup")
	c.upgradeRoles(c.dev, "origin", "worker", "scheduler", "gateway")
	c.waitUntilGatewaysAreReady()
	c.waitForNewestCommandVersion()
	c.publishCorrection(c.workspace)
	expectedRows := c.runCommand("query corrected")
	// The released command reads the headers of both files.
	c.release.runCommand("backup cluster.backup")
	c.waitUntilSchedulersAreRestartable()

	killNode(t, *schedulers[2])
	schedulers[2].Command[0] = c.release.binary
	follower := c.startNode(schedulers[2])
	waitUntil(t, "the released scheduler is refused", func() bool {
		return follower.hasOutput("upgrade all three schedulers together") || follower.hasOutput("has format version 6")
	})

	c.upgradeNode(schedulers[2])

	// The first archive has the raise as a record, and the second in the checkpoint of a seal.
	for index := range 2 {
		for _, scheduler := range schedulers {
			killNode(t, *scheduler)
			require.NoError(t, os.RemoveAll(scheduler.DataDirectory))
			scheduler.Command[0] = c.release.binary
		}
		processes := []*process{c.startNode(schedulers[0]), c.startNode(schedulers[1]), c.startNode(schedulers[2])}
		waitForAnyOutput(t, processes, "newer release")
		for _, scheduler := range schedulers {
			c.upgradeNode(scheduler)
		}
		c.waitForEpoch(uint64(index + 1))
		waitUntil(t, "the recovery has ended", func() bool { return !c.getStatus().Restoring })
		require.Equal(t, catalog.MaxCommandVersion, c.getCommandVersion())
		require.True(t, expectedRows == c.runCommand("query corrected"))
	}

	other := workspace{t: t, directory: t.TempDir()}.withRelease(lastRelease)
	other.startDev("--workers", "1", "--gateways", "1")
	assert.Contains(t, other.runFailingCommand("restore %s", c.getPath("cluster.backup")), "newer release")
}
