package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOldSchedulerDisksStopPublicationUntilTheLossIsAccepted(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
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
	lostSnapshot := w.putRows(1000, 1)
	restartSchedulers(func(directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+".old", directory))
	})
	waitUntil(t, "status names the loss", func() bool { return strings.Contains(w.runCommand("status"), "publication has stopped") })
	require.Contains(t, w.runFailingCommand("dataset create other"), "accept the loss")
	requireRevision(t, dev.listNodes("gateway")[0], 1)

	w.runCommand("backup current.backup")
	w.runCommand("restore current.backup")
	waitUntil(t, "the restore ends", func() bool { return !w.getStatus().Restoring })
	require.Greater(t, w.putRows(1000, 2), lostSnapshot)
	requireRevision(t, dev.listNodes("gateway")[0], 2)
}
