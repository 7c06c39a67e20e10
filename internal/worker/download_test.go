package worker

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReplicaLifeCycle(t *testing.T) {
	f := newFixture(t)
	w := f.createWorker("alpha").startProcess()
	data := f.addObject(1, 500_000)
	w.placeReplica(1)
	w.requireServes(1, data)
	requests := f.takeRequests()
	require.NotEmpty(t, requests)
	for _, request := range requests {
		var first, last int
		_, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		require.NoError(t, err)
		assert.LessOrEqual(t, float64(last-first+1), w.config.DownloadBudget*f.scheduler.settings.Cycle.Seconds())
		assert.Equal(t, "chunksched-worker/alpha", request.UserAgent())
	}
	w.setState(1, stateDropping)
	w.waitUntilAbsent(1)
	assert.NoFileExists(t, w.getPath("chunks", 1))
}

func TestInvalidObjectsFail(t *testing.T) {
	f := newFixture(t)
	w := f.createWorker("alpha").startProcess()
	cases := []struct {
		edit     func(*pb.ChunkSpec)
		expected string
	}{
		{func(chunk *pb.ChunkSpec) { chunk.Url += "-missing" }, "404"},
		{func(chunk *pb.ChunkSpec) { chunk.Size-- }, "declared size"},
		{func(chunk *pb.ChunkSpec) { chunk.Sha256 = strings.Repeat("0", 64) }, "SHA-256"},
		{func(chunk *pb.ChunkSpec) { chunk.Root = strings.Repeat("0", 64) }, "root"},
		{func(chunk *pb.ChunkSpec) { chunk.Format = pb.ChunkFormat_CHUNK_FORMAT_PARQUET }, "Parquet"},
		{func(chunk *pb.ChunkSpec) { chunk.Format = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES }, "line 1"},
	}
	for index, test := range cases {
		f.addObject(uint64(index+1), 1000, test.edit)
		w.setState(uint64(index+1), stateAssigned)
	}
	report := w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Failures) == len(cases) })
	for index, failure := range report.Failures {
		assert.Equal(t, pb.FailureKind_FAILURE_KIND_OBJECT, failure.Kind)
		assert.Contains(t, failure.Message, cases[index].expected)
	}
	w.waitForStatus(func(status *Status) bool { return status.UsedBytes == 0 })
}

func TestUnwritablePartialIsDiskFailure(t *testing.T) {
	f := newFixture(t)
	w := f.createWorker("alpha").startProcess()
	f.addObject(1, 1000)
	// A starting worker would delete the directory as an unassigned partial file.
	w.waitForReport(func(*pb.WorkerReport) bool { return true })
	// A failed attempt would delete an empty directory, and a concurrent one could then succeed.
	require.NoError(t, os.MkdirAll(w.getPath("partial", 1)+"/entry", 0o755))
	w.setState(1, stateAssigned)
	report := w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Failures) == 1 })
	assert.Equal(t, pb.FailureKind_FAILURE_KIND_DISK, report.Failures[0].Kind)
	require.NoError(t, os.RemoveAll(w.getPath("partial", 1)))
	f.addObject(2, 1000)
	w.placeReplica(2)
}

// stallAfterFirstRange serves a chunk's first range, and refuses the others.
func stallAfterFirstRange(writer http.ResponseWriter, request *http.Request) bool {
	if strings.HasPrefix(request.Header.Get("Range"), "bytes=0-") {
		return false
	}
	http.Error(writer, "outage", http.StatusServiceUnavailable)
	return true
}

func (w *testWorker) waitUntilStalled() (received int64) {
	return w.waitForReport(func(report *pb.WorkerReport) bool {
		return len(report.Progress) == 1 && report.Progress[0].Received > 0 && strings.Contains(report.Progress[0].Error, "503")
	}).Progress[0].Received
}

func TestRestartResumesPartial(t *testing.T) {
	f := newFixture(t)
	f.interceptOrigin(stallAfterFirstRange)
	w := f.createWorker("alpha").startProcess()
	data := f.addObject(1, 300_000)
	w.setState(1, stateAssigned)
	received := w.waitUntilStalled()
	w.stop()
	f.interceptOrigin(nil)
	f.takeRequests()
	w.startProcess().waitUntilComplete(1)
	assert.Equal(t, received, f.takeLowestOffset())
	w.requireServes(1, data)
}

func TestDamagedPartialIsDownloadedAgain(t *testing.T) {
	f := newFixture(t)
	f.interceptOrigin(stallAfterFirstRange)
	w := f.createWorker("alpha").startProcess()
	data := f.addObject(1, 300_000)
	w.setState(1, stateAssigned)
	received := w.waitUntilStalled()
	w.stop()
	require.NoError(t, os.WriteFile(w.getPath("partial", 1), make([]byte, received), 0o644))
	f.interceptOrigin(nil)
	w.startProcess().waitUntilComplete(1)
	w.requireServes(1, data)
}

func TestCancelDeletesPartial(t *testing.T) {
	f := newFixture(t)
	f.interceptOrigin(stallAfterFirstRange)
	w := f.createWorker("alpha").startProcess()
	f.addObject(1, 300_000)
	w.setState(1, stateAssigned)
	w.waitUntilStalled()
	require.FileExists(t, w.getPath("partial", 1))
	w.setState(1, stateCancelling)
	w.waitUntilAbsent(1)
	assert.NoFileExists(t, w.getPath("partial", 1))
}

