package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBackupFillsSchedulersThatListAMovedMirror(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	mirror := httptest.NewServer(http.FileServer(http.Dir(t.TempDir())))
	t.Cleanup(mirror.Close)
	for _, scheduler := range dev.getSchedulers() {
		scheduler.Command = append(scheduler.Command, "--origin", mirror.URL+"/new", "--origin", mirror.URL+"/old="+mirror.URL+"/new")
	}
	// The credentials keep cluster-id, without which the search ignores every failure.
	waitUntil(t, "each scheduler has stored cluster-id", func() bool { return len(w.listFormerClusterFiles()) == len(dev.getSchedulers()) })
	dev.killSchedulers(t)
	require.NoError(t, os.RemoveAll(w.getArchiveDirectory()))
	w.startSchedulers(dev.getSchedulers(), os.RemoveAll)
	for _, scheduler := range dev.getSchedulers() {
		waitUntilNodeIsReady(t, *scheduler)
	}
	w.runCommand("restore cluster.backup")
	assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events --min-snapshot %d", w.getStatus().Snapshot))
}
