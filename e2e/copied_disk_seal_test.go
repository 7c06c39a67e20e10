package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestCopyOfDataDirectoriesFollowsNoSealOfItsSource(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	visible, sourceID := w.listChunks()[0], w.getClusterID("")
	directories := map[string]string{}
	for _, scheduler := range dev.getSchedulers() {
		waitUntil(t, scheduler.Name+" names its archive", func() bool {
			_, err := os.Stat(filepath.Join(scheduler.DataDirectory, "archive.json"))
			return err == nil
		})
		directories[scheduler.Name] = w.copyRunningDisk(*scheduler)
	}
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

func TestStatusAdvisesToKeepADiskThatRefusesASeal(t *testing.T) {
	w := newWorkspace(t)
	third := w.recoverWithoutThirdScheduler()
	w.startSchedulers([]*node{third}, keepDisk)
	waitUntilDiskRefusesSeal(t, third, "has acknowledged changes")
	w.waitUntilStatusNames("keep the data directory of " + third.Name)
}
