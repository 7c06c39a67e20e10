package e2e

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// startDiskOfReusedEpoch rolls the archive back over lostRecoveryCount recoveries, begins epoch 1 again,
// and then starts the only scheduler whose disk has the lost history.
func (w workspace) startDiskOfReusedEpoch(lostRecoveryCount int) (third *node) {
	schedulers := w.reuseEpoch(lostRecoveryCount)
	w.startSchedulers(schedulers[2:], keepDisk)
	return schedulers[2]
}

// reuseEpoch leaves the third scheduler stopped.
func (w workspace) reuseEpoch(lostRecoveryCount int) []*node {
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
	return schedulers
}

func TestStatusAdvisesToKeepADiskOfAReusedEpoch(t *testing.T) {
	w := newWorkspace(t)
	third := w.startDiskOfReusedEpoch(1)
	w.waitUntilStatusNames("keep the data directory of " + third.Name)
}

func TestLateDiskOfAReusedEpochRevealsARollback(t *testing.T) {
	w := newWorkspace(t)
	w.startDiskOfReusedEpoch(2)
	isReported := false
	for deadline := time.Now().Add(15 * time.Second); !isReported && time.Now().Before(deadline); time.Sleep(pollInterval) {
		output, _, _ := w.tryCommand("status")
		isReported = strings.Contains(output, "nodes have seen a longer archive")
	}
	assert.True(t, isReported, "the rollback is not reported")
}

func TestDiskOfAReusedEpochIsKeptUntilItsLossIsAccepted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lostRecoveryCount int
		hasSecondRecovery bool
	}{
		"an equal epoch": {lostRecoveryCount: 1},
		"a higher epoch": {lostRecoveryCount: 2},
		"a lower epoch":  {lostRecoveryCount: 1, hasSecondRecovery: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			schedulers := w.reuseEpoch(test.lostRecoveryCount)
			// The new history's sequence passes that of the disk.
			for index := range 20 {
				w.runCommand("dataset create later%d", index)
			}
			if test.hasSecondRecovery {
				w.rebootSchedulers(schedulers[:2], keepDisk)
				w.waitUntilStatusNames("to continue without any")
				w.runCommand("recover")
				w.waitForEpoch(2)
			}
			w.startSchedulers(schedulers[2:], keepDisk)
			w.waitUntilStatusNames("nodes have seen a longer archive")
			waitUntilDiskRefusesSeal(t, schedulers[2], "has acknowledged changes")
			assert.Contains(t, w.runCommand("recover"), "The loss is accepted")
			waitUntilNodeIsReady(t, *schedulers[2])
			w.waitUntilStatusLacks("nodes have seen a longer archive")
		})
	}
}

func TestDiskOfAnAbandonedRecoveryRevealsNoRollback(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	outdatedStore, schedulers := w.copyArchive(dev), dev.getSchedulers()
	w.putRows(100, 1)
	w.waitUntilWorkerStoresProof(dev.getNode("worker-1"))
	dev.killSchedulers(t)
	currentStore := w.copyArchive(dev)
	w.replaceArchive(dev, outdatedStore)
	w.startSchedulers(schedulers, os.RemoveAll)
	w.waitUntilStatusNames("nodes have seen a longer archive")
	w.waitUntilSchedulersRecover()
	dev.killSchedulers(t)
	w.replaceArchive(dev, currentStore)
	for _, scheduler := range schedulers[:2] {
		require.NoError(t, os.RemoveAll(w.getPath("cluster", "pki", scheduler.Name, "last-epoch")))
	}
	w.startSchedulers(schedulers[:2], os.RemoveAll)
	waitUntil(t, "the recovery has ended", func() bool {
		stdout, _, _ := w.tryCommand("status")
		if strings.Contains(stdout, "from another recovery") {
			w.runCommand("recover")
		}
		return strings.Contains(stdout, "1 alive") && !strings.Contains(stdout, "a recovery is")
	})
	epoch := nodeprotocol.GetEpoch(w.getStatus().Snapshot)
	w.startSchedulers(schedulers[2:], keepDisk)
	waitUntil(t, "the schedulers have heard the third", func() bool {
		stdout, _, _ := w.tryCommand("status")
		status, _ := fetchMonitoring(*schedulers[2], "/readyz")
		return status == http.StatusOK || strings.Contains(stdout, "keep the data directory")
	})
	time.Sleep(5 * time.Second) // This covers the comparison of the disk, and several polls.
	assert.Equal(t, epoch, nodeprotocol.GetEpoch(w.putRows(200, 1)))
}
