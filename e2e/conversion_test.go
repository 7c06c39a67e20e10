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

// upgradeNode kills the node if it still runs, and starts this tree's binary in its place.
func (w workspace) upgradeNode(target *node, arguments ...string) *process {
	_ = syscall.Kill(target.PID, syscall.SIGKILL)
	waitUntil(w.t, target.Name+" exits", func() bool { return syscall.Kill(target.PID, 0) != nil })
	target.Command = append([]string{binaryPath}, target.Command[1:]...)
	return w.startNode(target, arguments...)
}

// upgradeRoles upgrades the nodes of each role at once, in the order of roles. It waits only for a file origin.
func (w workspace) upgradeRoles(dev *devCluster, roles ...string) (processes []*process) {
	for _, role := range roles {
		for _, target := range dev.getNodes(role) {
			_ = syscall.Kill(target.PID, syscall.SIGKILL)
		}
		for _, target := range dev.getNodes(role) {
			if processes = append(processes, w.upgradeNode(target)); role == "origin" {
				waitUntilNodeIsReady(w.t, *target)
			}
		}
	}
	return processes
}

func (p *process) hasOutput(text string) bool {
	output, _ := os.ReadFile(p.outputPath)
	return strings.Contains(string(output), text)
}

func TestCrashDuringTheConversionLosesNothing(t *testing.T) {
	c := startReleasedCluster(t)
	c.upgradeRoles(c.dev, "origin", "worker")
	processes := c.upgradeRoles(c.dev, "scheduler")
	waitForAnyOutput(t, processes, "committing the conversion")
	require.NoError(t, errors.Join(processes[0].Process.Kill(), processes[1].Process.Kill(), processes[2].Process.Kill()))
	c.upgradeRoles(c.dev, "scheduler", "gateway")
	c.waitUntilGatewaysAreReady()
	c.publishCorrection(c.release)
	c.publishCorrection(c.workspace)
	c.requireChainIsPublishedAtomically()
}

func (c *releasedCluster) waitUntilGatewaysAreReady() {
	for _, gateway := range c.dev.listNodes("gateway") {
		waitUntilNodeIsReady(c.t, gateway)
	}
}

func TestUpgradeWithoutAnArchiveStoreIsRefusedAndCanBeRolledBack(t *testing.T) {
	c := startReleasedCluster(t)
	// The file origin is not upgraded.
	waitForAnyOutput(t, c.upgradeRoles(c.dev, "scheduler"), "upgrade it first")
	c.downgradeSchedulers()
	c.publishCorrection(c.release)
}

// downgradeSchedulers starts the release on the directories of all three.
func (c *releasedCluster) downgradeSchedulers() {
	for _, scheduler := range c.dev.getSchedulers() {
		_ = syscall.Kill(scheduler.PID, syscall.SIGKILL)
		waitUntil(c.t, scheduler.Name+" exits", func() bool { return syscall.Kill(scheduler.PID, 0) != nil })
	}
	for _, scheduler := range c.dev.getSchedulers() {
		scheduler.Command[0] = c.release.binary
		c.startNode(scheduler)
	}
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
	c.upgradeRoles(c.dev, "worker", "gateway")
	c.waitUntilGatewaysAreReady()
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
			started = append(started, c.upgradeNode(&schedulers[index], "--archive", "file://"+c.directory, "--force-upgrade"))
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

	// After a restart of the processes alone, the disks are proven, so a leader is elected.
	killSchedulers()
	for index := range schedulers {
		schedulers[index] = released[index]
		c.startNode(&schedulers[index])
	}
	for _, scheduler := range schedulers {
		waitUntilNodeIsReady(t, scheduler)
	}
	waitForRefusal(upgradeSchedulers(), "abandoned upgrade")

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
	for commit := range releaseBuilders {
		t.Run(commit, func(t *testing.T) {
			w := newWorkspace(t)
			release := w.withRelease(commit)
			dev := release.startWithRows(3, 3, "heartbeat_interval=1s")
			origin, schedulers := dev.listNodes("origin")[0], dev.listNodes("scheduler")
			w.upgradeNode(&origin)
			first := w.upgradeNode(&schedulers[0], "--force-upgrade")
			waitUntil(t, "the scheduler refuses its peers", func() bool { return first.hasOutput("upgrade all three schedulers together") })
			w.upgradeNode(&schedulers[1], "--force-upgrade")
			w.upgradeNode(&schedulers[2], "--force-upgrade")
			for _, target := range append(dev.listNodes("worker"), dev.listNodes("gateway")...) {
				w.waitForNodeLog(target.Name, "runs an earlier release than the schedulers: upgrade it")
				w.upgradeNode(&target)
				waitUntilNodeIsReady(t, target)
			}
			waitUntil(t, "every read is proven", w.areAllReadsProven)
			assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events"))
		})
	}
}

// waitForNodeLog takes a node that dev has started.
func (w workspace) waitForNodeLog(name, text string) {
	waitUntil(w.t, name+" logs "+text, func() bool {
		output, _ := os.ReadFile(w.getPath("cluster", "logs", name+".log"))
		return strings.Contains(string(output), text)
	})
}
