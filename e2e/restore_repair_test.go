package e2e

import (
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutRepairsTheObjectThatARestoreWaitsFor(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, shortRetention)
	w.runCommand("backup cluster.backup")
	objectPath := w.getPath("cluster/data/origin/objects/events", path.Base(w.listChunks()[0].URL))
	content, err := os.ReadFile(objectPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(w.getPath("original.jsonl"), content, 0o600))
	require.NoError(t, os.WriteFile(objectPath, make([]byte, len(content)), 0o600))
	worker := dev.getNode("worker-1")
	killNode(t, worker)
	require.NoError(t, os.RemoveAll(worker.DataDirectory))
	w.runCommand("restore cluster.backup")
	w.startNode(&worker)
	waitUntil(t, "the restore waits for the object", func() bool {
		return strings.Contains(w.runCommand("status"), "an object is missing or wrong")
	})
	w.runCommand("pause downloads")
	repair := runJSONCommand[changeStatus](w, "chunk put events original.jsonl --range 0:100")
	require.Contains(t, w.runFailingCommand("change status %d --wait --timeout 5s", repair.ID), "which not every gateway serves yet")
	w.runCommand("resume downloads")
	w.runCommand("change status %d --wait", repair.ID)
	require.False(t, w.getStatus().Restoring)
	require.Equal(t, string(content), w.runCommand("query events"))
	require.Equal(t, []string{worker.Name}, w.listHolders())
}
