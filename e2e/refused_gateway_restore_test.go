package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForcedRestoreNamesTheGatewayThatItWaitsFor(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup source.backup")
	scheduler, flag := w.startCopy(dev, t.TempDir(), func(node) string { return t.TempDir() })
	waitUntilNodeIsReady(t, scheduler)
	w.runCommand("restore source.backup --as-copy %s", flag)
	w.runCommand("backup copy.backup %s", flag)

	restore := w.startProcess(binaryPath, "restore", "copy.backup", "--force")
	waitUntil(t, "the command names the remedy", func() bool { return restore.hasOutput("stop each gateway of a replaced cluster") })
	killNode(t, dev.listNodes("gateway")[0])
	waitUntil(t, "the command has exited", func() bool {
		select {
		case <-restore.exited:
			return true
		default:
			return false
		}
	})
	require.True(t, restore.ProcessState.Success())
}
