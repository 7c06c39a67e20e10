package router_test

import (
	"bytes"
	"net"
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

// readAcrossAFailedLink runs a query whose engines send "a" and then compute. The links to their workers fail for good
// at that time, and each later run answers "a" at once. It returns the number of runs too.
func readAcrossAFailedLink(t *testing.T, skipsAgreement bool, workerIDs ...uint32) (answer []byte, runCount int64, _ error) {
	r := startRouterWithReplicas(t, map[string]string{"heartbeat_interval": "200ms", "max_query_duration": "20s"}, workerIDs...)
	var hasFailed atomic.Bool
	r.startLinks(func(gateway net.Conn, data []byte) bool { return hasFailed.Load() || writeData(gateway, data) })
	query, chunk := r.pinNewest()
	r.cluster.StartForwarder()
	var requestCount atomic.Int64
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		if requestCount.Add(1); hasFailed.Load() {
			return fakecluster.Fault{Alter: func([]byte) []byte { return []byte("a") }}
		}
		if !skipsAgreement {
			// OpenEngine returns only after the agreement.
			time.AfterFunc(time.Second, func() { hasFailed.Store(true) })
		}
		return fakecluster.Fault{BreakAfter: 1, Stall: true, Alter: func([]byte) []byte { return []byte("ab") }}
	})
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{SkipAgreement: skipsAgreement})
	hasFailed.Store(true)
	answer, err = readAll(reader, err)
	return answer, requestCount.Load(), err
}

func TestShorterAnswerOfADetourDoesNotEndAnEngineAnswer(t *testing.T) {
	t.Parallel()
	_, runCount, err := readAcrossAFailedLink(t, true, 1)
	require.ErrorIs(t, err, router.ErrEngineFailed)
	assert.EqualValues(t, 2, runCount)
}

func TestAgreementConfirmsTheEndOfADetoursAnswer(t *testing.T) {
	t.Parallel()
	answer, _, err := readAcrossAFailedLink(t, false, 1, 2)
	require.NoError(t, err)
	assert.Equal(t, "a", string(answer))
}
