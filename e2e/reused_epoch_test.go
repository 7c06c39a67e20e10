package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
	dev.killSchedulers(w.t)
	require.NoError(w.t, copyDisk(store))
	for _, scheduler := range schedulers {
		w.startNode(scheduler)
	}
	w.waitUntilSchedulersRecover()
	for range lostRecoveryCount {
		w.rebootSchedulers(schedulers, keepDisk)
		w.recoverWithoutWorkers()
		w.waitUntilSchedulersRecover()
	}
	w.runCommand("dataset create acknowledged")
	w.waitUntilStatusNames("; 0 records")
	w.waitUntilSchedulersRecover()
	dev.killSchedulers(w.t)
	w.recoverOnNewMachines(schedulers[:2], store)
	return schedulers
}

func (w workspace) recoverWithoutWorkers() {
	w.waitUntilStatusNames("to continue without any")
	w.runCommand("recover")
	w.waitForEpoch(1)
}

// recoverOnNewMachines rolls store back, and starts schedulers with empty disks and without the file position.
func (w workspace) recoverOnNewMachines(schedulers []*node, store string) {
	require.NoError(w.t, rollBackDisk(store))
	w.removeCredentialPositions()
	w.startSchedulers(schedulers, os.RemoveAll)
	w.recoverWithoutWorkers()
}

func TestStatusAdvisesToKeepADiskOfAReusedEpoch(t *testing.T) {
	w := newWorkspace(t)
	third := w.startDiskOfReusedEpoch(1)
	w.waitUntilStatusNames("keep the data directory of " + third.Name)
}

func TestLateDiskOfAReusedEpochRevealsARollback(t *testing.T) {
	w := newWorkspace(t)
	w.startDiskOfReusedEpoch(2)
	w.assertRollbackIsReported()
}

