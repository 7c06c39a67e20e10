package router_test

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

// setWorkerFaults gives each worker the fault at its index.
func (r *testRouter) setWorkerFaults(faults ...fakecluster.Fault) {
	byWorker := map[*fakecluster.Worker]fakecluster.Fault{}
	for index, fault := range faults {
		byWorker[r.cluster.Workers[index]] = fault
	}
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault { return byWorker[worker] })
}

func TestForgingEngineIsOutvotedAndReportedByDefault(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	r.setWorkerFaults(fakecluster.Fault{Alter: flipByte(0)})
	query, chunk := r.pinNewest()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var report *pb.GatewayReport
	for len(report.GetOutvotedWorkers()) == 0 {
		answer, err := readAll(query.OpenEngine(ctx, chunk, 0, 10, router.EngineRequest{}))
		require.NoError(t, err)
		require.Equal(t, "1 0 10 \n", string(answer))
		time.Sleep(pollInterval)
		report = r.cluster.LastReport.Load()
	}
	require.Len(t, report.OutvotedWorkers, 1)
	assert.EqualValues(t, 1, report.OutvotedWorkers[0].Worker)
	assert.Empty(t, report.WorkerFaults)
}

func TestAgreementDoesNotWaitForAPausedWorker(t *testing.T) {
	rejection, pause := fakecluster.Fault{Status: http.StatusBadRequest}, fakecluster.Fault{Delay: time.Hour}
	for name, test := range map[string]struct {
		first, second fakecluster.Fault
		liveness      pb.Liveness
		expectedErr   error
	}{
		"invalid query":     {rejection, rejection, pb.Liveness_LIVENESS_ALIVE, router.ErrRejected},
		"one refusal":       {rejection, fakecluster.Fault{}, pb.Liveness_LIVENESS_SUSPECT, router.ErrNoAgreement},
		"different answers": {fakecluster.Fault{Alter: flipByte(0)}, fakecluster.Fault{}, pb.Liveness_LIVENESS_SUSPECT, router.ErrNoAgreement},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, map[string]string{"heartbeat_interval": "500ms"}, router.Config{})
			r.updateWorkers(func(worker *pb.RoutingWorker) {
				if worker.Id == 3 {
					worker.Liveness = test.liveness
				}
			})
			r.setWorkerFaults(test.first, test.second, pause)
			r.cluster.Workers[2].IgnoresProbes.Store(true)
			_, err := r.runEngine(true)
			require.ErrorIs(t, err, test.expectedErr)
		})
	}
}

func TestEngineOutcomesAreNeverReportedAsFaults(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "500ms"}, router.Config{})
	r.setWorkerFaults(fakecluster.Fault{Status: http.StatusBadRequest}, fakecluster.Fault{Status: http.StatusBadGateway})
	r.pinNewest()
	const reportCount = 4
	lastSequence := r.cluster.LastReport.Load().Sequence + reportCount
	for r.cluster.LastReport.Load().Sequence < lastSequence {
		_, err := r.runEngine(false)
		require.NoError(t, err)
		require.Empty(t, r.cluster.LastReport.Load().WorkerFaults)
		time.Sleep(pollInterval)
	}
}

func TestOneAnswerBesideUnavailableReplicasIsNoDisagreement(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "500ms"}, router.Config{})
	absence := fakecluster.Fault{Status: http.StatusNotFound}
	r.setWorkerFaults(absence, absence)
	_, err := r.runEngine(true)
	require.ErrorIs(t, err, router.ErrUnavailable)
	require.ErrorContains(t, err, "require_agreement=false")
}

func TestLostReplicasAreNoDisagreement(t *testing.T) {
	for name, testCase := range map[string]struct {
		floor       uint32
		replicas    []uint32
		expectedErr error
	}{
		"one of three":  {3, []uint32{1}, router.ErrUnavailable},
		"none of three": {3, []uint32{}, router.ErrUnavailable},
		"floor of one":  {1, []uint32{1}, router.ErrNoAgreement},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := fakecluster.New(t, nil)
			cluster.Replicas = testCase.replicas
			cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, KeyField: "key", Replicas: testCase.floor}}})
			_, err := startRouterOf(t, cluster, router.Config{}).runEngine(true)
			require.ErrorIs(t, err, testCase.expectedErr)
			require.ErrorContains(t, err, "require_agreement=false")
		})
	}
}

