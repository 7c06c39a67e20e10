package e2e

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

// shortRetention lets a replaced copy be deleted after four seconds.
const shortRetention = "heartbeat_interval=1s,grace_window=3s,max_query_duration=1s"

// startWithRows starts one gateway and workerCount workers, and publishes revision 0 of 100 rows.
func (w workspace) startWithRows(workerCount, replicaCount int, settings string) *devCluster {
	w.t.Helper()
	dev := w.startDev("--workers", strconv.Itoa(workerCount), "--gateways", "1", "--set", settings)
	w.runCommand("dataset create events --replicas %d", replicaCount)
	w.putRows(100, 0)
	return dev
}

// startNode runs the command of a stopped node. The arguments override its own.
func (w workspace) startNode(target *node, arguments ...string) *process {
	started := w.startProcess(slices.Concat(target.Command, arguments)...)
	target.PID = started.Process.Pid
	w.t.Cleanup(func() {
		if text, _ := os.ReadFile(started.outputPath); w.t.Failed() {
			w.t.Logf("the restarted %s ends with:\n%s", target.Name, text[max(0, len(text)-2000):])
		}
	})
	return started
}

// runFailingNode requires the node's command to exit with status 1, and returns its output.
func (w workspace) runFailingNode(target node, arguments ...string) string {
	w.t.Helper()
	return w.runFailingCommand("%s", strings.Join(slices.Concat(target.Command[1:], arguments), " "))
}

// fetchMonitoring returns the status 0 while the node does not listen.
func fetchMonitoring(target node, path string) (status int, body string) {
	response, err := httpClient.Get(strings.TrimSuffix(target.MetricsURL, "/metrics") + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func waitUntilNodeIsReady(t *testing.T, target node) {
	t.Helper()
	waitUntil(t, target.Name+" is ready", func() bool {
		status, _ := fetchMonitoring(target, "/readyz")
		return status == http.StatusOK
	})
}

func waitUntilNotReady(t *testing.T, target node, reason string) {
	t.Helper()
	waitUntil(t, target.Name+" is not ready because of: "+reason, func() bool {
		status, body := fetchMonitoring(target, "/readyz")
		return status == http.StatusServiceUnavailable && strings.Contains(body, reason)
	})
}

// sumMetric adds the node's series that start with chunksched_ and prefix.
func sumMetric(t *testing.T, target node, prefix string) (sum float64) {
	t.Helper()
	status, text := fetchMonitoring(target, "/metrics")
	require.Equal(t, http.StatusOK, status)
	for line := range strings.Lines(text) {
		if fields := strings.Fields(line); strings.HasPrefix(line, "chunksched_"+prefix) {
			value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
			require.NoError(t, err)
			sum += value
		}
	}
	return sum
}

// readCopies returns the content of each chunk file of a worker.
func readCopies(worker node) (contents []string) {
	for _, path := range workerfiles.ListPaths(worker.DataDirectory, "chunks") {
		if content, err := os.ReadFile(path); err == nil {
			contents = append(contents, string(content))
		}
	}
	return contents
}

func waitUntilHolding(t *testing.T, worker node, expected ...string) {
	t.Helper()
	waitUntil(t, worker.Name+" holds exactly the expected copies", func() bool { return slices.Equal(expected, readCopies(worker)) })
}

// listHolders returns the workers that are listed for the first chunk of "events".
func (w workspace) listHolders() (names []string) {
	for _, replica := range w.listChunks()[0].Replicas {
		if replica.State == "listed" {
			names = append(names, replica.Worker)
		}
	}
	return names
}

func (w workspace) waitUntilHolderCount(count int) {
	w.t.Helper()
	waitUntil(w.t, strconv.Itoa(count)+" replicas are listed", func() bool { return len(w.listHolders()) == count })
}

func requireRevision(t *testing.T, gateway node, revision int) {
	t.Helper()
	rows, _, err := fetchRows(gateway, 100)
	require.NoError(t, err)
	require.Equal(t, buildRows(0, 100, revision), rows)
}

// startReaders checks every answer of each gateway until the returned function is called.
func startReaders(t *testing.T, dev *devCluster) (stop func()) {
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	for _, gateway := range dev.listNodes("gateway") {
		readers.Go(func() { assert.NotEmpty(t, readContinuously(t, gateway, 100, &isStopped)) })
	}
	stop = func() { isStopped.Store(true); readers.Wait() }
	t.Cleanup(stop)
	return stop
}

func getAddress(target node) string {
	_, address, _ := strings.Cut(target.URL, "://")
	return address
}

// listenOnLoopback returns a listener that the end of the test closes.
func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// damageFile changes one digit of a row and keeps the size and the modification
// time, as bit rot does. The content stays valid JSON Lines.
func damageFile(t *testing.T, pattern string) {
	paths, _ := filepath.Glob(pattern)
	require.Len(t, paths, 1)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.Chmod(paths[0], 0o644))
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("9"), info.Size()-3)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(paths[0], info.ModTime(), info.ModTime()))
}

func damageCopy(t *testing.T, worker node) {
	damageFile(t, filepath.Join(worker.DataDirectory, "chunks", "*"))
}

func TestEachRoleLogsTheSignalThatStopsIt(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	for _, name := range []string{"gateway-1", "worker-1", "scheduler-1", "origin"} {
		target := dev.getNode(name)
		killNode(t, target)
		started := w.startNode(&target)
		waitUntilNodeIsReady(t, target)
		started.stop(t, syscall.SIGTERM)
		assert.True(t, started.hasOutput(`msg=stopping cause="terminated signal received"`), name)
	}
}
