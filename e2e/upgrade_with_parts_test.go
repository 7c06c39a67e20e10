package e2e

import (
	"fmt"
	"slices"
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
	t.Parallel()
	for first := range 3 {
		t.Run(fmt.Sprintf("scheduler %d first", first+1), func(t *testing.T) {
			c := newWorkspace(t).withRelease("14252be6").startSplitCluster("jsonl")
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
			upgradeNodes := func(targets ...node) {
				for _, target := range targets {
					c.upgradeNode(&target)
					waitUntilNodeIsReady(t, target)
					c.waitUntilSchedulersAreRestartable()
				}
			}

			c.binary = ""
			upgradeNodes(c.dev.getNode("origin"), c.dev.getNode("gateway-1"))
			waitUntil(t, "the tunnels have returned", func() bool {
				_, err := c.readRevision()
				return err == nil
			})
			c.startReader()
			schedulers := c.dev.listNodes("scheduler")
			c.runCommand("leader transfer %s", schedulers[0].Name)
			for index, scheduler := range slices.Concat(schedulers[first:], schedulers[:first]) {
				upgradeNodes(scheduler)
				if c.requireServed(min(index, 1), true); index == 0 {
					c.putRevision(1)
				}
			}
			c.waitForNewestCommandVersion()
			for _, worker := range smallWorkers {
				upgradeNodes(worker)
				waitForTunnels()
			}
			c.requireServed(1, true)
			for index := range c.largeWorkers {
				c.largeWorkers[index].Command[0] = binaryPath
			}
			c.joinAndExpireParts(1)
			require.NotContains(t, c.runCommand("status"), "diverged")
		})
	}
}
