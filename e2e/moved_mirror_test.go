package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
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
	w.loseSchedulerDisksAndArchive(dev)
	w.runCommand("restore cluster.backup")
	assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events --min-snapshot %d", w.getStatus().Snapshot))
}