func TestHungRequestIsRetried(t *testing.T) {
	f := newFixture(t)
	var hasHung atomic.Bool
	f.interceptOrigin(func(_ http.ResponseWriter, request *http.Request) bool {
		if hasHung.Swap(true) {
			return false
		}
		<-request.Context().Done()
		return true
	})
	f.addObject(1, 1000)
	f.createWorker("alpha").startProcess().placeReplica(1)
}

func TestWorkersExchangeLostObjects(t *testing.T) {
	f := newFixture(t)
	alpha, beta := f.createWorker("alpha").startProcess(), f.createWorker("beta").startProcess()
	first, second := f.addObject(1, 400_000), f.addObject(2, 400_000)
	alpha.placeReplica(1)
	beta.placeReplica(2)
	require.NoError(t, os.RemoveAll(f.originDirectory))
	alpha.setState(2, stateAssigned)
	beta.setState(1, stateAssigned)
	alpha.waitUntilComplete(2)
	beta.waitUntilComplete(1)
	alpha.requireServes(2, second)
	beta.requireServes(1, first)
}

func TestExpiredURLIsResolvedAgain(t *testing.T) {
	f := newFixture(t)
	f.addObject(1, 300_000, func(chunk *pb.ChunkSpec) { chunk.Url = "s3://bucket/1" })
	setSignature := func(signature string) {
		f.scheduler.commitChange(func() { f.scheduler.presignedURL = f.originURL + "/1?X-Amz-Signature=" + signature })
	}
	setSignature("old")
	f.interceptOrigin(func(writer http.ResponseWriter, request *http.Request) bool {
		isExpired := request.URL.Query().Get("X-Amz-Signature") == "old"
		if isExpired {
			setSignature("new")
			http.Error(writer, "<Error><Code>AccessDenied</Code><Message>Request has expired</Message></Error>", http.StatusForbidden)
		}
		return isExpired
	})
	f.createWorker("alpha").startProcess().placeReplica(1)
	assert.Equal(t, "X-Amz-Signature=old", f.takeRequests()[0].URL.RawQuery)
}

func TestAdoptedFilesAreOfferedAndNeverAltered(t *testing.T) {
	f := newFixture(t)
	w := f.createWorker("alpha")
	w.config.AdoptDirectory = t.TempDir()
	path, data := filepath.Join(w.config.AdoptDirectory, "old-name"), f.addObject(1, 300_000)
	require.NoError(t, os.WriteFile(path, data, 0o444))
	w.startProcess().waitForReport(func(report *pb.WorkerReport) bool { return len(report.Unknown) == 1 })
	w.placeReplica(1)
	w.setState(1, stateDropping)
	w.waitUntilAbsent(1)
	// The file is offered once, so only the order can adopt it this time.
	w.placeReplica(1)
	w.requireServes(1, data)
	assert.Empty(t, f.takeRequests())
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, data, original)

	sameSize := f.addObject(2, len(data))
	w.placeReplica(2)
	w.requireServes(2, sameSize)
	w.setState(2, stateDropping)
	w.waitUntilAbsent(2)
	assert.NoFileExists(t, w.getPath("chunks", 2))
}

func TestLoweringTheBudgetWaitsForTheBytesInFlight(t *testing.T) {
	f := newFixture(t)
	f.scheduler.settings.Cycle, f.scheduler.settings.HeartbeatInterval = time.Second, time.Second
	w := f.createWorker("alpha").startProcess()
	f.addObject(1, 4<<20)
	f.interceptOrigin(func(_ http.ResponseWriter, request *http.Request) bool {
		<-request.Context().Done()
		return true
	})
	w.setState(1, stateAssigned)
	w.waitUntil(func() bool { return len(f.takeRequests()) > 0 })
	startedAt := time.Now()
	_, err := w.control.SetLimits(t.Context(), LimitChanges{DownloadBudget: new(1000.0)})
	require.NoError(t, err)
	assert.GreaterOrEqual(t, time.Since(startedAt), f.scheduler.settings.Cycle, "cancelled ranges can arrive for a cycle")
}

func TestResumedDownloadWaitsACycleAfterItsFirstConnection(t *testing.T) {
	f := newFixture(t)
	f.scheduler.settings.Cycle, f.scheduler.settings.HeartbeatInterval = 500*time.Millisecond, 500*time.Millisecond
	var connectedAt, requestedAt atomic.Pointer[time.Time]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestedAt.CompareAndSwap(nil, new(time.Now()))
		f.serveOrigin(writer, request)
	}))
	server.Config.ConnState = func(net.Conn, http.ConnState) { connectedAt.CompareAndSwap(nil, new(time.Now())) }
	server.Start()
	t.Cleanup(server.Close)
	f.originURL = server.URL
	f.addObject(1, 1000)
	w := f.createWorker("alpha").startProcess()
	w.stop()
	require.NoError(t, os.WriteFile(w.getPath("partial", 1), nil, 0o644))
	w.startProcess().placeReplica(1)
	// The server accepts the connection later than the worker has it.
	assert.Greater(t, requestedAt.Load().Sub(*connectedAt.Load()), f.scheduler.settings.Cycle/5)
}
