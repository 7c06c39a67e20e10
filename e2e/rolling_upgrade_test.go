package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startClusterOfLastRelease runs v0.5.0, with rows in "events" and in "corrected". The arguments are those of dev.
func startClusterOfLastRelease(t *testing.T, arguments ...string) *releasedCluster {
	c := &releasedCluster{workspace: newWorkspace(t)}
	c.release = c.withRelease(lastRelease)
	c.dev = c.release.startDev(append([]string{"--workers", "4", "--gateways", "2"}, arguments...)...)
	c.release.runCommand("dataset create events")
	c.release.runCommand("dataset create corrected")
	c.release.putRows(1000, 0)
	c.publishCorrection(c.release)
	return c
}

// appendChunks adds chunks to "events" that no query of a queryLoad reads.
func (c *releasedCluster) appendChunks(count int) {
	for start := 1000; start < 1000+10*count; start += 10 {
		c.writeFile("appended.jsonl", buildRows(start, start+10, 0))
		c.release.runCommand("chunk put events appended.jsonl --range %d:%d --wait", start, start+10)
	}
}

// listAllReplicas returns "VERSION WORKER STATE" for each replica of "events".
func (w workspace) listAllReplicas() (holders []string) {
	for _, current := range w.listChunks() {
		for _, replica := range current.Replicas {
			holders = append(holders, fmt.Sprint(current.Version, " ", replica.Worker, " ", replica.State))
		}
	}
	return holders
}

func TestRollingUpgradeFromTheLastReleaseFailsNoQueryAndRepairsNothing(t *testing.T) {
	c := startClusterOfLastRelease(t)
	c.appendChunks(8)
	// Its floor is above the number of workers, so its change stays pending.
	c.release.runCommand("dataset create pending --replicas 5")
	c.writeFile("pending.jsonl", buildRows(0, 10, 0))
	pending := runJSONCommand[changeStatus](c.release, "chunk put pending pending.jsonl --range 0:10")
	expectedHolders, load := c.release.listAllReplicas(), startQueryLoad(t, c.dev.getNode("gateway-1"))

	for _, target := range c.dev.getNodes("origin", "worker") {
		c.replaceNodes(load, target)
		c.publishCorrection(c.release)
	}
	sumDownloads := func() (byteCount float64) {
		for _, worker := range c.dev.listNodes("worker") {
			byteCount += sumMetric(t, worker, "worker_downloaded_bytes_total")
		}
		return byteCount
	}
	waitUntil(t, "no download runs", func() bool { return runJSONCommand[map[string]any](c.release, "status")["downloads"] == 0.0 })
	expectedBytes := sumDownloads()
	c.replaceNodes(load, c.dev.getSchedulers()...)
	c.waitForNewestCommandVersion()
	c.waitForNodeLog("gateway-1", "upgrade it before its lease ends")
	c.replaceGateways(load, c.dev)
	assert.Equal(t, expectedBytes, sumDownloads())
	assert.ElementsMatch(t, expectedHolders, c.listAllReplicas())

	// The corrected chunk has most of the bytes, so a change of its holders starts balance moves of "events".
	c.runCommand("pause rebalance")
	c.publishCorrection(c.release)
	c.publishCorrection(c.workspace)
	c.runCommand("dataset set pending --replicas 3")
	c.runCommand("change status %d --wait", pending.ID)
	assert.Equal(t, buildRows(0, 10, 0), c.runCommand("query pending"))
	assert.ElementsMatch(t, expectedHolders, c.listAllReplicas())
	c.waitUntilSchedulersAreRestartable()
	load.stop()
}

func TestSchedulersConvertNothingUntilTwoThirdsOfTheWorkersAreUpgraded(t *testing.T) {
	c := startClusterOfLastRelease(t)
	workers, load := c.dev.getNodes("worker"), startQueryLoad(t, c.dev.getNode("gateway-1"))
	for _, target := range append(c.dev.getNodes("origin"), workers[:2]...) {
		c.replaceNodes(load, target)
	}
	upgradeSchedulers := func() {
		waitForAnyOutput(t, c.upgradeRoles(c.dev, "scheduler"), "2 of 4 workers are upgraded")
		waitUntil(t, "status names the step", func() bool {
			stdout, stderr, _ := c.tryCommand("status")
			return strings.Contains(stdout+stderr, "upgrade or start the workers")
		})
	}
	upgradeSchedulers()
	c.downgradeSchedulers()
	c.publishCorrection(c.release)
	require.Equal(t, 5, c.release.getCommandVersion())

	// No scheduler of the release records this worker's upgrade.
	upgradeSchedulers()
	c.replaceNodes(load, workers[2])
	c.waitForNewestCommandVersion()
	c.replaceGateways(load, c.dev)
	c.publishCorrection(c.workspace)
	load.stop()
}

func TestCopiesOfARefusedWorkerAreDrainedAndNotRepaired(t *testing.T) {
	c := startClusterOfLastRelease(t, "--set", "heartbeat_interval=500ms,repair_delay=10s")
	c.appendChunks(4)
	refused := c.dev.getNode(c.release.listChunks()[0].Replicas[0].Worker)
	load := startQueryLoad(t, c.dev.getNode("gateway-1"))
	for _, target := range c.dev.getNodes("origin", "worker") {
		if target.Name != refused.Name {
			c.replaceNodes(load, target)
		}
	}
	c.replaceNodes(load, c.dev.getSchedulers()...)
	c.replaceGateways(load, c.dev)
	c.waitForNodeLog(refused.Name, "upgrade it before its copies are replaced")

	type workerStatus struct {
		Name, Liveness string
		Draining       bool
	}
	getRefusedStatus := func() workerStatus {
		workers := runJSONCommand[struct{ Workers []workerStatus }](c.workspace, "node list").Workers
		return workers[slices.IndexFunc(workers, func(worker workerStatus) bool { return worker.Name == refused.Name })]
	}
	waitUntil(t, "its copies are replaced", func() bool {
		// It may die once it has no listed copy, so its liveness is read first.
		status, replicas := getRefusedStatus(), c.listAllReplicas()
		isListed := slices.ContainsFunc(replicas, func(replica string) bool { return strings.HasSuffix(replica, refused.Name+" listed") })
		require.False(t, isListed && status.Liveness == "dead")
		return !isListed && status.Draining
	})
	assert.Zero(t, c.getStatus().ChunksBelowFloor)

	c.replaceNodes(load, &refused)
	waitUntil(t, "its upgrade ends the drain", func() bool { return getRefusedStatus() == workerStatus{refused.Name, "alive", false} })
	load.stop()
}
