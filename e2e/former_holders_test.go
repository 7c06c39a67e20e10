package e2e

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
)

// cutOffHolder restarts the holder of the only chunk with an address at which no scheduler listens.
func (w workspace) cutOffHolder(dev *devCluster) {
	w.runCommand("pause downloads")
	holder := dev.getNode(w.listChunks()[0].Replicas[0].Worker)
	closedProxy, err := proxy.Start(getAddress(dev.getNode("scheduler-1")))
	require.NoError(w.t, err)
	closedProxy.Close()
	killNode(w.t, holder)
	holder.Command[slices.Index(holder.Command, "--schedulers")+1] = closedProxy.Address()
	w.startProcess(holder.Command...)
}

func (w workspace) startWithOneHolder() *devCluster {
	dev := w.startDev("--workers", "3", "--gateways", "1", "--set", "heartbeat_interval=300ms", "--set", "repair_delay=2s")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(10, 1)
	return dev
}

func TestGatewayThatStartsAfterARecoveryReadsFromAHolderThatMissedIt(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithOneHolder()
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
