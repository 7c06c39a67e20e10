package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/disk"
)

func TestWorkerRecoversFromAnOldAndAnEmptyDisk(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s,grace_window=3s,max_query_duration=5s")
	worker, stopReaders := dev.getNode("worker-1"), startReaders(t, dev)
	killNode(t, worker)
	require.NoError(t, exec.Command("cp", "-a", worker.DataDirectory, w.getPath("old")).Run())
	w.startNode(&worker)
	w.putRows(100, 1)

	for _, replacement := range []string{"old", "empty"} {
		require.NoError(t, os.MkdirAll(w.getPath(replacement), 0o700))
		killNode(t, worker)
		require.NoError(t, os.RemoveAll(worker.DataDirectory))
		require.NoError(t, os.Rename(w.getPath(replacement), worker.DataDirectory))
		w.startNode(&worker)
		waitUntilHolding(t, worker, buildRows(0, 100, 1))
		w.waitUntilHolderCount(2)
	}
	stopReaders()
	killNode(t, dev.getNode("worker-2"))
	requireRevision(t, dev.getNode("gateway-1"), 1)
}

func TestBitRotIsUnlistedAndRepaired(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	verifyRepair := func(provokeDetection func()) {
		w.runCommand("pause downloads")
		damageCopy(t, worker)
		waitUntil(t, "the damage is found", func() bool {
			provokeDetection()
			return sumMetric(t, worker, "worker_corrupt_copies_total") == 1
		})
		w.waitUntilHolderCount(1)
		require.Equal(t, []string{"worker-2"}, w.listHolders())
		w.runCommand("resume downloads")
		w.waitUntilHolderCount(2)
		require.Equal(t, []string{buildRows(0, 100, 0)}, readCopies(worker))
	}
	verifyRepair(func() { requireRevision(t, gateway, 0) })

	// The gateway's test reads could find the damage first.
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGSTOP))
	killNode(t, worker)
	w.startNode(&worker, "--scrub-interval", "50ms")
	waitUntilNodeIsReady(t, worker)
	verifyRepair(func() {})
	assert.Zero(t, sumMetric(t, worker, "worker_requests_total"), "the scrub, and no read, found the damage")
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGCONT))

	w.runCommand("pause downloads")
	damageCopy(t, worker)
	damageCopy(t, dev.getNode("worker-2"))
	_, _, err := fetchRows(gateway, 100)
	require.ErrorContains(t, err, "chunk_unavailable")
	w.waitUntilHolderCount(0)
	w.runCommand("resume downloads")
	w.waitUntilHolderCount(2)
	assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events --from 0 --to 100 --min-snapshot %d", w.getStatus().Snapshot))
}

func TestEngineAnswerFromARottenCopyNeverReachesTheClient(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content, err := os.ReadFile(request.URL.Query().Get("path"))
		assert.NoError(t, err)
		_, _ = writer.Write(content)
	}))
	defer engine.Close()
	worker := dev.getNode("worker-1")
	killNode(t, worker)
	w.startNode(&worker, "--engine-url", engine.URL)
	waitUntilNodeIsReady(t, worker)
	runQuery := func() (int, string) {
		response, err := httpClient.Post(dev.getNode("gateway-1").URL+"/v1/datasets/events/query?from=0&to=100&require_agreement=false", "text/plain", nil)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(body)
	}
	_, body := runQuery()
	require.Equal(t, buildRows(0, 100, 0), body)
	w.runCommand("pause downloads")
	damageCopy(t, worker)
	status, body := runQuery()
	assert.Equal(t, http.StatusServiceUnavailable, status, body)
}

