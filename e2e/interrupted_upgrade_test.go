package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryConvertsNothingUntilTwoThirdsOfTheWorkersAreUpgraded(t *testing.T) {
	t.Parallel()
	for name, changeDisk := range map[string]func(string) error{"reboot": keepDisk, "lost disks": os.RemoveAll} {
		t.Run(name, func(t *testing.T) {
			c := startClusterOfLastRelease(t, "--set", "heartbeat_interval=500ms")
			workers, schedulers := c.dev.getNodes("worker"), c.dev.getSchedulers()
			c.upgradeRoles(c.dev, "origin")
			c.upgradeNode(workers[0])
			c.upgradeNode(workers[1])
			rebootWith := func(binary string) {
				for _, scheduler := range schedulers {
					scheduler.Command[0] = binary
				}
				c.rebootSchedulers(schedulers, changeDisk)
			}
			rebootWith(binaryPath)
			waitUntilNotReady(t, *schedulers[0], "of 4 workers are upgraded")

			rebootWith(c.release.binary)
			c.release.waitForEpoch(1)
			require.Equal(t, 5, c.release.getCommandVersion())

			rebootWith(binaryPath)
			c.upgradeNode(workers[2])
			c.waitForEpoch(2)
			c.upgradeRoles(c.dev, "gateway")
			c.publishCorrection(c.workspace)
		})
	}
}

func TestGatewayWithoutALeaseServesNoReplacedRowsAfterTheUpgrade(t *testing.T) {
	c := startReleasedCluster(t)
	c.release.runCommand("config set heartbeat_interval=500ms grace_window=5s")
	gateway := c.dev.getNode("gateway-1")
	c.publishCorrection(c.release)
	c.upgradeRoles(c.dev, "origin", "worker", "scheduler")
	c.waitForNewestCommandVersion()
	c.putRows(1000, 1)
	waitUntil(t, "the gateway of v0.3.0 is stale", func() bool {
		_, _, err := fetchRows(gateway, 1000)
		return err != nil && strings.Contains(err.Error(), "stale_snapshot")
	})
}
