package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestWorkerSurvivesAFullFileSystem(t *testing.T) {
	const fileSystemSize = 1 << 20
	w := newWorkspace(t)
	mountPoint := w.getPath("small")
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	if err := syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=1m"); err != nil {
		testenv.SkipUnlessRequired(t, "mounting a tmpfs is not permitted: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	// A worker gets no download for repair_delay after a disk failure.
	dev := w.startWithRows(1, 1, shortRetention+",repair_delay=10s")
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	killNode(t, worker)
	worker.DataDirectory, worker.Command = mountPoint, append(worker.Command, "--data-dir", mountPoint)
	started := w.startNode(&worker)
	waitUntilHolding(t, worker, buildRows(0, 100, 0))
	waitUntilNodeIsReady(t, worker)

	fillerPath := filepath.Join(mountPoint, "filler")
	require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, fileSystemSize), 0o600), syscall.ENOSPC)
	w.writeFile("rows.jsonl", buildRows(0, 100, 1))
	change := runJSONCommand[struct{ ID uint64 }](w, "chunk put events rows.jsonl --range 0:100 --force")
	waitUntil(t, "the worker logs the full disk", func() bool {
		output, _ := os.ReadFile(started.outputPath)
		return strings.Contains(string(output), "the disk is full")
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
