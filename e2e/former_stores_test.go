package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (w workspace) waitUntilDatasetIsListed(name string) {
	waitUntil(w.t, "the schedulers list the dataset "+name, func() bool {
		stdout, _, _ := w.tryCommand("dataset list")
		return strings.Contains(stdout, name)
	})
}

func TestLoneDiskFromBeforeAMoveWithoutAPointerRecovers(t *testing.T) {
	w := newWorkspace(t)
	formerStore, currentStore := t.TempDir(), t.TempDir()
	schedulers := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=500ms").getSchedulers()
	w.restartWithArchive(schedulers, formerStore)
	killNode(t, *schedulers[2])
	require.NoError(t, copyDisk(formerStore))
	schedulers[2].Command = append(schedulers[2].Command, "--archive", "file://"+currentStore)
	w.restartWithArchive(schedulers[:2], currentStore)
	w.runCommand("dataset create acknowledged")
	killNode(t, *schedulers[0])
	killNode(t, *schedulers[1])
	require.NoError(t, rollBackDisk(formerStore))
	w.startSchedulers(schedulers[2:], keepDisk)
	w.startSchedulers(schedulers[:2], os.RemoveAll)
	waitUntilNodeIsReady(t, *schedulers[2])
	w.recoverWithoutWorkers()
	w.waitUntilDatasetIsListed("acknowledged")
}

func TestRebootDuringAMoveBackRecoversPastAPointerToALostStore(t *testing.T) {
	w := newWorkspace(t)
	firstStore, lostStore, currentStore := t.TempDir(), t.TempDir(), t.TempDir()
	schedulers := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=500ms").getSchedulers()
	for _, store := range []string{firstStore, lostStore, currentStore} {
		w.restartWithArchive(schedulers, store)
	}
	w.runCommand("dataset create acknowledged")
	require.NoError(t, os.RemoveAll(lostStore))
	for _, scheduler := range schedulers {
		scheduler.Command = append(scheduler.Command, "--archive", "file://"+firstStore)
	}
	w.rebootSchedulers(schedulers, keepDisk)
	w.waitUntilDatasetIsListed("acknowledged")
	waitUntilDiskNamesArchive(t, schedulers[0], firstStore)
}

func TestSourceRefusesTheArchiveOfItsCopyInItsOwnStore(t *testing.T) {
	w := newWorkspace(t)
	dev, copyStore := w.startWithRows(1, 1, "heartbeat_interval=500ms"), t.TempDir()
	scheduler, flag := w.startCopy(dev, copyStore, func(original node) string {
		directory := t.TempDir()
		waitUntilDiskNamesArchive(t, &original, "_chunksched-archive")
		killNode(t, original)
		require.NoError(t, os.CopyFS(directory, os.DirFS(original.DataDirectory)))
		return directory
	})
	waitUntilNotReady(t, scheduler, "recover")
	w.runCommand("recover --as-copy %s", flag)
	waitUntilNodeIsReady(t, scheduler)
	w.replaceArchive(dev, copyStore)
	w.startSchedulers(dev.getSchedulers(), keepDisk)
	for _, original := range dev.getSchedulers() {
		waitUntilDiskRefusesSeal(t, original, "empty the data directory to continue the archive's cluster")
		assert.NoDirExists(t, original.DataDirectory+"/superseded")
	}
}

func TestForcedRestoreEndsWithTheLeaseOfAReplacedGateway(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("config set grace_window=8s")
	w.runCommand("backup source.backup")
	scheduler, flag := w.startCopy(dev, t.TempDir(), func(node) string { return t.TempDir() })
	waitUntilNodeIsReady(t, scheduler)
	w.runCommand("restore source.backup --as-copy %s", flag)
	w.runCommand("backup copy.backup %s", flag)
	w.runCommand("restore copy.backup --force")
	waitUntilNotReady(t, dev.getNode("gateway-1"), "stale")
}
