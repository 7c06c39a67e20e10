package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewGatewayReadsFromAReleasedHolderThatMissedARecovery(t *testing.T) {
	w := newWorkspace(t)
	dev := w.withRelease("43b8777").startWithOneHolder()
	for _, role := range []string{"origin", "scheduler", "gateway"} {
		for index := range dev.Nodes {
			if dev.Nodes[index].Role == role {
				w.upgradeNode(&dev.Nodes[index])
			}
		}
	}
	waitUntilNodeIsReady(t, dev.getNode("gateway-1"))
	waitUntil(t, "the state is converted", w.isConverted)
	// Its first periodic barrier has then added the workers' addresses to the roster, which this call archives.
	w.waitUntilSchedulersAreRestartable()
	w.runCommand("dataset create other")
	w.cutOffHolder(dev)
	gateway := dev.getNode("gateway-1")
	killNode(t, gateway)
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	w.startNode(&gateway)
	waitUntilNodeIsReady(t, gateway)
	rows, _, err := fetchRows(gateway, 10)
	require.NoError(t, err)
	require.Equal(t, buildRows(0, 10, 1), rows)
}
