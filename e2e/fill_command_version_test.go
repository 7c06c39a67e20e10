package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFillWaitsForTheUpgradeOfEveryRunningScheduler(t *testing.T) {
	w := newWorkspace(t)
	release := w.withRelease("14252be6")
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	schedulers := dev.getSchedulers()
	schedulers[2].Command[0] = release.binary
	w.loseSchedulerDisksAndArchive(dev)
	w.waitUntilSchedulersAreRestartable()
	w.runCommand("leader transfer %s", schedulers[0].Name)
	require.Contains(t, w.runFailingCommand("restore cluster.backup --force"), "upgrade "+schedulers[2].Name+" first")
	require.Equal(t, 4, w.getCommandVersion())

	// A scheduler that is down delays no fill.
	killNode(t, *schedulers[2])
	w.runCommand("restore cluster.backup")
	requireRevision(t, dev.getNode("gateway-1"), 0)
}
