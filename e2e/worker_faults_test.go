package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

func (w workspace) waitUntilStatusNames(text string) {
	w.t.Helper()
	waitUntil(w.t, "status has "+text, func() bool {
		output, _, _ := w.tryCommand("status")
		return strings.Contains(output, text)
	})
}

func (w workspace) waitUntilStatusLacks(text string) {
	w.t.Helper()
	waitUntil(w.t, "status lacks "+text, func() bool {
		output, _, _ := w.tryCommand("status")
		return output != "" && !strings.Contains(output, text)
	})
}

func TestWorkerWithVanishedDirectoriesIsReplacedUntilTheyReturn(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 2, "heartbeat_interval=1s")
	broken, stopReaders := dev.getNode(w.listHolders()[0]), startReaders(t, dev)
	directories := []string{"chunks", "metadata", "partial", "resume", "trees"}
	for _, name := range directories {
		require.NoError(t, os.RemoveAll(filepath.Join(broken.DataDirectory, name)))
	}
	// This change needs every worker, so the broken one has to use its disk.
	w.runCommand("dataset create everywhere --replicas 3")
	w.writeFile("other.jsonl", buildRows(0, 10, 7))
	w.runCommand("chunk put everywhere other.jsonl --range 0:10")
	w.waitUntilStatusNames("disk error: rename")
	w.putRows(100, 1)
	assert.NotContains(t, w.listHolders(), broken.Name)

	for _, name := range directories {
		require.NoError(t, os.MkdirAll(filepath.Join(broken.DataDirectory, name), 0o755))
	}
	w.runCommand("change status 2 --wait")
	w.waitUntilStatusLacks("no such file or directory")
	stopReaders()
}

func TestHungFileOperationDelaysNoOtherWorker(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 1, "heartbeat_interval=1s")
	hung, spare := dev.getNode(w.listHolders()[0]), dev.getNode("worker-1")
	if spare.Name == hung.Name {
		spare = dev.getNode("worker-2")
	}
	w.runCommand("node drain %s", spare.Name)
	// Opening a named pipe without a writer blocks, as on a hung disk.
	pipePath := filepath.Join(hung.DataDirectory, "resume", strconv.Itoa(w.listChunks()[0].Version+1))
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	w.writeFile("rows.jsonl", buildRows(0, 100, 1))
	w.runCommand("chunk put events rows.jsonl --range 0:100 --force")
	w.waitUntilStatusNames("has not returned")
	requireRevision(t, dev.getNode("gateway-1"), 0)

	w.runCommand("node undrain %s", spare.Name)
	w.runCommand("change status 2 --wait")
	assert.Equal(t, []string{spare.Name}, w.listHolders())

	pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, pipe.Close())
	waitUntilNodeIsReady(t, hung)
	w.waitUntilStatusLacks("has not returned")
}

func TestDrainCopiesFromPeersAndNotFromOrigin(t *testing.T) {
	const rowCount = 20_000
	w := newWorkspace(t)
	cluster, _ := w.openCluster(localcluster.Config{})
	drained := addNode(t, cluster, newWorkerSpec())
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 2")
	w.putRows(rowCount, 0)
	// It joins now, because it could otherwise replace a slow first download, from the origin.
	receiver := addNode(t, cluster, newWorkerSpec())
	w.runCommand("node drain %s", drained.Name)
	expected := buildRows(0, rowCount, 0)
	waitUntilHolding(t, receiver, expected)
	assert.EqualValues(t, len(expected), sumMetric(t, receiver, `worker_downloaded_bytes_total{source="peer"}`))
	assert.Zero(t, sumMetric(t, receiver, `worker_download_requests_total{source="origin"}`))
}
