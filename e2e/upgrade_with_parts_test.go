package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (w workspace) countUsableRelayedWorkers() (count int) {
	for _, worker := range runJSONCommand[struct {
		Workers []struct {
			Reachable, Reconciled bool
			Route                 struct{ Relays []struct{ Name string } }
		}
	}](w, "node list").Workers {
		if worker.Reachable && worker.Reconciled && len(worker.Route.Relays) > 0 {
			count++
		}
	}
	return count
}

func TestRollingUpgradeKeepsPartsOnRelayedWorkersReadable(t *testing.T) {
	c := newWorkspace(t).withRelease(lastRelease).startSplitCluster("jsonl")
	// No worker answers at the origin's address, so every holder of a part needs the gateway as its relay.
	smallWorkers := c.dev.listNodes("worker")[len(c.largeWorkers):]
	for index := range smallWorkers {
		killNode(t, smallWorkers[index])
		smallWorkers[index].Command = append(smallWorkers[index].Command, "--advertise-address", getAddress(c.dev.getNode("origin")))
		c.startNode(&smallWorkers[index])
	}
	waitForTunnels := func() {
		waitUntil(t, "the small workers are relayed", func() bool { return c.countUsableRelayedWorkers() == len(smallWorkers) })
	}
	waitForTunnels()
	c.putRevision(0)
	c.requireServed(0, true)

	c.upgradeRoles(c.dev, "origin")
	stopReader := c.startReader()
	for _, worker := range smallWorkers {
		c.upgradeNode(&worker)
		waitUntilNodeIsReady(t, worker)
		waitForTunnels()
	}
	c.requireServed(0, true)
	for index := range c.largeWorkers {
		c.largeWorkers[index].Command[0] = binaryPath
	}
	c.restartLargeWorkers("1kB/s")
	c.binary = ""
	// The old gateway is the only relay, and its tunnels outlast the upgrade of the schedulers.
	c.upgradeRoles(c.dev, "scheduler")
	c.waitForNewestCommandVersion()
	c.waitForNodeLog("gateway-1", "upgrade it")
	c.requireServed(0, true)
	stopReader() // The only gateway restarts.
	c.upgradeRoles(c.dev, "gateway")
	waitForTunnels()
	waitUntil(t, "the tunnels have returned", func() bool {
		_, err := c.readRevision()
		return err == nil
	})
	c.startReader()
	c.putRevision(1)
	c.requireServed(1, true)
	c.joinAndExpireParts(1)
	require.NotContains(t, c.runCommand("status"), "diverged")
}
