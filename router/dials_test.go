package router_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

func TestStalledWorkerGetsFewHandshakes(t *testing.T) {
	const readCount, maxDialCount = 100, 4
	// No dial times out within the test.
	r := startRouter(t, map[string]string{"heartbeat_interval": "1m", "repair_delay": "10m"}, router.Config{})
	// Other tests may still dial an ephemeral port, whose last server they have stopped.
	listener, err := net.Listen("tcp", portstest.ReserveAddress(t))
	require.NoError(t, err)
	defer listener.Close()
	var connectionCount, dialCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connectionCount.Add(1)
			go func() {
				byteCount, _ := connection.Read(make([]byte, 1))
				dialCount.Add(int64(byteCount))
			}()
			context.AfterFunc(t.Context(), func() { connection.Close() })
		}
	}()
	delta := new(pb.SnapshotDelta)
	for index, worker := range r.cluster.Workers {
		delta.Workers = append(delta.Workers, &pb.RoutingWorker{Id: uint32(index + 1), Name: worker.Name, Address: listener.Addr().String()})
	}
	r.cluster.Publish(delta)
	query, chunk := r.pinNewest()

	ctx, cancel := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	startedAt := time.Now()
	for range readCount {
		reads.Go(func() {
			_, err := query.OpenRows(ctx, chunk, 0, 10)
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	require.Eventually(t, func() bool {
		return r.getCounter("attempts_total", "") >= readCount && dialCount.Load() >= maxDialCount
	}, waitTimeout, pollInterval)
	// A dial connects once more for each 500 ms without a connection, which takes a pause of the process here.
	maxConnectionCount := maxDialCount * int64(1+time.Since(startedAt)/(500*time.Millisecond))
	assert.Never(t, func() bool { return dialCount.Load() > maxDialCount || connectionCount.Load() > maxConnectionCount }, 200*time.Millisecond, pollInterval)
	cancel()
	reads.Wait()
}

func TestSilentHolderIsReportedAfterItsOnlyReadHasEnded(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.Replicas = []uint32{1}
	// The listener accepts no connection, so each dial times out.
	listener, err := net.Listen("tcp", portstest.ReserveAddress(t))
	require.NoError(t, err)
	defer listener.Close()
	publishAddress := func(address string) {
		cluster.Publish(&pb.SnapshotDelta{Workers: []*pb.RoutingWorker{{Id: 1, Name: "worker-1", Address: address, Liveness: pb.Liveness_LIVENESS_ALIVE}}})
	}
	publishAddress(listener.Addr().String())
	r := startRouterOf(t, cluster, router.Config{})
	query, chunk := r.pinNewest()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = query.OpenRows(ctx, chunk, 0, 10)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	waitForReport := func(unreachableIDs ...uint32) {
		require.Eventually(t, func() bool {
			return slices.Equal(cluster.LastReport.Load().GetProbeRequests(), unreachableIDs)
		}, waitTimeout, pollInterval)
	}
	waitForReport(1)
	publishAddress(cluster.Workers[0].Address)
	waitForReport()
}
