package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExactSnapshotOutlastsTheLossOfEverySchedulerDisk(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=500ms")
	snapshots := []uint64{w.putRows(100, 1), w.putRows(100, 2)}
	// Its acknowledgement shows that the archive has the last publication.
	w.runCommand("dataset create other")
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	snapshots = append(snapshots, w.putRows(100, 3))
	gateway := dev.getNode("gateway-1")
	killNode(t, gateway)
	w.startNode(&gateway)
	waitUntilNodeIsReady(t, gateway)
	for index, snapshot := range snapshots {
		url := fmt.Sprintf("%s/v1/datasets/events/rows?snapshot=%d", gateway.URL, snapshot)
		require.Equal(t, buildRows(0, 100, index+1), requireResponse(t, "GET", url, "", 200))
	}
}
