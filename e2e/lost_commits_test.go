package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// startWithOldDiskCopies publishes revision 0, and then copies the schedulers' disks.
func (w workspace) startWithOldDiskCopies() (dev *devCluster, restoreOldDisks func()) {
	t := w.t
	dev = w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.putRows(1000, 0)
	schedulers := dev.listNodes("scheduler")
	restartSchedulers := func(changeDisk func(directory string)) {
		for _, scheduler := range schedulers {
			killNode(t, scheduler)
			changeDisk(scheduler.DataDirectory)
		}
		for index := range schedulers {
			w.startNode(&schedulers[index])
		}
		w.waitUntilSchedulersAreRestartable()
	}
	restartSchedulers(func(directory string) {
		require.NoError(t, exec.Command("cp", "-a", directory, directory+".old").Run())
	})
	return dev, func() {
		restartSchedulers(func(directory string) {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Rename(directory+".old", directory))
		})
	}
}

func TestOldSchedulerDisksStopPublicationUntilTheLossIsAccepted(t *testing.T) {
	w := newWorkspace(t)
	dev, restoreOldDisks := w.startWithOldDiskCopies()
	lostSnapshot := w.putRows(1000, 1)
	restoreOldDisks()
	waitUntil(t, "status names the loss", func() bool { return strings.Contains(w.runCommand("status"), "publication has stopped") })
	require.Contains(t, w.runFailingCommand("dataset create other"), "accept the loss")
	requireRevision(t, dev.listNodes("gateway")[0], 1)

	w.runCommand("backup current.backup")
	w.runCommand("restore current.backup")
	waitUntil(t, "the restore ends", func() bool { return !w.getStatus().Restoring })
	require.Greater(t, w.putRows(1000, 2), lostSnapshot)
	requireRevision(t, dev.listNodes("gateway")[0], 2)
}

func TestOldSchedulerDisksReuseNoVersionIDWithoutAWitness(t *testing.T) {
	w := newWorkspace(t)
	dev, restoreOldDisks := w.startWithOldDiskCopies()
	lostSnapshot, lostVersion := w.putRows(1000, 1), w.listChunks()[0].Version
	gateway := dev.listNodes("gateway")[0]
	killNode(t, gateway)
	restoreOldDisks()
	w.startNode(&gateway)
	waitUntilNodeIsReady(t, gateway)
	require.Greater(t, w.putRows(1000, 2), lostSnapshot)
	require.NotEqual(t, lostVersion, w.listChunks()[0].Version)
	requireRevision(t, gateway, 2)
}
