package e2e

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestArchiveThatTheReleaseCollectedAboveItsFloorIsRecovered(t *testing.T) {
	w := newWorkspace(t)
	release := w.withRelease("14252be6")
	releasedBinary, dev := release.binary, release.startWithRows(1, 1, "heartbeat_interval=500ms")
	// v0.5.0 writes a floor. The third scheduler keeps the command version at 4.
	w = w.withRelease(lastRelease)
	for _, scheduler := range dev.getSchedulers()[:2] {
		killNode(t, *scheduler)
		scheduler.Command[0] = w.binary
		w.startNode(scheduler)
		waitUntilNodeIsReady(t, *scheduler)
		w.waitUntilSchedulersAreRestartable()
	}
	w.runCommand("leader transfer %s", dev.getSchedulers()[0].Name)
	recoverWith := func(binary string, epoch uint64) {
		expected := w.listChunks()[0].SHA256
		for _, scheduler := range dev.getSchedulers() {
			scheduler.Command[0] = binary
		}
		w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
		w.waitForEpoch(epoch)
		assert.Equal(t, expected, w.listChunks()[0].SHA256)
	}
	waitUntil(t, "the archive has a floor", func() bool { return len(listArchiveObjects(t, dev, "floors")) > 0 })
	recoverWith(releasedBinary, 1)

	w.putRows(100, 1)
	floorSegment := listArchiveObjects(t, dev, "log")[0]
	require.NoError(t, os.Remove(listArchiveObjects(t, dev, "checkpoints")[0]))
	waitUntil(t, "a new checkpoint has replaced the log", func() bool { return !slices.Contains(listArchiveObjects(t, dev, "log"), floorSegment) })
	w.upgradeRoles(dev, "origin", "worker", "gateway")
	w.binary = ""
	recoverWith(binaryPath, 2)
	w.putRows(100, 2)
}
