package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const rollbackCause = "nodes have seen a longer archive"

// publishAndKillWorkers returns the snapshot of revision 1, whose position the workers have stored.
func (w workspace) publishAndKillWorkers(dev *devCluster) uint64 {
	snapshot := w.putRows(100, 1)
	time.Sleep(2 * time.Second) // Each node gets a heartbeat.
	for _, worker := range dev.listNodes("worker") {
		killNode(w.t, worker)
	}
	return snapshot
}

func (w workspace) startWorkers(dev *devCluster) {
	for index := range dev.Nodes {
		if dev.Nodes[index].Role == "worker" {
			w.startNode(&dev.Nodes[index])
		}
	}
}

func (w workspace) recoverFromStore(dev *devCluster, store string) {
	dev.killSchedulers(w.t)
	w.replaceArchive(dev, store)
	w.removeCredentialPositions()
	w.startSchedulers(dev.getSchedulers(), os.RemoveAll)
}

func (w workspace) acceptRollback(lostSnapshot uint64) {
	w.waitUntilStatusNames(rollbackCause)
	require.Contains(w.t, w.runCommand("recover"), "The loss is accepted")
	w.waitForEpoch(2)
	require.Greater(w.t, w.getStatus().Snapshot, lostSnapshot)
}

// finishRecoveryWithoutNodes rolls the archive back over a recovery, while the workers are off and the gateway is paused.
func (w workspace) finishRecoveryWithoutNodes(dev *devCluster) (lostSnapshot uint64) {
	outdatedStore, gateway := w.copyArchive(dev), dev.getNode("gateway-1")
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	lostSnapshot = w.publishAndKillWorkers(dev)
	require.NoError(w.t, syscall.Kill(gateway.PID, syscall.SIGSTOP))
	w.t.Cleanup(func() { _ = syscall.Kill(gateway.PID, syscall.SIGCONT) })
	w.recoverFromStore(dev, outdatedStore)
	w.waitUntilStatusNames("a majority of the workers")
	w.runCommand("recover")
	w.waitForEpoch(1)
	return lostSnapshot
}

func TestLateUpgradedWorkersRevealARollback(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startUpgradedCluster()
	lostSnapshot := w.finishRecoveryWithoutNodes(dev)
	w.startWorkers(dev)
	w.acceptRollback(lostSnapshot)
}

func TestLateGatewayKeepsTheCorrectionThatARollbackHasLost(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startUpgradedCluster()
	lostSnapshot, gateway := w.finishRecoveryWithoutNodes(dev), dev.getNode("gateway-1")
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGCONT))
	w.waitUntilStatusNames(rollbackCause)
	w.startWorkers(dev)
	var rows string
	waitUntil(t, "the gateway answers", func() bool {
		var err error
		rows, _, err = fetchRows(gateway, 100)
		return err == nil
	})
	require.Equal(t, buildRows(0, 100, 1), rows)
	w.acceptRollback(lostSnapshot)
	waitUntil(t, "the gateway serves the accepted history", func() bool {
		rows, _, err := fetchRows(gateway, 100)
		return err == nil && rows == buildRows(0, 100, 0)
	})
}

func TestUpgradedWorkersRevealARollbackToTheTimeOfAFill(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startUpgradedCluster()
	w.runCommand("backup cluster.backup")
	w.publishAndKillWorkers(dev)
	killNode(t, dev.getNode("gateway-1"))
	w.loseSchedulerDisksAndArchive(dev)
	w.startProcess(binaryPath, "restore", "cluster.backup")
	w.waitUntilStatusNames("to continue without any")
	outdatedStore := w.copyArchive(dev)
	// An interrupted fill is no rollback, although the workers have the higher sequence of the lost history.
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.startWorkers(dev)
	w.waitUntilStatusNames("the archive names no worker")
	require.NotContains(t, w.runCommand("recover"), "The loss is accepted")
	w.waitForEpoch(2)
	lostSnapshot := w.publishAndKillWorkers(dev)
	w.recoverFromStore(dev, outdatedStore)
	w.startWorkers(dev)
	w.acceptRollback(lostSnapshot)
}

// startUpgradedCluster opens the directories of v0.4.0.
func (w workspace) startUpgradedCluster() *devCluster {
	w.withRelease("14252be6").startWithRows(2, 2, "heartbeat_interval=500ms,repair_delay=5s").stop(w.t, syscall.SIGTERM)
	dev := w.startDev()
	w.runCommand("dataset create upgraded")
	return dev
}
