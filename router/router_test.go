package router_test

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

const waitTimeout, pollInterval = 30 * time.Second, 5 * time.Millisecond

type testRouter struct {
	*router.Router
	t        *testing.T
	cluster  *fakecluster.Cluster
	registry *prometheus.Registry
}

// startRouter returns a router of a new cluster, whose only chunk is version 1 with keys [0, 5000).
func startRouter(t *testing.T, overrides map[string]string, config router.Config) *testRouter {
	t.Parallel()
	return startRouterOf(t, fakecluster.New(t, overrides), config)
}

// startRouterOf leaves each dial to a read, which is what the tests of dials and links need.
func startRouterOf(t *testing.T, cluster *fakecluster.Cluster, config router.Config) *testRouter {
	config.ConnectsOnDemand = true
	return launchRouter(t, cluster, config)
}

func launchRouter(t *testing.T, cluster *fakecluster.Cluster, config router.Config) *testRouter {
	cluster.PutChunks(0, 5000)
	return connectRouter(t, cluster, config)
}

func connectRouter(t *testing.T, cluster *fakecluster.Cluster, config router.Config) *testRouter {
	registry := prometheus.NewRegistry()
	config.JoinToken, config.Registerer, config.Logger = cluster.CreateToken(), registry, slog.New(slog.DiscardHandler)
	// Most tests need each read to reach a worker.
	config.CacheSize = cmp.Or(config.CacheSize, router.NoCache)
	started, err := router.New(config)
	require.NoError(t, err)
	_, err = started.Pin(t.Context(), 0)
	require.ErrorIs(t, err, router.ErrNotReady)
	stopped := make(chan error, 1)
	go func() { stopped <- started.Run(t.Context()) }()
	t.Cleanup(func() { assert.NoError(t, <-stopped) })
	return &testRouter{started, t, cluster, registry}
}

// pinNewest returns a query on the cluster's newest snapshot, and its first chunk.
func (r *testRouter) pinNewest() (*router.Query, *router.Chunk) {
	ctx, cancel := context.WithTimeout(r.t.Context(), waitTimeout)
	defer cancel()
	_, err := r.WaitForSnapshot(ctx, r.cluster.Snapshot().Number())
	require.NoError(r.t, err)
	query, err := r.Pin(ctx, 0)
	require.NoError(r.t, err)
	return query, query.Snapshot().Lookup(fakecluster.Dataset, 0)
}

func (r *testRouter) readRows(query *router.Query, chunk *router.Chunk) error {
	reader, err := query.OpenRows(r.t.Context(), chunk, 0, 10)
	if err != nil {
		return err
	}
	defer reader.Close()
	rows, err := io.ReadAll(reader)
	assert.Equal(r.t, fakecluster.FormatRows(chunk.Version, 0, 10), rows)
	return err
}

// getCounter returns the sum of the counter's series that have the label value, or of all if it is empty.
func (r *testRouter) getCounter(name, labelValue string) (sum float64) {
	families, err := r.registry.Gather()
	require.NoError(r.t, err)
	for _, family := range families {
		for _, series := range family.Metric {
			if strings.HasSuffix(family.GetName(), name) && (labelValue == "" || series.Label[0].GetValue() == labelValue) {
				sum += series.Counter.GetValue()
			}
		}
	}
	return sum
}

func TestBytesResumeAtSameOffset(t *testing.T) {
	for name, stall := range map[string]bool{"break": false, "stall": true} {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, nil, router.Config{})
			r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
				return fakecluster.Fault{BreakAfter: 70001, Stall: stall}
			})
			query, chunk := r.pinNewest()
			reader, err := query.OpenBytes(t.Context(), chunk, 13, 300000)
			require.NoError(t, err)
			defer reader.Close()
			content, err := io.ReadAll(reader)
			require.NoError(t, err)
			assert.True(t, slices.Equal(fakecluster.FormatRows(1, 0, 5000)[13:300013], content))
			assert.GreaterOrEqual(t, r.getCounter("read_resumes_total", ""), 4.0)
		})
	}
}

func TestSlowCallerIsNotAStall(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "1s"}, router.Config{})
	query, chunk := r.pinNewest()
	reader, err := query.OpenRows(t.Context(), chunk, 0, 5000)
	require.NoError(t, err)
	defer reader.Close()
	_, err = io.CopyN(io.Discard, reader, 100)
	require.NoError(t, err)
	time.Sleep(1500 * time.Millisecond)
	remaining, err := io.Copy(io.Discard, reader)
	require.NoError(t, err)
	assert.EqualValues(t, 5000*fakecluster.RowSize-100, remaining)
	assert.Zero(t, r.getCounter("read_resumes_total", ""))
}

