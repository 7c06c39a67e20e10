package router_test

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

// startProxy forwards connections to address while isUp is true, and otherwise closes them.
func startProxy(t *testing.T, address string, isUp *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(client net.Conn) {
		defer client.Close()
		if !isUp.Load() {
			return
		}
		if server, err := net.Dial("tcp", address); err == nil {
			defer server.Close()
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(server, client)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client)
		}
	}()
	return listener.Addr().String()
}

func TestWaitingReadUsesAWorkerThatReturns(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "20s"}, router.Config{})
	var isUp atomic.Bool
	delta := new(pb.SnapshotDelta)
	for index, worker := range r.cluster.Workers {
		delta.Workers = append(delta.Workers, &pb.RoutingWorker{Id: uint32(index + 1), Name: worker.Name, Address: startProxy(t, worker.Address, &isUp)})
	}
	r.cluster.Publish(delta)
	query, chunk := r.pinNewest()
	oldest := make(chan error, 1)
	go func() { oldest <- r.readRows(query, chunk) }()
	require.Eventually(t, func() bool { return r.getCounter("outcomes_total", "unreachable") >= 3 }, waitTimeout, pollInterval)

	isUp.Store(true)
	require.NoError(t, r.readRows(query, chunk))
	require.Eventually(t, func() bool { return len(oldest) > 0 }, waitTimeout, pollInterval)
	require.NoError(t, <-oldest)
}

func TestReadsOfSilentWorkersOutlastTheDialTimeout(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "50ms"}, router.Config{})
	delta := new(pb.SnapshotDelta)
	for index, worker := range r.cluster.Workers {
		// Nothing accepts its connections, so each handshake times out.
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		delta.Workers = append(delta.Workers, &pb.RoutingWorker{Id: uint32(index + 1), Name: worker.Name, Address: listener.Addr().String()})
	}
	r.cluster.Publish(delta)
	query, chunk := r.pinNewest()
	attemptTimeout := query.Snapshot().Settings().AttemptTimeout()
	var reads sync.WaitGroup
	for range 100 {
		reads.Go(func() {
			startedAt := time.Now()
			assert.ErrorIs(t, r.readRows(query, chunk), router.ErrUnavailable)
			assert.GreaterOrEqual(t, time.Since(startedAt), attemptTimeout)
		})
		time.Sleep(time.Millisecond)
	}
	reads.Wait()
}
