package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// copyDisksThatNameArchive maps each scheduler's name to a copy of its data directory.
func (w workspace) copyDisksThatNameArchive(dev *devCluster) map[string]string {
	directories := map[string]string{}
	for _, scheduler := range dev.getSchedulers() {
		waitUntil(w.t, scheduler.Name+" names its archive", func() bool {
			_, err := os.Stat(filepath.Join(scheduler.DataDirectory, "archive.json"))
			return err == nil
		})
		directories[scheduler.Name] = w.copyRunningDisk(*scheduler)
	}
	return directories
}

func TestCopyOfDataDirectoriesFollowsNoSealOfItsSource(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	visible, sourceID := w.listChunks()[0], w.getClusterID("")
	directories := w.copyDisksThatNameArchive(dev)
	w.putRows(100, 1)
	w.rebootSchedulers(dev.getSchedulers(), keepDisk)
	w.waitUntilSchedulersRecover()
	w.waitForEpoch(1)
	scheduler, flag := w.startCopy(dev, t.TempDir(), func(original node) string { return directories[original.Name] })
	waitUntilNotReady(t, scheduler, "--as-copy")
	w.runCommand("recover --as-copy %s", flag)
	waitUntilNodeIsReady(t, scheduler)
	w.requireCopyOf(sourceID, visible, flag)
}

func TestCopyFollowsNoSealOfItsSourceIfItsStoreFillsDuringTheRead(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	visible, sourceID := w.listChunks()[0], w.getClusterID("")
	directories := w.copyDisksThatNameArchive(dev)
	earlierStore, store, origin := w.copyArchive(dev), w.getPath("store"), dev.getNode("origin")
	require.NoError(t, os.Symlink(t.TempDir(), store))
	w.putRows(100, 1)
	w.rebootSchedulers(dev.getSchedulers(), keepDisk)
	w.waitUntilSchedulersRecover()
	w.waitForEpoch(1)

	// Each scheduler finds its store empty, and blocks in the read of its source's seal.
	require.NoError(t, syscall.Kill(origin.PID, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(origin.PID, syscall.SIGCONT) })
	schedulers, addresses := w.startSchedulersElsewhere(dev, func(original node) string { return directories[original.Name] }, "--archive", "file://"+store)
	for _, scheduler := range schedulers {
		waitUntilNotReady(t, scheduler, "it is recovering")
	}
	// As with the first write of 'recover --as-copy', the store then has an archive without that seal.
	require.NoError(t, os.Symlink(earlierStore, store+".new"))
	require.NoError(t, os.Rename(store+".new", store))
	require.NoError(t, syscall.Kill(origin.PID, syscall.SIGCONT))

	waitUntil(t, "a scheduler has refused a recovery", func() bool {
		return slices.ContainsFunc(schedulers, func(scheduler node) bool {
			_, body := fetchMonitoring(scheduler, "/readyz")
			return strings.Contains(body, "the archive belongs to the schedulers")
		})
	})
	for _, directory := range directories {
		require.NoDirExists(t, filepath.Join(directory, "superseded"))
	}
	flag := w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
	w.runCommand("recover --as-copy %s", flag)
	for _, scheduler := range schedulers {
		waitUntilNodeIsReady(t, scheduler)
	}
	w.requireCopyOf(sourceID, visible, flag)
}

func TestStatusAdvisesToKeepADiskThatRefusesASeal(t *testing.T) {
	w := newWorkspace(t)
	third := w.recoverWithoutThirdScheduler()
	w.startSchedulers([]*node{third}, keepDisk)
	waitUntilDiskRefusesSeal(t, third, "has acknowledged changes")
	w.waitUntilStatusNames("keep the data directory of " + third.Name)
}
