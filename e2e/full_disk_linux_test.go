package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkerSurvivesAFullFileSystem(t *testing.T) {
	const fileSystemSize = 1 << 20
	w := newWorkspace(t)
	mountPoint := w.getPath("small")
	mountDisk(t, mountPoint, "size=1m")
	// A worker gets no download for repair_delay after a disk failure.
	dev := w.startWithRows(1, 1, shortRetention+",repair_delay=10s")
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	w.moveWorker(&worker, mountPoint)
	waitUntilHolding(t, worker, buildRows(0, 100, 0))
	waitUntilNodeIsReady(t, worker)

	fillerPath := filepath.Join(mountPoint, "filler")
	require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, fileSystemSize), 0o600), syscall.ENOSPC)
	w.writeFile("rows.jsonl", buildRows(0, 100, 1))
	change := runJSONCommand[struct{ ID uint64 }](w, "chunk put events rows.jsonl --range 0:100 --force")
	waitUntil(t, "the worker counts for no further space", func() bool {
		status := runJSONCommand[struct {
			UsableCapacity int64 `json:"usable_capacity"`
			UsedBytes      int64 `json:"used_bytes"`
		}](w, "worker status --data-dir %s", mountPoint)
		return status.UsableCapacity <= status.UsedBytes
	})
	requireRevision(t, gateway, 0)

	w.runCommand("worker set --data-dir %s --upload-limit 50MB/s", mountPoint)
	killNode(t, worker)
	// Without its reserve, the worker cannot store the new capacity.
	require.NoError(t, os.Rename(filepath.Join(mountPoint, "worker.reserve"), fillerPath+".reserve"))
	require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, fileSystemSize), 0o600), syscall.ENOSPC)
	worker.Command = append(worker.Command, "--capacity", "900kB")
	w.startNode(&worker)
	waitUntilNodeIsReady(t, worker)
	requireRevision(t, gateway, 0)

	require.NoError(t, os.Remove(fillerPath))
	w.runCommand("change status %d --wait", change.ID)
	requireRevision(t, gateway, 1)
}
