package e2e

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRolledBackArchiveListsNoInvitationsOrGarbage(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	outdatedStore := w.copyArchive(dev)
	w.putRows(100, 1)
	w.waitUntilWorkerStoresProof(dev.getNode("worker-1"))
	dev.killSchedulers(t)
	w.replaceArchive(dev, outdatedStore)
	w.startSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitUntilStatusNames("nodes have seen a longer archive")
	for _, command := range []string{"token list", "origin gc --dry-run"} {
		assert.Contains(t, w.runFailingCommand("%s", command), "longer archive")
	}
}

func TestDetectedRewindKeepsTheContentsOfASnapshot(t *testing.T) {
	w := newWorkspace(t)
	dev, rewindMachines := w.startRewindableCluster()
	snapshot := w.putRows(100, 2)
	// Its acknowledgement shows that the archive has the last publication.
	w.runCommand("dataset create other")
	rewindMachines()
	w.waitForEpoch(1)
	w.putRows(100, 3)
	gateway := dev.getNode("gateway-1")
	killNode(t, gateway)
	w.startNode(&gateway)
	waitUntilNodeIsReady(t, gateway)
	url := fmt.Sprintf("%s/v1/datasets/events/rows?snapshot=%d", gateway.URL, snapshot)
	require.Equal(t, buildRows(0, 100, 2), requireResponse(t, "GET", url, "", http.StatusOK))
}
