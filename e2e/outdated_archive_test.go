package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkOutdatedArchiveIsRefused takes a cluster that has published revision 1. Each function empties the
// schedulers' disks, and gives them the archive from before or after that revision.
func (w workspace) checkOutdatedArchiveIsRefused(dev *devCluster, useOutdatedArchive, useCurrentArchive func()) {
	t, worker, gateway := w.t, dev.getNode("worker-1"), dev.getNode("gateway-1")
	const cause = "nodes have seen a longer archive"
	time.Sleep(2 * time.Second) // The worker gets a heartbeat, and stores its sequence.
	killNode(t, worker)
	killNode(t, gateway)
	useOutdatedArchive()
	w.startNode(&worker)
	w.startNode(&gateway)
	waitUntil(t, "status names the cause", func() bool { return strings.Contains(w.runCommand("status"), cause) })
	assert.Contains(t, w.runFailingCommand("chunk delete events --range 0:100 --force --timeout 3s"), cause)
	_, _, err := fetchRows(gateway, 100)
	require.Error(t, err)

	useCurrentArchive()
	waitUntilNodeIsReady(t, gateway)
	requireRevision(t, gateway, 1)
	w.putRows(100, 2)
}

func TestRestartedWorkersRevealAnArchiveThatWasRolledBack(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	directory, origin := w.getArchiveDirectory(), dev.getNode("origin")
	killNode(t, origin)
	require.NoError(t, os.CopyFS(w.getPath("outdated"), os.DirFS(directory)))
	w.startNode(&origin)
	w.putRows(100, 1)
	exchangeArchive := func(savedName, restoredName string) func() {
		return func() {
			killNode(t, origin)
			require.NoError(t, os.Rename(directory, w.getPath(savedName)))
			require.NoError(t, os.Rename(w.getPath(restoredName), directory))
			w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
			w.startNode(&origin)
		}
	}
	w.checkOutdatedArchiveIsRefused(dev, exchangeArchive("current", "outdated"), exchangeArchive("outdated", "current"))
}

func TestRestartedWorkersRevealAnArchiveThatAMoveLeftWithoutAPointer(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	origin, schedulers := dev.getNode("origin"), dev.getSchedulers()
	setFlags := func(flags ...string) {
		for _, scheduler := range schedulers {
			if slices.Contains(scheduler.Command, "--archive") {
				scheduler.Command = removeFlag(scheduler.Command, "--archive")
			}
			scheduler.Command = slices.Concat(scheduler.Command, flags)
		}
	}
	replacementFlags := []string{"--archive", "file://" + w.getPath("replacement")}
	killNode(t, origin)
	setFlags(replacementFlags...)
	for _, scheduler := range schedulers {
		killNode(t, *scheduler)
		w.startNode(scheduler)
		w.waitUntilSchedulersRecover()
	}
	waitUntil(t, "the archive has moved", func() bool { return strings.Contains(w.getArchiveStatus().URL, "replacement") })
	w.startNode(&origin)
	w.putRows(100, 1)
	w.checkOutdatedArchiveIsRefused(dev,
		func() { setFlags(); w.rebootSchedulers(schedulers, os.RemoveAll) },
		func() { setFlags(replacementFlags...); w.rebootSchedulers(schedulers, os.RemoveAll) })
}

func TestLeaderReplacesACorruptedCheckpointOfTheArchive(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	path, expected := listArchiveObjects(t, dev, "checkpoints")[0], w.listChunks()[0].SHA256
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.Truncate(path, 40))
	waitUntil(t, "a new checkpoint has replaced it", func() bool { return !slices.Contains(listArchiveObjects(t, dev, "checkpoints"), path) })
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitUntilSchedulersRecover()
	assert.Equal(t, expected, w.listChunks()[0].SHA256)
}
