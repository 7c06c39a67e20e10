package e2e

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startClusterOfCommandVersion4 runs v0.4.0, with rows in "events" and an empty dataset "corrected".
func startClusterOfCommandVersion4(t *testing.T) *releasedCluster {
	c := &releasedCluster{workspace: newWorkspace(t)}
	c.release = c.withRelease("14252be6")
	c.dev = c.release.startDev("--workers", "4", "--gateways", "2")
	c.release.runCommand("dataset create events")
	c.release.runCommand("dataset create corrected")
	c.release.putRows(1000, 0)
	c.publishCorrection(c.release)
	return c
}

func TestRollingUpgradeFromCommandVersion4(t *testing.T) {
	for first := range 3 {
		t.Run(fmt.Sprintf("scheduler %d first", first+1), func(t *testing.T) {
			c := startClusterOfCommandVersion4(t)
			// Its floor is above the number of workers, so its change stays pending.
			c.release.runCommand("dataset create pending --replicas 5")
			c.writeFile("pending.jsonl", buildRows(0, 10, 0))
			pending := runJSONCommand[changeStatus](c.release, "chunk put pending pending.jsonl --range 0:10")
			schedulers := c.dev.listNodes("scheduler")
			c.release.runCommand("leader transfer %s", schedulers[0].Name)
			c.dev.Nodes = slices.Concat(schedulers[first:], schedulers[:first], slices.DeleteFunc(c.dev.Nodes, func(other node) bool { return other.Role == "scheduler" }))
			roles := documentedUpgradeOrder
			if first == 1 {
				// Gateways of v0.4.0 also run under upgraded schedulers.
				roles = []string{"origin", "scheduler", "worker", "gateway"}
			}
			c.replaceNodesUnderQueries(c.dev, roles, func(node) {
				c.publishCorrection(c.release)
				c.publishCorrection(c.workspace)
			})
			c.waitForNewestCommandVersion()
			c.runCommand("dataset set pending --replicas 3")
			c.runCommand("change status %d --wait", pending.ID)
			assert.Equal(t, buildRows(0, 10, 0), c.runCommand("query pending"))
			c.waitUntilSchedulersAreRestartable()
		})
	}
}

func TestReleasedSchedulerFollowsLeadsAndRecoversFromANewArchive(t *testing.T) {
	c := startClusterOfCommandVersion4(t)
	schedulers := c.dev.getSchedulers()
	c.upgradeNode(schedulers[0])
	waitUntilNodeIsReady(t, *schedulers[0])
	for _, leader := range []*node{schedulers[0], schedulers[1], schedulers[0]} {
		c.waitUntilSchedulersAreRestartable()
		c.runCommand("leader transfer %s", leader.Name)
		c.publishCorrection(c.workspace)
		c.runCommand("dataset create dataset-%d", c.revision)
	}
	c.waitUntilSchedulersAreRestartable()
	require.NotContains(t, c.runCommand("status"), "diverged")
	expectedRows := c.runCommand("query corrected")

	for epoch, binary := range []string{c.release.binary, binaryPath, c.release.binary} {
		// The third scheduler keeps the command version at 4. Among empty disks, the first recovers.
		for _, scheduler := range schedulers[:2] {
			scheduler.Command[0] = binary
		}
		processes := c.rebootSchedulers(schedulers, os.RemoveAll)
		c.waitForEpoch(uint64(epoch + 1))
		require.True(t, processes[0].hasOutput("sealed the archive") || processes[1].hasOutput("sealed the archive"), "%s has not sealed epoch %d", binary, epoch+1)
		waitUntil(t, "the recovery has ended", func() bool { return !c.getStatus().Restoring })
		require.True(t, expectedRows == c.runCommand("query corrected"), "epoch %d", epoch+1)
		require.Contains(t, c.runCommand("dataset list"), "dataset-4")
		c.publishCorrection(c.workspace)
		expectedRows = c.runCommand("query corrected")
	}
}
