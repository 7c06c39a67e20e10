package worker

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// addPatch stores a patch in the origin as /patch, and returns the edit that names it.
func (f *fixture) addPatch(base, target []byte) func(*pb.ChunkSpec) {
	var encoded bytes.Buffer
	require.NoError(f.t, patch.Encode(f.t.Context(), &encoded, bytes.NewReader(target), []patch.File{bytes.NewReader(base)}))
	require.NoError(f.t, os.WriteFile(filepath.Join(f.originDirectory, "patch"), encoded.Bytes(), 0o644))
	return func(chunk *pb.ChunkSpec) {
		chunk.Patch = &pb.Patch{BaseSha256: []string{formatSHA256(base)}, Url: f.originURL + "/patch", Size: int64(encoded.Len())}
	}
}

func (f *fixture) takeRequestedPaths() (paths []string) {
	for _, request := range f.takeRequests() {
		paths = append(paths, request.URL.Path)
	}
	return slices.Compact(paths)
}

func (f *fixture) setSource(version uint64, source *pb.RoutingWorker) {
	f.scheduler.commitChange(func() {
		f.scheduler.orders[version] = &pb.DownloadOrder{Chunk: f.scheduler.orders[version].Chunk, Source: source}
	})
}

func TestEditNeedsOnlyPatchAndUndoNeedsNothing(t *testing.T) {
	f := newFixture(t)
	w, base := f.createWorker("alpha").startProcess(), f.addObject(1, 300_000)
	// The patch takes several ranges.
	edited := slices.Concat(base[:1000], f.addObject(9, 150_000), base[1000:])
	f.addData(2, edited, f.addPatch(base, edited))
	f.addData(3, base)
	for version := range uint64(3) {
		w.placeReplica(version + 1)
	}
	assert.Equal(t, []string{"/1", "/patch"}, f.takeRequestedPaths())
	w.setState(1, stateDropping)
	w.waitUntilAbsent(1)
	w.requireServes(2, edited)
	w.requireServes(3, base)
}

func TestFailedPatchCostsOnlyTime(t *testing.T) {
	for name, damage := range map[string]func(w *testWorker, patchPath string) error{
		"missing":   func(_ *testWorker, patchPath string) error { return os.Remove(patchPath) },
		"truncated": func(_ *testWorker, patchPath string) error { return os.Truncate(patchPath, 10) },
		"invalid": func(w *testWorker, patchPath string) error {
			return os.WriteFile(patchPath, make([]byte, w.scheduler.orders[2].Chunk.Patch.Size), 0o644)
		},
		"damaged base": func(w *testWorker, _ string) error {
			return os.WriteFile(w.getPath("chunks", 1), make([]byte, 200_000), 0o644)
		},
		"unwritable": func(w *testWorker, _ string) error { return os.Mkdir(w.getPath("partial", 2)+".patch", 0o755) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			w, base := f.createWorker("alpha").startProcess(), f.addObject(1, 200_000)
			w.placeReplica(1)
			edited := slices.Concat(base, []byte("more"))
			f.addData(2, edited, f.addPatch(base, edited))
			require.NoError(t, damage(w, filepath.Join(f.originDirectory, "patch")))
			w.placeReplica(2)
			w.requireServes(2, edited)
			assert.Equal(t, []string{"/1", "/patch", "/2"}, f.takeRequestedPaths())
		})
	}
}

func TestInterruptedBuildStartsAgainFromPatch(t *testing.T) {
	f := newFixture(t)
	w, base := f.createWorker("alpha").startProcess(), f.addObject(1, 200_000)
	w.placeReplica(1)
	w.stop()
	edited := slices.Concat(base, []byte("more"))
	f.addData(2, edited, f.addPatch(base, edited))
	w.setState(2, stateAssigned)
	require.NoError(t, os.WriteFile(w.getPath("partial", 2), edited[:1000], 0o644))
	w.startProcess().waitUntilComplete(2)
	w.requireServes(2, edited)
	assert.Equal(t, []string{"/1", "/patch"}, f.takeRequestedPaths())
}

func TestOrderedPeerSparesOrigin(t *testing.T) {
	f := newFixture(t)
	alpha, beta := f.createWorker("alpha").startProcess(), f.createWorker("beta")
	data := f.addObject(1, 400_000)
	alpha.placeReplica(1)
	// No lookup names alpha, and the origin has lost the object.
	alpha.setState(1, pb.ReplicaState_REPLICA_STATE_RETIRED)
	require.NoError(t, os.RemoveAll(f.originDirectory))
	f.setSource(1, &pb.RoutingWorker{Id: 7, Address: f.scheduler.copyRecord("alpha").spec.Address})
	// A loaded machine must not make alpha count as slow.
	f.scheduler.commitChange(func() { f.scheduler.settings.HeartbeatInterval = waitTimeout })
	beta.setState(1, stateAssigned)
	beta.startProcess().waitUntilComplete(1)
	beta.requireServes(1, data)
}

