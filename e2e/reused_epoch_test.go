package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// startDiskOfReusedEpoch rolls the archive back over lostRecoveryCount recoveries, begins epoch 1 again,
// and then starts the only scheduler whose disk has the lost history.
func (w workspace) startDiskOfReusedEpoch(lostRecoveryCount int) (third *node) {
	store := w.t.TempDir()
	dev := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=500ms")
	schedulers := dev.getSchedulers()
	w.restartWithArchive(schedulers, store)
	recoverWithoutWorkers := func() {
		w.waitUntilStatusNames("to continue without any")
		w.runCommand("recover")
		w.waitForEpoch(1)
	}
	dev.killSchedulers(w.t)
	require.NoError(w.t, copyDisk(store))
	for _, scheduler := range schedulers {
		w.startNode(scheduler)
	}
	w.waitUntilSchedulersRecover()
	for range lostRecoveryCount {
		w.rebootSchedulers(schedulers, keepDisk)
		recoverWithoutWorkers()
		w.waitUntilSchedulersRecover()
	}
	w.runCommand("dataset create acknowledged")
	w.waitUntilStatusNames("; 0 records")
	w.waitUntilSchedulersRecover()
	dev.killSchedulers(w.t)
	require.NoError(w.t, rollBackDisk(store))
	for _, scheduler := range schedulers[:2] {
		require.NoError(w.t, os.RemoveAll(w.getPath("cluster", "pki", scheduler.Name, "last-epoch")))
	}
	w.startSchedulers(schedulers[:2], os.RemoveAll)
	recoverWithoutWorkers()
	w.startSchedulers(schedulers[2:], keepDisk)
	return schedulers[2]
}

func TestStatusAdvisesToKeepADiskOfAReusedEpoch(t *testing.T) {
	w := newWorkspace(t)
	third := w.startDiskOfReusedEpoch(1)
	w.waitUntilStatusNames("keep the data directory of " + third.Name)
}

func TestLateDiskOfAReusedEpochRevealsARollback(t *testing.T) {
	testenv.ExpectFailure(t, "the rollback is not reported")
	w := newWorkspace(t)
	w.startDiskOfReusedEpoch(2)
	isReported := false
	for deadline := time.Now().Add(15 * time.Second); !isReported && time.Now().Before(deadline); time.Sleep(pollInterval) {
		output, _, _ := w.tryCommand("status")
		isReported = strings.Contains(output, "nodes have seen a longer archive")
	}
	assert.True(t, isReported, "the rollback is not reported")
}