func TestAgreementWaitsForSuspectWorkersThatResume(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "200ms"}, router.Config{})
	r.updateWorkers(func(worker *pb.RoutingWorker) { worker.Liveness = pb.Liveness_LIVENESS_SUSPECT })
	// The pause exceeds the attempt timeout of 3 s.
	pause := fakecluster.Fault{Delay: 4500 * time.Millisecond}
	r.setWorkerFaults(pause, pause)
	_, err := r.runEngine(true)
	require.NoError(t, err)
}

// setFaultSequences gives each worker the faults at its index, one for each read, and then none.
func (r *testRouter) setFaultSequences(sequences ...[]fakecluster.Fault) {
	var mutex sync.Mutex
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
		mutex.Lock()
		defer mutex.Unlock()
		for index, sequence := range sequences {
			if r.cluster.Workers[index] == worker && len(sequence) > 0 {
				fault, sequences[index] = sequence[0], sequence[1:]
			}
		}
		return fault
	})
}

func TestAgreedAnswerOutlastsOneFailureOfEachHolder(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "2s"}, router.Config{})
	r.setFaultSequences([]fakecluster.Fault{{BreakAfter: 40000}}, []fakecluster.Fault{{BreakAfter: 70000}}, []fakecluster.Fault{{BreakAfter: 99000}})
	answer, err := r.runEngine(true)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expectedEngineAnswer, answer))
}

func TestAgreementAsksAReturnedOperatorBeforeTheFirstBlock(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "200ms"}, router.Config{})
	absence := fakecluster.Fault{Status: http.StatusNotFound}
	lateFailure := fakecluster.Fault{Delay: 4 * r.cluster.Snapshot().Settings().SilenceTimeout(), Status: http.StatusBadGateway}
	r.setFaultSequences([]fakecluster.Fault{absence}, []fakecluster.Fault{lateFailure, absence})
	_, err := r.runEngine(true)
	require.NoError(t, err)
}

func TestRetriedOperatorDoesNotAgreeWithItself(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "2s"}, router.Config{})
	breakage := fakecluster.Fault{BreakAfter: 40000}
	r.setWorkerFaults(fakecluster.Fault{Alter: flipByte(50000), BreakAfter: 70000}, breakage, breakage)
	answer, err := r.runEngine(true)
	require.ErrorIs(t, err, router.ErrNoAgreement)
	assert.True(t, bytes.HasPrefix(expectedEngineAnswer, answer))
	for _, worker := range r.cluster.Workers {
		assert.LessOrEqual(t, worker.ReadCount.Load(), int64(2))
	}
}

func TestAgreementOutlastsARollingRestartOfEngines(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "200ms"}, router.Config{})
	outage := fakecluster.Fault{Status: http.StatusBadGateway}
	lateFailure := fakecluster.Fault{Delay: 6 * r.cluster.Snapshot().Settings().SilenceTimeout(), Status: http.StatusBadGateway}
	r.setFaultSequences([]fakecluster.Fault{outage, outage}, []fakecluster.Fault{lateFailure, outage, outage})
	_, err := r.runEngine(true)
	require.NoError(t, err)
}

func TestRequestsAreBoundedIfEveryEngineFailsLate(t *testing.T) {
	for name, requireAgreement := range map[string]bool{"agreement": true, "one engine": false} {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, map[string]string{"heartbeat_interval": "200ms"}, router.Config{})
			lateFailure := fakecluster.Fault{Delay: 2 * r.cluster.Snapshot().Settings().SilenceTimeout(), Status: http.StatusBadGateway}
			r.setWorkerFaults(lateFailure, lateFailure, lateFailure)
			_, err := r.runEngine(requireAgreement)
			require.ErrorIs(t, err, router.ErrEngineFailed)
			for _, worker := range r.cluster.Workers {
				assert.LessOrEqual(t, worker.ReadCount.Load(), int64(4))
			}
		})
	}
}
