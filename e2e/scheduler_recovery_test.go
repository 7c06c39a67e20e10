package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
)

// retentionMargin is longer than the retention of shortRetention.
const retentionMargin = 6 * time.Second

func (w workspace) waitUntilSchedulersRecover() {
	w.t.Helper()
	waitUntil(w.t, "each scheduler is safe to restart", func() bool {
		schedulers := w.getStatus().Schedulers
		return schedulers[0].SafeToRestart && schedulers[1].SafeToRestart && schedulers[2].SafeToRestart
	})
}

// importLargeChange pauses downloads, and submits one change of 2 kB for each chunk to the dataset "filler".
// Its objects are missing, which fails it after 30 cycles, so it also makes those long.
func (w workspace) importLargeChange(dev *devCluster, chunkCount int) {
	var manifest strings.Builder
	for key := range chunkCount {
		fmt.Fprintf(&manifest, "%d,%d,%s/%s,1,%064x\n", key, key+1, dev.getNode("origin").URL, strings.Repeat("x", 1900), key)
	}
	w.writeFile("large.csv", manifest.String())
	w.runCommand("pause downloads")
	w.runCommand("dataset create filler --replicas 1")
	w.runCommand("config set cycle=3s")
	w.runCommand("chunk import filler large.csv --atomic")
}

// compactLog submits and cancels a change that exceeds the log's limit of 32 MiB.
func (w workspace) compactLog(dev *devCluster) {
	cycle := strings.TrimSpace(w.runCommand("config get cycle"))
	w.importLargeChange(dev, 18_000)
	w.runCommand("change cancel 2")
	w.runCommand("config set cycle=%s", cycle)
	w.runCommand("resume downloads")
	for _, scheduler := range dev.listNodes("scheduler") {
		waitUntil(w.t, scheduler.Name+" has compacted its log", func() bool {
			paths, _ := filepath.Glob(filepath.Join(scheduler.DataDirectory, "snapshots", "*[0-9]", "state.bin"))
			return len(paths) > 0
		})
	}
}

func TestLostSchedulerIsReplacedAtANewAddressAfterCompaction(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=2s")
	stopReaders := startReaders(t, dev)
	w.compactLog(dev)
	lost := dev.getNode(w.getStatus().Leader)
	killNode(t, lost)
	require.NoError(t, os.RemoveAll(lost.DataDirectory))
	w.putRows(100, 1)

	address := portstest.ReserveAddress(t)
	w.startNode(&lost, "--listen", address, "--advertise-address", address)
	w.waitUntilSchedulersRecover()
	assert.Regexp(t, lost.Name+" +"+address, w.runCommand("status"))
	assert.Equal(t, lost.Name, runJSONCommand[clusterStatus](w, "leader transfer %s", lost.Name).Leader)
	assert.Contains(t, w.runCommand("change list filler"), "cancelled")
	w.putRows(100, 2)

	// The replacement is now part of every quorum.
	for _, scheduler := range dev.listNodes("scheduler") {
		if scheduler.Name != lost.Name {
			killNode(t, scheduler)
			break
		}
	}
	w.putRows(100, 3)
	stopReaders()
	assert.Equal(t, buildRows(0, 100, 3), w.runCommand("query events --from 0 --to 100 --min-snapshot %d", w.getStatus().Snapshot))
}

func TestSchedulerOnAnOldDiskAndALaggingOneLoseNoChange(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	first, second, third := dev.getNode("scheduler-1"), dev.getNode("scheduler-2"), dev.getNode("scheduler-3")
	stopReaders := startReaders(t, dev)
	killNode(t, first)
	require.NoError(t, os.CopyFS(w.getPath("old"), os.DirFS(first.DataDirectory)))
	w.startNode(&first)
	w.waitUntilSchedulersRecover()

	// Revision 1 commits on the first two only. Then the first forgets it, and the second stops.
	require.NoError(t, syscall.Kill(third.PID, syscall.SIGSTOP))
	w.putRows(100, 1)
	killNode(t, first)
	killNode(t, second)
	require.NoError(t, os.RemoveAll(first.DataDirectory))
	require.NoError(t, os.Rename(w.getPath("old"), first.DataDirectory))
	killNode(t, third) // Unlike SIGCONT, a restart discards the entries in its socket buffers.
	w.startNode(&first)
	w.startNode(&third)
	w.waitForEpoch(1)
	assert.Equal(t, 2, w.listChunks()[0].Version)

	w.startNode(&second)
	w.waitUntilSchedulersRecover()
	assert.Equal(t, 2, w.listChunks()[0].Version)
	w.putRows(100, 2)
	stopReaders()
}

func TestClusterThatWasBootstrappedAnewDeletesNothingAndIsRestored(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s,grace_window=3s,max_query_duration=2s")
	w.runCommand("backup state.backup")
	gateway := dev.getNode("gateway-1")
	killNode(t, gateway)
	w.startNode(&gateway, "--serve-stale")
	waitUntilNodeIsReady(t, gateway)
	stopReaders := startReaders(t, dev)
	w.loseSchedulerDisksAndArchive(dev)
	worker := dev.getNode("worker-1")
	waitUntilNotReady(t, worker, "cluster")
	killNode(t, worker)
	w.startNode(&worker)
	waitUntilNotReady(t, worker, "cluster")
	time.Sleep(retentionMargin)
	assert.NotContains(t, w.runCommand("node list"), "worker-1")
	assert.Equal(t, []string{buildRows(0, 100, 0)}, readCopies(worker))

	w.runCommand("restore state.backup")
	waitUntilNodeIsReady(t, worker)
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	w.waitUntilHolderCount(2)
	assert.Zero(t, sumMetric(t, worker, "worker_downloaded_bytes_total"))
	w.putRows(100, 1)
	stopReaders()
	assert.Equal(t, buildRows(0, 100, 1), w.runCommand("query events --from 0 --to 100 --min-snapshot %d", w.getStatus().Snapshot))
}
