package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// releasedCluster is a running cluster of v0.3.0, with rows in "events" and a chain of changes in "pending".
type releasedCluster struct {
	workspace
	release  workspace
	dev      *devCluster
	revision int
	chainIDs []uint64
}

func startReleasedCluster(t *testing.T) *releasedCluster {
	c := &releasedCluster{workspace: newWorkspace(t)}
	c.release = c.withRelease("43b8777")
	c.dev = c.release.startDev("--workers", "4", "--gateways", "2")
	c.release.runCommand("dataset create events")
	c.release.runCommand("dataset create corrected")
	c.release.putRows(1000, 0)
	// Its floor is above the number of workers, so its changes stay pending.
	c.release.runCommand("dataset create pending --replicas 5")
	for revision := range 3 {
		c.writeFile("pending.jsonl", buildRows(0, 10, revision))
		c.chainIDs = append(c.chainIDs, runJSONCommand[changeStatus](c.release, "chunk put pending pending.jsonl --range 0:10").ID)
	}
	c.publishCorrection(c.release)
	return c
}

// publishCorrection edits one row, and requires it from every gateway.
func (c *releasedCluster) publishCorrection(publisher workspace) {
	c.revision++
	rows := buildRows(0, 1, c.revision) + buildRows(1, 60_000, 0)
	c.writeFile("corrected.jsonl", rows)
	expectedVersion := 0
	for _, current := range runJSONCommand[struct{ Chunks []chunk }](publisher, "chunk list corrected").Chunks {
		expectedVersion = current.Version
	}
	snapshot := runJSONCommand[struct{ Snapshot uint64 }](publisher, "chunk put corrected corrected.jsonl --range 0:60000 --expect %d --force --wait", expectedVersion).Snapshot
	for _, gateway := range c.dev.listNodes("gateway") {
		url := fmt.Sprintf("%s/v1/datasets/corrected/rows?from=0&to=60000&min_snapshot=%d", gateway.URL, snapshot)
		require.True(c.t, rows == requireResponse(c.t, "GET", url, "", 200), "revision %d at %s", c.revision, gateway.Name)
	}
}

func (c *releasedCluster) requireChainIsPublishedAtomically() {
	assert.Contains(c.t, c.runFailingCommand("change cancel %d", c.chainIDs[2]), "cannot end alone")
	c.runCommand("dataset set pending --replicas 3")
	c.runCommand("change status %d --wait", c.chainIDs[2])
	for _, id := range c.chainIDs[:2] {
		assert.Contains(c.t, c.runFailingCommand("change status %d --wait", id), "never became visible")
	}
	assert.Equal(c.t, buildRows(0, 10, 2), c.runCommand("query pending"))
	assert.NotContains(c.t, c.runCommand("status"), "faulty")
	c.waitUntilSchedulersAreRestartable()
}

func (w workspace) isConverted() bool {
	return w.getCommandVersion() >= 4
}

// upgradeNode kills the node if it still runs, and starts this tree's binary in its place.
func (w workspace) upgradeNode(target *node, arguments ...string) *process {
	_ = syscall.Kill(target.PID, syscall.SIGKILL)
	waitUntil(w.t, target.Name+" exits", func() bool { return syscall.Kill(target.PID, 0) != nil })
	target.Command = append([]string{binaryPath}, target.Command[1:]...)
	return w.startNode(target, arguments...)
}

func (p *process) hasOutput(text string) bool {
	output, _ := os.ReadFile(p.outputPath)
	return strings.Contains(string(output), text)
}

func TestRollingUpgradeFromTheLastRelease(t *testing.T) {
	for first := range 3 {
		t.Run(fmt.Sprintf("scheduler %d first", first+1), func(t *testing.T) {
			c := startReleasedCluster(t)
			// The leader is thus upgraded first, last or second.
			schedulers := c.dev.listNodes("scheduler")
			c.release.runCommand("leader transfer %s", schedulers[0].Name)
			c.dev.Nodes = slices.Concat(schedulers[first:], schedulers[:first], slices.DeleteFunc(c.dev.Nodes, func(other node) bool { return other.Role == "scheduler" }))
			roles := documentedUpgradeOrder
			switch first {
			case 1:
				roles = []string{"origin", "worker", "scheduler", "gateway"}
			case 2:
				// The order of v0.4.0's manual.
				roles = []string{"origin", "scheduler", "gateway", "worker"}
			}
			c.replaceNodesUnderQueries(c.dev, roles, func(node) {
				c.publishCorrection(c.release)
				if c.isConverted() {
					c.publishCorrection(c.workspace)
				} else {
					// That leader cannot check a base.
					require.Contains(t, c.runFailingCommand("chunk put corrected corrected.jsonl --range 0:60000"), "upgrade the schedulers first")
				}
			})
			require.True(t, c.isConverted())
			c.requireChainIsPublishedAtomically()
		})
	}
}

