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
	_, stderr, err := w.tryCommand("chunk put events original.jsonl --range 0:100")
	require.NoError(t, err, "the put was refused: %s", stderr)
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	waitUntil(t, "the gateway serves the repaired chunk", func() bool {
		rows, _, err := w.tryCommand("query events")
		return err == nil && rows == string(content)
	})
	require.Equal(t, []string{worker.Name}, w.listHolders())
}
