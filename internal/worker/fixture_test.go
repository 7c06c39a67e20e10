package worker

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const waitTimeout = 30 * time.Second

// fixture is a scripted scheduler and an HTTP origin that serves a directory.
type fixture struct {
	t               testing.TB
	cluster         *pkitest.Cluster
	scheduler       *scriptedScheduler
	gateway         *http.Client
	originURL       string
	originDirectory string

	mutex    sync.Mutex
	requests []*http.Request
	// intercept, if set, can answer a request in place of the origin.
	intercept func(writer http.ResponseWriter, request *http.Request) bool
}

func newFixture(t testing.TB) *fixture {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	f := &fixture{t: t, cluster: pkitest.New(t), originDirectory: t.TempDir()}
	f.scheduler = startScheduler(t, f.cluster)
	f.gateway = pkitest.NewHTTPClient(t, f.cluster.Issue(pki.RoleGateway, "gateway"), pki.RoleWorker, "")
	server := httptest.NewServer(http.HandlerFunc(f.serveOrigin))
	t.Cleanup(server.Close)
	f.originURL = server.URL
	return f
}

func (f *fixture) serveOrigin(writer http.ResponseWriter, request *http.Request) {
	f.mutex.Lock()
	f.requests = append(f.requests, request)
	intercept := f.intercept
	f.mutex.Unlock()
	if intercept == nil || !intercept(writer, request) {
		http.FileServer(http.Dir(f.originDirectory)).ServeHTTP(writer, request)
	}
}

func (f *fixture) interceptOrigin(intercept func(http.ResponseWriter, *http.Request) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.intercept = intercept
}

// takeRequests returns the origin's requests since the last call.
func (f *fixture) takeRequests() []*http.Request {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	requests := f.requests
	f.requests = nil
	return requests
}

// takeLowestOffset returns the lowest start among takeRequests, because concurrent ranges arrive in any order.
func (f *fixture) takeLowestOffset() int64 {
	requests := f.takeRequests()
	offsets := make([]int64, len(requests))
	for index, request := range requests {
		_, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offsets[index])
		require.NoError(f.t, err)
	}
	return slices.Min(offsets)
}

// addObject stores random bytes in the origin, and registers them as version after
// applying edits to the chunk.
func (f *fixture) addObject(version uint64, size int, edits ...func(*pb.ChunkSpec)) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(version)}).Read(data)
	f.addData(version, data, edits...)
	return data
}

func formatSHA256(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (f *fixture) addData(version uint64, data []byte, edits ...func(*pb.ChunkSpec)) {
	name := strconv.FormatUint(version, 10)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.originDirectory, name), data, 0o644))
	chunk := &pb.ChunkSpec{
		End: 1, Url: f.originURL + "/" + name, Size: int64(len(data)), Format: pb.ChunkFormat_CHUNK_FORMAT_OPAQUE,
		Sha256: formatSHA256(data), Root: fmt.Sprintf("%x", blake3.Sum256(data)),
	}
	for _, edit := range edits {
		edit(chunk)
	}
	f.scheduler.commitChange(func() { f.scheduler.orders[version] = &pb.DownloadOrder{Chunk: chunk, KeyField: "key"} })
}

type testWorker struct {
	*fixture
	name    string
	config  Config
	control *ControlClient
	stop    func()
}

func (f *fixture) createWorker(name string) *testWorker {
	// The path is too long for a socket address.
	directory := filepath.Join(f.t.TempDir(), fmt.Sprintf("%0100d", 0))
	return &testWorker{fixture: f, name: name, control: NewControlClient(directory), config: Config{
		DataDirectory: directory, JoinToken: f.cluster.CreateToken(pki.RoleWorker, name, f.scheduler.address),
		ListenAddress: "127.0.0.1:0", Capacity: 10 << 20, DownloadBudget: 2 << 20, Logger: slog.New(slog.NewTextHandler(f.t.Output(), nil)),
	}}
}

func (w *testWorker) startProcess() *testWorker {
	ctx, cancel := context.WithCancel(context.Background())
	stopped, config := make(chan error, 1), w.config
	go func() { stopped <- Run(ctx, config) }()
	w.stop = sync.OnceFunc(func() {
		w.gateway.CloseIdleConnections()
		cancel()
		assert.NoError(w.t, <-stopped)
	})
	w.t.Cleanup(w.stop)
	w.waitForStatus(func(*Status) bool { return true })
	return w
}

func (w *testWorker) waitUntil(condition func() bool) {
	w.t.Helper()
	require.Eventually(w.t, condition, waitTimeout, 5*time.Millisecond)
}

func (w *testWorker) waitForStatus(accept func(*Status) bool) (status *Status) {
	w.t.Helper()
	w.waitUntil(func() bool {
		var err error
		status, err = w.control.GetStatus(context.Background(), true)
		return err == nil && accept(status)
	})
	return status
}

func (w *testWorker) waitForReport(accept func(*pb.WorkerReport) bool) (report *pb.WorkerReport) {
	w.t.Helper()
	w.waitUntil(func() bool {
		report = w.scheduler.copyRecord(w.name).report
		return report != nil && accept(report)
	})
	return report
}

func (w *testWorker) setState(version uint64, state pb.ReplicaState) {
	w.scheduler.setEntry(w.name, &pb.AssignmentEntry{Version: version, State: state})
}

func (w *testWorker) waitUntilComplete(version uint64) {
	w.t.Helper()
	w.waitForReport(func(report *pb.WorkerReport) bool { return slices.Contains(report.Complete, version) })
}

func (w *testWorker) placeReplica(version uint64) {
	w.t.Helper()
	w.setState(version, stateAssigned)
	w.waitUntilComplete(version)
	w.setState(version, stateListed)
	w.waitForReport(func(report *pb.WorkerReport) bool { return !slices.Contains(report.Complete, version) })
}

func (w *testWorker) waitUntilAbsent(version uint64) {
	w.t.Helper()
	w.waitForReport(func(report *pb.WorkerReport) bool { return slices.Contains(report.Absent, version) })
}

func (w *testWorker) getPath(subdirectory string, version uint64) string {
	return workerfiles.FindPath(w.config.DataDirectory, subdirectory, version)
}

func (w *testWorker) newRequest(version uint64) *http.Request {
	address := w.waitForStatus(func(*Status) bool { return true }).Address
	request, err := http.NewRequest(http.MethodGet, "https://"+address+workerapi.GetVersionPath(version), nil)
	require.NoError(w.t, err)
	return request
}

// sendRequest returns the status zero for a failed connection or an aborted response.
func sendRequest(client *http.Client, request *http.Request) (status int, body []byte) {
	response, err := client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, body
	}
	return response.StatusCode, body
}

func (w *testWorker) requireServes(version uint64, expected []byte) {
	w.t.Helper()
	status, body := sendRequest(w.gateway, w.newRequest(version))
	require.Equal(w.t, http.StatusOK, status)
	require.True(w.t, slices.Equal(expected, body), "version %d has other bytes", version)
}