func TestRevokedWorkerGetsNoRead(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	query, chunk := r.pinNewest()
	r.cluster.Publish(&pb.SnapshotDelta{Settings: query.Snapshot().Settings().ToProto(), RevokedNodes: []string{"worker-1", "worker-3"}})
	r.pinNewest()
	for range 20 {
		require.NoError(t, r.readRows(query, chunk))
	}
	assert.Zero(t, r.cluster.Workers[0].ReadCount.Load()+r.cluster.Workers[2].ReadCount.Load())
	ranked, err := query.RankReplicas(chunk)
	require.NoError(t, err)
	require.Len(t, ranked, 1)
	assert.Equal(t, "worker-2", ranked[0].Name)
}

// Worker 1 is listed at an address that closes connections, and worker 2 at the address of worker 3.
func TestUnreachableWorkersAreReportedUntilTheyAnswer(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connection.Close()
		}
	}()
	publishAddresses := func(first, second string) {
		r.cluster.Publish(&pb.SnapshotDelta{Workers: []*pb.RoutingWorker{{Id: 1, Name: "worker-1", Address: first}, {Id: 2, Name: "worker-2", Address: second}}})
	}
	publishAddresses(listener.Addr().String(), r.cluster.Workers[2].Address)
	query, chunk := r.pinNewest()
	require.Eventually(t, func() bool {
		assert.NoError(t, r.readRows(query, chunk))
		report := r.cluster.LastReport.Load()
		return slices.Equal(report.ProbeRequests, []uint32{1, 2}) && len(report.HotVersions) == 1
	}, waitTimeout, pollInterval)

	publishAddresses(r.cluster.Workers[0].Address, r.cluster.Workers[1].Address)
	require.Eventually(t, func() bool { return len(r.cluster.LastReport.Load().ProbeRequests) == 0 }, waitTimeout, pollInterval)
}

func TestEvictedConnectionsResumeTLSSessions(t *testing.T) {
	r := startRouter(t, nil, router.Config{MaxIdleConnections: 1})
	query, chunk := r.pinNewest()
	require.Eventually(t, func() bool {
		assert.NoError(t, r.readRows(query, chunk))
		return r.getCounter("worker_handshakes_total", "true") >= 10
	}, waitTimeout, time.Millisecond)
}

func TestOpenInOrderStopsAtFirstError(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	r.cluster.PutChunks(0, 1, 2, 3, 4, 5, 6, 7)
	r.cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == 4 {
			fault.Status = http.StatusNotFound
		} else if version > 4 {
			fault.Delay = time.Hour
		}
		return fault
	})
	query, _ := r.pinNewest()
	var runningOpens atomic.Int32
	var results []error
	for _, err := range router.OpenInOrder(t.Context(), query.Snapshot().Chunks(fakecluster.Dataset, 0, 7), func(ctx context.Context, chunk *router.Chunk) (*router.Reader, error) {
		runningOpens.Add(1)
		defer runningOpens.Add(-1)
		return query.OpenBytes(ctx, chunk, 0, chunk.Size)
	}) {
		results = append(results, err)
	}
	require.Len(t, results, 3)
	assert.Equal(t, []error{nil, nil}, results[:2])
	assert.ErrorIs(t, results[2], router.ErrUnavailable)
	assert.Zero(t, runningOpens.Load())
}

func TestInvalidOpenIsRejected(t *testing.T) {
	query, chunk := startRouter(t, nil, router.Config{}).pinNewest()
	_, err := query.OpenBytes(t.Context(), chunk, 1, chunk.Size)
	assert.ErrorIs(t, err, router.ErrRejected)
	_, err = query.OpenRows(t.Context(), nil, 0, 1)
	assert.ErrorIs(t, err, router.ErrRejected)
	_, err = query.OpenRows(t.Context(), &router.Chunk{Version: 9, Replicas: []uint32{9}}, 0, 1)
	assert.ErrorContains(t, err, "does not come from the pinned snapshot")
}

func TestRouterStoresThePositionOfTheScheduler(t *testing.T) {
	cluster, directory := fakecluster.New(t, nil), t.TempDir()
	cluster.SignedPosition = []byte("position")
	startRouterOf(t, cluster, router.Config{DataDirectory: directory})
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "position"))
		return string(content) == "position"
	}, waitTimeout, pollInterval)
}
