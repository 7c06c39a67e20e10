package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestReturnOfTheIntactArchiveLosesNothingAfterTwoRefusedRecoveries(t *testing.T) {
	const cause = "nodes have seen a longer archive"
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	outdatedStore, schedulers := w.copyArchive(dev), dev.getSchedulers()
	base := w.putRows(100, 1)
	w.waitUntilWorkerStoresProof(dev.getNode("worker-1"))
	dev.killSchedulers(t)
	intactStore := w.copyArchive(dev)
	w.replaceArchive(dev, outdatedStore)
	for _, changeDisk := range []func(string) error{os.RemoveAll, keepDisk} {
		w.startSchedulers(schedulers, changeDisk)
		w.waitUntilStatusNames(cause)
		assert.Contains(t, w.runFailingCommand("snapshot"), cause)
		dev.killSchedulers(t)
	}
	w.replaceArchive(dev, intactStore)
	// Read-only credentials have no such file.
	w.removeCredentialPositions()
	w.startSchedulers(schedulers, os.RemoveAll)
	w.waitForEpoch(1)
	w.runCommand("chunk delete events --range 0:100 --based-on %d", base)
}
