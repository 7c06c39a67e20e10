package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWorkerDownloadsFromAPeerWhenTheOriginIsDown(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	worker, peer := dev.getNode("worker-1"), dev.getNode("worker-2")
	killNode(t, dev.getNode("origin"))
	killNode(t, worker)
	require.NoError(t, os.RemoveAll(worker.DataDirectory))
	w.startNode(&worker)
	expected := buildRows(0, 100, 0)
	waitUntilHolding(t, worker, expected)
	assert.EqualValues(t, len(expected), sumMetric(t, worker, `worker_downloaded_bytes_total{source="peer"}`))
	assert.EqualValues(t, len(expected), sumMetric(t, peer, "worker_peer_bytes_total"))
}

func TestUnreachableWorkerCountsTowardNoFloor(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	// A relay would make the worker reachable.
	killNode(t, gateway)
	gateway.Command = gateway.Command[:slices.Index(gateway.Command, "--relay-listen")]
	w.startNode(&gateway)
	waitUntilNodeIsReady(t, gateway)
	otherServer := httptest.NewServer(http.NotFoundHandler())
	defer otherServer.Close()
	for _, address := range []string{otherServer.Listener.Addr().String(), getAddress(dev.getNode("worker-2"))} {
		killNode(t, worker)
		w.startNode(&worker, "--advertise-address", address)
		waitUntilNotReady(t, worker, "cannot reach the advertised address "+address)
	}
	assert.Contains(t, w.runCommand("worker status --data-dir %s", worker.DataDirectory), "--advertise-address")
	assert.Regexp(t, "worker-1 .*unreachable", w.runCommand("node list"))
	waitUntil(t, "the chunk is below its floor", func() bool { return w.getStatus().ChunksBelowFloor == 1 })
	w.writeFile("rows.jsonl", buildRows(0, 100, 1))
	assert.Contains(t, w.runFailingCommand("chunk put events rows.jsonl --range 0:100 --force --wait --timeout 3s"), "stays submitted")
	assert.Equal(t, []string{buildRows(0, 100, 0)}, readCopies(worker))
	requireRevision(t, dev.getNode("gateway-1"), 0)

	killNode(t, worker)
	w.startNode(&worker)
	w.runCommand("change status 2 --wait")
	requireRevision(t, dev.getNode("gateway-1"), 1)
}

func TestRepeatedPutRecoversFromAWrongObject(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "heartbeat_interval=1s")
	w.runCommand("dataset create events --replicas 1")
	w.runCommand("pause downloads")
	w.writeFile("rows.jsonl", buildRows(0, 100, 0))
	w.runCommand("chunk put events rows.jsonl --range 0:100 --force")
	objects := filepath.Join(dev.getNode("origin").DataDirectory, "objects", "events")
	damageFile(t, filepath.Join(objects, "*"))
	w.runCommand("resume downloads")
	_, stderr, err := w.tryCommand("change status 1 --wait")
	require.Error(t, err)
	require.Contains(t, stderr, "SHA-256")

	w.uploadRows(100, 0)
	requireRevision(t, dev.getNode("gateway-1"), 0)
	published := w.listChunks()[0]
	assert.Contains(t, published.URL, published.SHA256+"-1.")
	paths, _ := filepath.Glob(filepath.Join(objects, published.SHA256+".*"))
	require.Len(t, paths, 1)
	wrongObject, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	assert.NotEqual(t, buildRows(0, 100, 0), string(wrongObject), "no object is ever replaced")
	w.putRows(100, 0)
	assert.Equal(t, published, w.listChunks()[0], "a rerun changes nothing")
}
