package router_test

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

func startRouterWithReplicas(t *testing.T, settings map[string]string, workerIDs ...uint32) *testRouter {
	cluster := fakecluster.New(t, settings)
	cluster.Replicas = workerIDs
	return startRouterOf(t, cluster, router.Config{})
}

func TestBrokenEngineAnswerContinuesOnItsOnlyReplica(t *testing.T) {
	r := startRouterWithReplicas(t, nil, 1)
	r.setFirstReadFault(fakecluster.Fault{BreakAfter: 50000}, fakecluster.Fault{})
	require.NoError(t, r.checkEngine(false))
}

func TestBrokenEngineAnswerSkipsAReplicaThatDiffers(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "10s", "repair_delay": "10m"}, router.Config{})
	faults := []fakecluster.Fault{{BreakAfter: 50000}, {Alter: flipByte(49999)}, {}}
	var requestCount atomic.Int64
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return faults[min(requestCount.Add(1)-1, 2)] })
	require.NoError(t, r.checkEngine(false))
	assert.EqualValues(t, len(faults), requestCount.Load())
}

func TestOneFaultyEngineDoesNotOvertakeAPausedAnswer(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "200ms"}, router.Config{})
	var isOpen atomic.Bool
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
		switch {
		case !isOpen.Load():
			return fakecluster.Fault{TrickleInterval: time.Second, Alter: func([]byte) []byte { return []byte("abcd") }}
		case worker == r.cluster.Workers[0]:
			return fakecluster.Fault{Alter: func([]byte) []byte { return []byte("abc, error") }}
		}
		return fakecluster.Fault{Delay: time.Hour}
	})
	query, chunk := r.pinNewest()
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{SkipAgreement: true})
	isOpen.Store(true)
	answer, err := readAll(reader, err)
	require.NoError(t, err)
	assert.Equal(t, "abcd", string(answer))
}

// With two replicas, no agreement is possible without the stopped worker.
func TestEngineAnswerOfAStoppedWorkerContinuesOnTheOtherReplica(t *testing.T) {
	t.Parallel()
	r := startRouterWithReplicas(t, map[string]string{"heartbeat_interval": "200ms"}, 1, 2)
	stall := fakecluster.Fault{BreakAfter: 50000, Stall: true}
	r.setWorkerFaults(stall, stall)
	query, chunk := r.pinNewest()
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{Body: []byte(engineBody), SkipAgreement: true})
	require.NoError(t, err)
	stoppedName := reader.WorkerName()
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
		if worker.Name == stoppedName {
			fault.Delay = time.Hour
		}
		return fault
	})
	for _, worker := range r.cluster.Workers {
		worker.IgnoresProbes.Store(worker.Name == stoppedName)
	}
	r.updateWorkers(func(worker *pb.RoutingWorker) {
		if worker.Name == stoppedName {
			worker.Liveness = pb.Liveness_LIVENESS_SUSPECT
		}
	})
	answer, err := readAll(reader, nil)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expectedEngineAnswer, answer), "the answer is wrong")
}

func TestAnswerOfTheOnlyReplicaContinuesByADetour(t *testing.T) {
	t.Parallel()
	r := startRouterWithReplicas(t, map[string]string{"heartbeat_interval": "500ms"}, 1)
	var receivedSize atomic.Int64
	r.startLinks(func(gateway net.Conn, data []byte) bool {
		return receivedSize.Add(int64(len(data))) < 80_000 && writeData(gateway, data)
	})
	r.pinNewest()
	r.cluster.StartForwarder()
	r.setFirstReadFault(fakecluster.Fault{TrickleInterval: 50 * time.Millisecond, TrickleSize: 10_000}, fakecluster.Fault{})
	require.NoError(t, r.checkEngine(false))
}

func TestShorterAnswerOfADetourDoesNotEndAnEngineAnswer(t *testing.T) {
	t.Parallel()
	r := startRouterWithReplicas(t, map[string]string{"heartbeat_interval": "200ms"}, 1)
	// A locked linkMutex delays the worker's bytes.
	var linkMutex sync.RWMutex
	r.startLinks(func(gateway net.Conn, data []byte) bool {
		linkMutex.RLock()
		defer linkMutex.RUnlock()
		return writeData(gateway, data)
	})
	query, chunk := r.pinNewest()
	r.cluster.StartForwarder()
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{TrickleInterval: time.Second, Alter: func([]byte) []byte { return []byte("ab") }}
	})
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{SkipAgreement: true})
	require.NoError(t, err)
	linkMutex.Lock()
	restoreLink := sync.OnceFunc(linkMutex.Unlock)
	defer restoreLink()
	var hasDetour atomic.Bool
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		hasDetour.Store(true)
		time.AfterFunc(time.Second, restoreLink)
		return fakecluster.Fault{Alter: func([]byte) []byte { return []byte("a") }}
	})
	answer, err := readAll(reader, nil)
	require.NoError(t, err)
	assert.Equal(t, "ab", string(answer))
	assert.True(t, hasDetour.Load(), "the failed link caused no detour")
}