func TestCrashDuringTheConversionLosesNothing(t *testing.T) {
	c := startReleasedCluster(t)
	stopReaders := startReaders(t, c.dev)
	origin, schedulers := c.dev.listNodes("origin")[0], c.dev.listNodes("scheduler")
	c.upgradeNode(&origin)
	c.release.runCommand("leader transfer %s", schedulers[2].Name)
	leader := c.upgradeNode(&schedulers[0])
	waitUntilNodeIsReady(t, schedulers[0])
	c.waitUntilSchedulersAreRestartable()

	// The command's own outcome depends on whether it sees the hand-over.
	transferLeadership := func() *process {
		return c.startProcess(c.release.binary, "leader", "transfer", schedulers[0].Name)
	}
	transfer := transferLeadership()
	waitUntil(t, "a single upgraded scheduler hands over", func() bool { return leader.hasOutput("handing over") })
	transfer.stop(t, syscall.SIGKILL)
	c.publishCorrection(c.release)
	require.False(t, c.isConverted())

	c.release.runCommand("leader transfer %s", schedulers[2].Name)
	follower := c.upgradeNode(&schedulers[1])
	waitUntilNodeIsReady(t, schedulers[1])
	transfer = transferLeadership()
	for deadline := time.Now().Add(testTimeout); !leader.hasOutput("committing the conversion") && !follower.hasOutput("committing the conversion"); {
		require.True(t, time.Now().Before(deadline), "no conversion began")
		time.Sleep(time.Millisecond / 4)
	}
	require.NoError(t, errors.Join(leader.Process.Kill(), follower.Process.Kill()))
	transfer.stop(t, syscall.SIGKILL)
	c.upgradeNode(&schedulers[0])
	c.upgradeNode(&schedulers[1])
	// If the entry was lost, the remaining scheduler may lead again.
	waitUntil(t, "the remaining scheduler stops", func() bool {
		_, _, _ = c.tryCommand("leader transfer %s", schedulers[0].Name)
		return syscall.Kill(schedulers[2].PID, 0) != nil
	})
	c.publishCorrection(c.workspace)

	c.upgradeNode(&schedulers[2])
	waitUntilNodeIsReady(t, schedulers[2])
	c.runCommand("leader transfer %s", schedulers[2].Name)
	c.requireChainIsPublishedAtomically()
	stopReaders()
}

func TestUpgradeWithoutAnArchiveStoreIsRefusedAndCanBeRolledBack(t *testing.T) {
	c := startReleasedCluster(t)
	released := c.dev.listNodes("scheduler")[0]
	upgraded := released
	// The file origin is not upgraded.
	started := c.upgradeNode(&upgraded)
	waitUntil(t, "the scheduler exits", func() bool { return syscall.Kill(upgraded.PID, 0) != nil })
	assert.True(t, started.hasOutput("--archive") && started.hasOutput("upgrade it first"))

	c.startNode(&released)
	waitUntilNodeIsReady(t, released)
	c.release.runCommand("leader transfer %s", released.Name)
	c.publishCorrection(c.release)
}

func TestStoppedClusterWithoutAnArchiveStoreNeedsTheArchiveFlag(t *testing.T) {
	c := startReleasedCluster(t)
	schedulers := c.dev.listNodes("scheduler")
	// As after a reboot, no scheduler has its mark, and one has lost its disk.
	c.environment = append(c.environment, "RUNTIME_DIRECTORY="+t.TempDir())
	for _, scheduler := range schedulers {
		killNode(t, scheduler)
	}
	require.NoError(t, os.RemoveAll(schedulers[2].DataDirectory))
	var started []*process
	for index := range schedulers {
		started = append(started, c.upgradeNode(&schedulers[index]))
	}
	waitUntil(t, "a scheduler names the flag", func() bool {
		return slices.ContainsFunc(started, func(scheduler *process) bool { return scheduler.hasOutput("--archive") })
	})
	for index := range schedulers {
		c.upgradeNode(&schedulers[index], "--archive", "file://"+c.directory)
	}
	c.publishCorrection(c.workspace)
	c.requireChainIsPublishedAtomically()
}

