package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// mountDisk mounts a tmpfs until the end of the test.
func mountDisk(t *testing.T, mountPoint, options string) {
	require.NoError(t, os.MkdirAll(mountPoint, 0o700))
	if err := syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, options); err != nil {
		testenv.SkipUnlessRequired(t, "mounting a tmpfs is not permitted: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) }) // The test may have unmounted it.
}

func waitForOutput(t *testing.T, started *process, text string) {
	waitUntil(t, "the output has "+text, func() bool {
		output, _ := os.ReadFile(started.outputPath)
		return strings.Contains(string(output), text)
	})
}

// moveWorker restarts a worker with another data directory.
func (w workspace) moveWorker(worker *node, dataDirectory string) *process {
	killNode(w.t, *worker)
	worker.DataDirectory, worker.Command = dataDirectory, append(worker.Command, "--data-dir", dataDirectory)
	return w.startNode(worker)
}

func TestWorkerCountsOnlyForTheSpaceOfItsFileSystem(t *testing.T) {
	const diskSize, chunkCount = 4 << 20, 16
	w := newWorkspace(t)
	mountPoint := w.getPath("disk")
	mountDisk(t, mountPoint, fmt.Sprint("size=", diskSize))
	dev := w.startDev("--workers", "2", "--gateways", "1", "--capacity", "8MB", "--set", shortRetention)
	worker := dev.getNode("worker-1")
	started := w.moveWorker(&worker, mountPoint)
	waitUntilNodeIsReady(t, worker)
	waitForOutput(t, started, "instead of 8.0 MB")
	assert.Regexp(t, `warning +the capacity is \d.\d MB instead of 8.0 MB`, w.runCommand("worker status --data-dir %s", mountPoint))
	assert.Regexp(t, `worker-1 .* lacks space for the 8.0 MB`, w.runCommand("node list"))

	// The chunks have more bytes than twice the disk, which equal capacities would give it.
	w.runCommand("dataset create blobs --replicas 1")
	for index := range chunkCount {
		w.writeFile("blob", strings.Repeat(fmt.Sprintf("%08d", index), 540_000/8))
		w.runCommand("chunk put blobs blob --format opaque --range %d:%d --wait", index, index+1)
	}
	getFreeBytes := func() int {
		var status syscall.Statfs_t
		require.NoError(t, syscall.Statfs(mountPoint, &status))
		return int(status.Bavail) * int(status.Bsize)
	}
	assert.Greater(t, getFreeBytes(), diskSize/25)
	copyCount := len(readCopies(worker))
	require.Positive(t, copyCount)

	// Another program takes all the space, so the worker frees its reserve.
	fillerPath := filepath.Join(mountPoint, "filler")
	require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, diskSize), 0o600), syscall.ENOSPC)
	waitUntil(t, "the worker has shed a copy", func() bool { return getFreeBytes() > diskSize/25 })
	require.NoError(t, os.Remove(fillerPath))

	require.NoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", syscall.MS_REMOUNT, "size=32m"))
	waitUntil(t, "the worker has its whole capacity", func() bool { return !strings.Contains(w.runCommand("node list"), "lacks space") })
	output, err := os.ReadFile(started.outputPath)
	require.NoError(t, err)
	assert.Equal(t, 1, strings.Count(string(output), "msg=ready"), "a new capacity keeps the session")
	assert.NotContains(t, string(output), "the disk is full")
}

func TestWorkerWaitsForItsUnmountedDisk(t *testing.T) {
	w := newWorkspace(t)
	disk, mountPoint := w.getPath("disk"), w.getPath("mnt")
	mountDisk(t, disk, "size=16m")
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	require.NoError(t, syscall.Mount(disk, mountPoint, "", syscall.MS_BIND, ""))
	t.Cleanup(func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) })
	dev := w.startWithRows(1, 1, shortRetention)
	worker := dev.getNode("worker-1")
	started := w.moveWorker(&worker, filepath.Join(mountPoint, "chunksched", "worker"))
	waitUntilHolding(t, worker, buildRows(0, 100, 0))
	restartWithoutDisk := func() {
		started.stop(t, syscall.SIGTERM)
		require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH))
		started = w.startNode(&worker)
		waitForOutput(t, started, "a disk at "+mountPoint+", where none is mounted")
		assert.Empty(t, readCopies(worker))
	}

	restartWithoutDisk()
	require.NoError(t, syscall.Mount(disk, mountPoint, "", syscall.MS_BIND, ""))
	waitUntilNodeIsReady(t, worker)
	requireRevision(t, dev.getNode("gateway-1"), 0)
	assert.Zero(t, sumMetric(t, worker, "chunksched_worker_created_copies_total"))

	// A replacement is mounted at the same path.
	restartWithoutDisk()
	mountDisk(t, mountPoint, "size=16m")
	waitUntilHolding(t, worker, buildRows(0, 100, 0))
	waitForOutput(t, started, "its data directory is new")
}