func TestForgingPeerIsBlamed(t *testing.T) {
	f := newFixture(t)
	data := f.addObject(1, 400_000)
	var builder proof.Builder
	_, _ = builder.Write(data)
	_, tree := builder.Finish()
	forged := bytes.Clone(data)
	forged[20_000] ^= 1
	serveForgery := func(writer http.ResponseWriter, request *http.Request) {
		start, _ := strconv.ParseInt(request.FormValue("start"), 10, 64)
		end, _ := strconv.ParseInt(request.FormValue("end"), 10, 64)
		_ = proof.Encode(writer, bytes.NewReader(forged), bytes.NewReader(tree), int64(len(data)), start, end)
	}
	address := pkitest.Serve(t, f.cluster.Issue(pki.RoleWorker, "forger").ServerTLS(pki.RoleWorker), http.HandlerFunc(serveForgery))
	f.setSource(1, &pb.RoutingWorker{Id: 7, Address: address})
	f.scheduler.commitChange(func() { f.scheduler.settings.HeartbeatInterval = waitTimeout })
	w := f.createWorker("alpha")
	w.setState(1, stateAssigned)
	w.startProcess().waitUntilComplete(1)
	w.requireServes(1, data)
	faults := f.scheduler.copyRecord("alpha").report.PeerFaults
	require.Len(t, faults, 1)
	assert.EqualValues(t, 7, faults[0].Worker)
	assert.EqualValues(t, 16384, f.takeLowestOffset(), "the verified bytes are kept")
}

func TestRefusalByOriginIsAccessFailure(t *testing.T) {
	f := newFixture(t)
	f.interceptOrigin(func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.WriteHeader(http.StatusForbidden)
		return true
	})
	f.addObject(1, 1000)
	w := f.createWorker("alpha").startProcess()
	w.setState(1, stateAssigned)
	report := w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Failures) == 1 })
	assert.Equal(t, pb.FailureKind_FAILURE_KIND_ACCESS, report.Failures[0].Kind)
}

func TestCopiesWithoutTreesGetThemWithoutDownload(t *testing.T) {
	f := newFixture(t)
	w, data := f.createWorker("alpha").startProcess(), f.addObject(1, 100_000)
	f.addObject(2, 100_000)
	w.placeReplica(1)
	w.placeReplica(2)
	w.stop()
	f.takeRequests()
	require.NoError(t, os.RemoveAll(filepath.Join(w.config.DataDirectory, "trees")))
	w.startProcess().waitForStatus(func(status *Status) bool { return status.InContact })
	w.requireServes(1, data)
	w.waitUntil(func() bool { _, err := os.Stat(w.getPath("trees", 2)); return err == nil })
	assert.Empty(t, f.takeRequests())
}

func TestVanishedDirectoryIsReportedUntilItReturns(t *testing.T) {
	f := newFixture(t)
	w := f.createWorker("alpha").startProcess()
	f.addObject(1, 1000)
	f.addObject(2, 1000)
	f.addObject(3, 1000)
	w.placeReplica(1)
	directory := filepath.Join(w.config.DataDirectory, "chunks")
	require.NoError(t, os.RemoveAll(directory))
	w.setState(2, stateAssigned)
	report := w.waitForReport(func(report *pb.WorkerReport) bool { return report.DiskError != "" && len(report.Failures) == 1 })
	assert.Equal(t, pb.FailureKind_FAILURE_KIND_DISK, report.Failures[0].Kind)
	assert.Contains(t, w.waitForStatus(func(*Status) bool { return true }).Problem, directory)

	require.NoError(t, os.Mkdir(directory, 0o755))
	w.waitForReport(func(report *pb.WorkerReport) bool { return report.DiskError == "" })
	w.waitUntilAbsent(1)
	w.placeReplica(3)
}

func TestErrorPageWithoutContentLengthIsAccessFailure(t *testing.T) {
	f := newFixture(t)
	f.interceptOrigin(func(writer http.ResponseWriter, _ *http.Request) bool {
		_ = http.NewResponseController(writer).Flush()
		_, _ = writer.Write(make([]byte, 2400))
		return true
	})
	f.addObject(1, 1000)
	f.addObject(2, 3000)
	w := f.createWorker("alpha").startProcess()
	w.setState(1, stateAssigned)
	w.setState(2, stateAssigned)
	for _, failure := range w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Failures) == 2 }).Failures {
		assert.Equal(t, pb.FailureKind_FAILURE_KIND_ACCESS, failure.Kind, failure.Message)
	}
}

func TestRangeAfterAStallWaitsOneCycleOnItsConnection(t *testing.T) {
	f := newFixture(t)
	const cycle = time.Second
	f.scheduler.commitChange(func() { f.scheduler.settings.Cycle, f.scheduler.settings.HeartbeatInterval = cycle, cycle })
	var requestCount atomic.Int32
	var connectedAt atomic.Pointer[time.Time]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			<-request.Context().Done()
			return
		}
		assert.Greater(t, time.Since(*connectedAt.Load()), cycle/4)
		f.serveOrigin(writer, request)
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		connectedAt.Store(new(time.Now()))
		return ctx
	}
	server.Start()
	t.Cleanup(server.Close)
	f.originURL = server.URL
	f.addObject(1, 1000)
	f.createWorker("alpha").startProcess().placeReplica(1)
}