func (w workspace) assertRollbackIsReported() {
	isReported := false
	for deadline := time.Now().Add(15 * time.Second); !isReported && time.Now().Before(deadline); time.Sleep(pollInterval) {
		output, _, _ := w.tryCommand("status")
		isReported = strings.Contains(output, "nodes have seen a longer archive")
	}
	assert.True(w.t, isReported, "the rollback is not reported")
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
				w.recoverWithoutWorkers()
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

// startDiskOfUnfinishedRecovery interrupts a recovery that follows changeCatalog, and rolls the archive back to before both.
// It starts the third scheduler once the others have ended another recovery.
func (w workspace) startDiskOfUnfinishedRecovery(changeCatalog func()) (third *node) {
	schedulers := w.reuseEpochOfUnfinishedRecovery(changeCatalog)
	w.startSchedulers(schedulers[2:], keepDisk)
	return schedulers[2]
}

// reuseEpochOfUnfinishedRecovery leaves the third scheduler stopped.
func (w workspace) reuseEpochOfUnfinishedRecovery(changeCatalog func()) []*node {
	store := w.t.TempDir()
	dev := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=500ms")
	schedulers := dev.getSchedulers()
	w.restartWithArchive(schedulers, store)
	dev.killSchedulers(w.t)
	require.NoError(w.t, copyDisk(store))
	if changeCatalog != nil {
		for _, scheduler := range schedulers {
			w.startNode(scheduler)
		}
		changeCatalog()
		dev.killSchedulers(w.t)
	}
	w.startSchedulers(schedulers, os.RemoveAll)
	w.waitUntilStatusNames("to continue without any")
	for _, scheduler := range schedulers {
		waitUntilDiskNamesArchive(w.t, scheduler, store)
	}
	dev.killSchedulers(w.t)
	w.recoverOnNewMachines(schedulers[:2], store)
	return schedulers
}

func TestDiskOfAnAbandonedRecoveryRevealsNoRollback(t *testing.T) {
	w := newWorkspace(t)
	waitUntilNodeIsReady(t, *w.startDiskOfUnfinishedRecovery(nil))
	w.runCommand("dataset create later")
	assert.EqualValues(t, 1, w.getStatus().RecoveryCount)
}

func TestDiskOfAnUnfinishedRecoveryRevealsARollback(t *testing.T) {
	w := newWorkspace(t)
	w.startDiskOfUnfinishedRecovery(func() {
		w.waitUntilSchedulersRecover()
		w.runCommand("dataset create acknowledged")
	})
	w.assertRollbackIsReported()
}

func TestDiskKeepsTheCallsThatItsUnfinishedRecoveryHasAcknowledged(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 1, "heartbeat_interval=500ms")
	schedulers, store := dev.getSchedulers(), t.TempDir()
	holderIndex := slices.IndexFunc([]string{"worker-1", "worker-2", "worker-3"}, func(name string) bool {
		_, err := os.Stat(filepath.Join(dev.getNode(name).DataDirectory, "chunks", w.listChunks()[0].SHA256))
		return err == nil
	})
	holder := dev.getNode(fmt.Sprint("worker-", holderIndex+1))
	w.restartWithArchive(schedulers, store)
	w.waitUntilSchedulersRecover()
	dev.killSchedulers(t)
	require.NoError(t, copyDisk(store))

	// The recovery waits for the holder, and admits calls once the other workers have reported.
	killNode(t, holder)
	w.startSchedulers(schedulers, keepDisk)
	waitUntil(t, "the call is acknowledged", func() bool {
		_, _, err := w.tryCommand("dataset create acknowledged")
		return err == nil
	})
	w.waitUntilStatusNames("; 0 records")
	w.waitUntilSchedulersRecover()
	require.True(t, w.getStatus().Restoring, "the recovery has ended")
	dev.killSchedulers(t)

	require.NoError(t, rollBackDisk(store))
	// The disk is the only witness.
	w.removeCredentialPositions()
	for _, witness := range dev.getNodes("worker", "gateway") {
		if witness.Name != holder.Name {
			killNode(t, *witness)
		}
		require.NoError(t, removePosition(witness.DataDirectory))
		w.startNode(witness)
	}
	w.startSchedulers(schedulers[:2], os.RemoveAll)
	w.waitForEpoch(1)
	w.startSchedulers(schedulers[2:], keepDisk)
	waitUntilDiskRefusesSeal(t, schedulers[2], "has acknowledged changes")
}

func TestDiskOfAnAbandonedRecoveryJoinsALaterEpoch(t *testing.T) {
	w := newWorkspace(t)
	schedulers := w.reuseEpochOfUnfinishedRecovery(nil)
	w.rebootSchedulers(schedulers[:2], keepDisk)
	w.recoverWithoutWorkers()
	w.startSchedulers(schedulers[2:], keepDisk)
	waitUntil(t, "the third scheduler is ready", func() bool {
		status, body := fetchMonitoring(*schedulers[2], "/readyz")
		require.NotContains(t, body, "has acknowledged changes", "the disk refuses the seal")
		return status == http.StatusOK
	})
	w.runCommand("dataset create later")
	assert.EqualValues(t, 2, w.getStatus().RecoveryCount)
}

func TestDiskOfAnUnfinishedRecoveryRevealsARollbackInALaterEpoch(t *testing.T) {
	w := newWorkspace(t)
	schedulers := w.reuseEpochOfUnfinishedRecovery(func() {
		w.waitUntilSchedulersRecover()
		w.runCommand("dataset create acknowledged")
	})
	w.rebootSchedulers(schedulers[:2], keepDisk)
	w.recoverWithoutWorkers()
	w.startSchedulers(schedulers[2:], keepDisk)
	w.assertRollbackIsReported()
	waitUntilDiskRefusesSeal(t, schedulers[2], "has acknowledged changes")
	assert.Contains(t, w.runCommand("recover"), "The loss is accepted")
	waitUntilNodeIsReady(t, *schedulers[2])
}