func TestWorkerAtItsCapacityKeepsItsCopies(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, shortRetention)
	worker := dev.getNode("worker-1")
	w.runCommand("worker set --data-dir %s --capacity 10kB", worker.DataDirectory)
	waitUntil(t, "the scheduler knows the capacity", func() bool { return strings.Contains(w.runCommand("node list"), "10 kB") })
	w.writeFile("large.jsonl", buildRows(100, 1000, 0))
	assert.Contains(t, w.runFailingCommand("chunk put events large.jsonl --range 100:1000 --wait --timeout 3s"), "stays submitted")
	assert.Equal(t, []string{buildRows(0, 100, 0)}, readCopies(worker))

	w.runCommand("worker set --data-dir %s --capacity 1GB", worker.DataDirectory)
	w.runCommand("change status 2 --wait")
	assert.Equal(t, buildRows(0, 1000, 0), w.runCommand("query events --from 0 --to 1000"))
}

func TestWorkerDirectoryRefusesASecondProcessAndAnotherCluster(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, shortRetention)
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	assert.Contains(t, w.runFailingNode(worker, "--listen", "127.0.0.1:0", "--metrics-listen", "127.0.0.1:0"), "in use by another process")
	requireRevision(t, gateway, 0)

	schedulers := dev.listNodes("scheduler")
	w.runCommand("init --dir other --schedulers %s,%s,%s", getAddress(schedulers[0]), getAddress(schedulers[1]), getAddress(schedulers[2]))
	token := strings.TrimSpace(w.runCommand("token create --dir other --role worker --name worker-1"))
	killNode(t, worker)
	assert.Contains(t, w.runFailingNode(worker, "--join", token), "belongs to another cluster")
	assert.Contains(t, w.runFailingNode(worker, "--join", token, "--data-dir", "empty"), "belongs to another cluster")

	w.startNode(&worker)
	waitUntilNodeIsReady(t, worker)
	requireRevision(t, gateway, 0)
	assert.Zero(t, sumMetric(t, worker, "worker_downloaded_bytes_total"))
}

func TestWorkerKeepsItsCopiesWhenItsOtherFilesAreDamaged(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	worker := dev.getNode("worker-1")
	for _, name := range []string{"credentials/node.pem", "worker.json", "store.json"} {
		killNode(t, worker)
		path := filepath.Join(worker.DataDirectory, name)
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		assert.Contains(t, w.runFailingNode(worker), filepath.Base(name))
		require.NoError(t, os.Remove(path))
		if name == "store.json" { // Without its cluster ID, only hashes identify the copies.
			require.NoError(t, os.Rename(worker.DataDirectory, w.getPath("old")))
			worker.Command = append(worker.Command, "--adopt", w.getPath("old", "chunks"))
		}
		w.startNode(&worker)
		waitUntilNodeIsReady(t, worker)
		waitUntilHolding(t, worker, buildRows(0, 100, 0))
		assert.Zero(t, sumMetric(t, worker, "worker_downloaded_bytes_total"), name)
	}
}

func TestMarkDeadRepairsALostWorkerAtOnce(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 2, "heartbeat_interval=1s,repair_delay=1h")
	lost, stopReaders := w.listHolders()[0], startReaders(t, dev)
	killNode(t, dev.getNode(lost))
	waitUntil(t, "the worker is suspect", func() bool { return regexp.MustCompile(lost + " .*suspect").MatchString(w.runCommand("node list")) })
	w.runCommand("node mark-dead %s", lost)
	waitUntil(t, "two other workers are listed", func() bool {
		return len(slices.DeleteFunc(w.listHolders(), func(name string) bool { return name == lost })) == 2
	})
	stopReaders()
}

func TestWorkerWhoseDiskIsFullBeforeItJoinsWaitsForSpace(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs prlimit")
	}
	w := newWorkspace(t)
	worker := w.startDev("--workers", "1", "--gateways", "1").getNode("worker-1")
	killNode(t, worker)
	require.NoError(t, os.RemoveAll(worker.DataDirectory))
	restarted := w.startProcess(append([]string{"sh", "-c", `ulimit -S -f 0 && exec "$@"`, "sh"}, worker.Command...)...)
	waitUntil(t, "the worker has tried to write", func() bool { _, err := os.Stat(worker.DataDirectory); return err == nil })
	time.Sleep(time.Second)
	restarted.requireRunning(t)
	require.NoError(t, disk.SetFull(restarted.Process.Pid, false))
	waitUntilNodeIsReady(t, worker)
}
