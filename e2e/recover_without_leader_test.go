package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A client calls scheduler-1 first.
// While that refuses the seal it has no leader, like one that has not read the seal yet.
func TestRecoverReachesTheLeaderThroughASchedulerOfAnEarlierEpoch(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	outdatedStore, schedulers := w.copyArchive(dev), dev.getSchedulers()
	w.putRows(100, 1)
	w.waitUntilWorkerStoresProof(dev.getNode("worker-1"))
	w.waitUntilSchedulersRecover()
	dev.killSchedulers(t)
	w.replaceArchive(dev, outdatedStore)
	w.startSchedulers(schedulers[1:], os.RemoveAll)
	w.waitUntilStatusNames(rollbackCause)
	w.startSchedulers(schedulers[:1], keepDisk)
	waitUntilDiskRefusesSeal(t, schedulers[0], "has acknowledged changes")

	require.Contains(t, w.runCommand("recover"), "The loss is accepted")
	waitUntilNodeIsReady(t, *schedulers[0])
}

func TestRecoverOutlastsAnElection(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	outdatedStore, schedulers := w.copyArchive(dev), dev.getSchedulers()
	w.putRows(100, 1)
	w.waitUntilWorkerStoresProof(dev.getNode("worker-1"))
	dev.killSchedulers(t)
	w.replaceArchive(dev, outdatedStore)
	// The restarts below keep these marks.
	w.environment = []string{"RUNTIME_DIRECTORY=" + t.TempDir()}
	for _, scheduler := range schedulers {
		require.NoError(t, os.RemoveAll(scheduler.DataDirectory))
		w.startNode(scheduler)
	}
	w.waitUntilStatusNames(rollbackCause)
	w.waitUntilSchedulersAreRestartable()
	killNode(t, *schedulers[1])
	killNode(t, *schedulers[2])
	waitUntil(t, "the remaining scheduler has no leader", func() bool {
		return strings.Contains(w.runFailingCommand("recover"), "waits for an election")
	})

	command := w.startProcess(binaryPath, "recover")
	w.startNode(schedulers[1])
	waitForOutput(t, command, "The loss is accepted")
}
