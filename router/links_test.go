package router_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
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

// startLinks puts a proxy before each worker. deliver passes on what a worker has sent, or returns false to stall the connection.
func (r *testRouter) startLinks(deliver func(gateway net.Conn, data []byte) bool) {
	addresses := map[string]string{}
	for _, worker := range r.cluster.Workers {
		listener, err := net.Listen("tcp", portstest.ReserveAddress(r.t))
		require.NoError(r.t, err)
		context.AfterFunc(r.t.Context(), func() { listener.Close() })
		addresses[worker.Name] = listener.Addr().String()
		go func() {
			for gateway, err := listener.Accept(); err == nil; gateway, err = listener.Accept() {
				context.AfterFunc(r.t.Context(), func() { gateway.Close() })
				go proxyConnection(gateway, worker.Address, deliver)
			}
		}()
	}
	r.updateWorkers(func(worker *pb.RoutingWorker) { worker.Address = addresses[worker.Name] })
}

func proxyConnection(gateway net.Conn, address string, deliver func(net.Conn, []byte) bool) {
	worker, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer worker.Close()
		_, _ = io.Copy(worker, gateway)
	}()
	for buffer := make([]byte, 64<<10); ; {
		if count, err := worker.Read(buffer); err != nil || !deliver(gateway, buffer[:count]) {
			return
		}
	}
}

func writeData(gateway net.Conn, data []byte) bool {
	_, err := gateway.Write(data)
	return err == nil
}

func (r *testRouter) readBytes(length int64) error {
	query, chunk := r.pinNewest()
	answer, err := readAll(query.OpenBytes(r.t.Context(), chunk, 0, length))
	if err == nil && !bytes.Equal(fakecluster.FormatRows(1, 0, 5000)[:length], answer) {
		return fmt.Errorf("the answer of %d bytes is wrong", len(answer))
	}
	return err
}

func (r *testRouter) checkEngine(requireAgreement bool) error {
	answer, err := r.runEngine(requireAgreement)
	if err == nil && !bytes.Equal(expectedEngineAnswer, answer) {
		return fmt.Errorf("the answer of %d bytes is wrong", len(answer))
	}
	return err
}

func TestSteadyAnswerOnASlowLinkIsNoStall(t *testing.T) {
	for name, runRead := range map[string]func(*testRouter) error{
		"bytes": func(r *testRouter) error { return r.readBytes(100_000) },
		"engine": func(r *testRouter) error {
			query, chunk := r.pinNewest()
			reader, err := query.OpenEngine(r.t.Context(), chunk, 0, 10, router.EngineRequest{Body: []byte(engineBody), SkipAgreement: true})
			require.NoError(r.t, err)
			defer reader.Close()
			// A read of an HTTP chunk waits until the buffer is full.
			answer := make([]byte, len(expectedEngineAnswer))
			_, err = io.ReadFull(reader, answer)
			assert.True(r.t, bytes.Equal(expectedEngineAnswer, answer), "the answer is wrong")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fakecluster.New(t, nil)
			cluster.Replicas = []uint32{1}
			r := startRouterOf(t, cluster, router.Config{})
			// From 20 kB to 50 kB, a TLS record takes two heartbeat intervals.
			var sentSize atomic.Int64
			r.startLinks(func(gateway net.Conn, data []byte) bool {
				for packet := range slices.Chunk(data, 400) {
					if offset := sentSize.Add(int64(len(packet))); offset > 20_000 && offset < 50_000 {
						time.Sleep(50 * time.Millisecond)
					}
					writeData(gateway, packet)
				}
				return true
			})
			require.NoError(t, runRead(r))
			assert.Zero(t, r.getCounter("read_resumes_total", ""))
		})
	}
}

func TestLinkThatDropsLargePacketsGetsADetour(t *testing.T) {
	for name, runRead := range map[string]func(*testRouter) error{
		"frame": func(r *testRouter) error { return r.readBytes(5000) },
		"bytes": func(r *testRouter) error { return r.readBytes(100_000) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, nil, router.Config{})
			r.startLinks(func(gateway net.Conn, data []byte) bool { return len(data) <= 1800 && writeData(gateway, data) })
			r.pinNewest()
			r.cluster.StartForwarder()
			require.NoError(t, runRead(r))
		})
	}
}

// detourSettings leave an engine query time for a path check and a detour.
var detourSettings = map[string]string{"heartbeat_interval": "500ms", "max_query_duration": "10s"}

func TestEngineQueryOnALinkThatDropsLargePacketsGetsADetour(t *testing.T) {
	for _, requireAgreement := range []bool{false, true} {
		t.Run(fmt.Sprint("agreement=", requireAgreement), func(t *testing.T) {
			r := startRouter(t, detourSettings, router.Config{})
			r.startLinks(func(gateway net.Conn, data []byte) bool { return len(data) <= 1800 && writeData(gateway, data) })
			r.pinNewest()
			r.cluster.StartForwarder()
			require.NoError(t, r.checkEngine(requireAgreement), "the engine query has taken no detour")
		})
	}
}

func TestRunningEngineQueryNoticesAFailedLink(t *testing.T) {
	for name, fault := range map[string]fakecluster.Fault{"before the answer": {Delay: time.Hour}, "within the answer": {BreakAfter: 50000, Stall: true}} {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, detourSettings, router.Config{})
			var hasFailed atomic.Bool
			var requestCount atomic.Int64
			r.startLinks(func(gateway net.Conn, data []byte) bool { return !hasFailed.Load() && writeData(gateway, data) })
			r.pinNewest()
			r.cluster.StartForwarder()
			r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
				if requestCount.Add(1) > 2 {
					return fakecluster.Fault{}
				}
				time.AfterFunc(500*time.Millisecond, func() { hasFailed.Store(true) })
				return fault
			})
			require.NoError(t, r.checkEngine(true), "the engine query has taken no detour")
		})
	}
}

func TestPauseOfAWorkerIsNoFailedLink(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.Replicas = []uint32{1}
	r := startRouterOf(t, cluster, router.Config{})
	r.pinNewest()
	cluster.StartForwarder()
	// The pause ends during the first probe, which starts after one silence timeout.
	silenceTimeout := cluster.Snapshot().Settings().SilenceTimeout()
	cluster.Workers[0].IgnoresProbes.Store(true)
	time.AfterFunc(silenceTimeout*3/2, func() { cluster.Workers[0].IgnoresProbes.Store(false) })
	r.setWorkerFaults(fakecluster.Fault{Delay: 3 * silenceTimeout})
	require.NoError(t, r.checkEngine(false))
	assert.EqualValues(t, 1, cluster.Workers[0].ReadCount.Load())
}

func TestAgreementWaitsForAWorkerThatHasOnlyLostTheSchedulers(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "300ms"}, router.Config{})
	r.updateWorkers(func(worker *pb.RoutingWorker) {
		if worker.Id == 3 {
			worker.Liveness = pb.Liveness_LIVENESS_SUSPECT
		}
	})
	computeTime := 2 * r.cluster.Snapshot().Settings().AttemptTimeout()
	r.setWorkerFaults(fakecluster.Fault{Status: http.StatusBadRequest}, fakecluster.Fault{}, fakecluster.Fault{Delay: computeTime})
	require.NoError(t, r.checkEngine(true))
}