func TestSecondUpgradeRefusesTheArchiveOfAnAbandonedOne(t *testing.T) {
	c := startReleasedCluster(t)
	schedulers := c.dev.listNodes("scheduler")
	released := slices.Clone(schedulers)
	waitForRefusal := func(started []*process, text string) {
		waitUntil(t, "a scheduler logs "+text, func() bool {
			return slices.ContainsFunc(started, func(scheduler *process) bool { return scheduler.hasOutput(text) })
		})
	}
	killSchedulers := func() {
		for _, scheduler := range schedulers {
			killNode(t, scheduler)
		}
	}
	upgradeSchedulers := func() (started []*process) {
		for index := range schedulers {
			started = append(started, c.upgradeNode(&schedulers[index], "--archive", "file://"+c.directory))
		}
		return started
	}
	killSchedulers()
	for _, scheduler := range schedulers {
		require.NoError(t, exec.Command("cp", "-a", scheduler.DataDirectory, scheduler.DataDirectory+".copy").Run())
	}
	// A node that had seen the abandoned commits would stop the publication after the rollback.
	for _, other := range append(c.dev.listNodes("worker"), c.dev.listNodes("gateway")...) {
		killNode(t, other)
	}
	upgradeSchedulers()
	c.runCommand("dataset create archived")
	killSchedulers()

	// As after a reboot, no scheduler has its mark.
	c.environment = append(c.environment, "RUNTIME_DIRECTORY="+t.TempDir())
	for _, scheduler := range schedulers {
		require.NoError(t, os.RemoveAll(scheduler.DataDirectory))
		require.NoError(t, os.Rename(scheduler.DataDirectory+".copy", scheduler.DataDirectory))
	}
	waitForRefusal(upgradeSchedulers(), "may be newer than the archive")

	// In a rolling upgrade, the disks are proven, so a leader is elected.
	killSchedulers()
	for index := range schedulers {
		schedulers[index] = released[index]
		c.startNode(&schedulers[index])
	}
	var started []*process
	for index := range schedulers {
		for _, scheduler := range schedulers {
			waitUntilNodeIsReady(t, scheduler)
		}
		started = append(started, c.upgradeNode(&schedulers[index], "--archive", "file://"+c.directory))
	}
	waitForRefusal(started, "abandoned upgrade")

	killSchedulers()
	for _, scheduler := range schedulers {
		require.NoError(t, os.RemoveAll(scheduler.DataDirectory))
	}
	upgradeSchedulers()
	waitUntil(t, "empty disks recover from the archive", func() bool {
		output, _, _ := c.tryCommand("status")
		return strings.Contains(output, "majority of the workers")
	})
	// Listings wait for the workers, which are down.
	c.runCommand("recover")
	assert.Contains(t, c.runCommand("dataset list"), "archived")
}

func TestNodesOfEarlierReleasesAreRefusedWithTheUpgradeStep(t *testing.T) {
	for _, commit := range []string{"b376605", "673dc45"} {
		t.Run(commit, func(t *testing.T) {
			w := newWorkspace(t)
			release := w.withRelease(commit)
			dev := release.startWithRows(3, 3, "heartbeat_interval=1s")
			origin, schedulers := dev.listNodes("origin")[0], dev.listNodes("scheduler")
			w.upgradeNode(&origin)
			first := w.upgradeNode(&schedulers[0])
			waitUntil(t, "the scheduler refuses its peers", func() bool { return first.hasOutput("upgrade the cluster to v0.3.0 first") })
			w.upgradeNode(&schedulers[1])
			w.upgradeNode(&schedulers[2])
			for _, target := range append(dev.listNodes("worker"), dev.listNodes("gateway")...) {
				waitUntil(t, target.Name+" is refused", func() bool {
					output, _ := os.ReadFile(w.getPath("cluster", "logs", target.Name+".log"))
					return strings.Contains(string(output), "older than v0.3.0: upgrade it")
				})
				w.upgradeNode(&target)
				waitUntilNodeIsReady(t, target)
			}
			waitUntil(t, "every read is proven", w.areAllReadsProven)
			assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events"))
		})
	}
}
