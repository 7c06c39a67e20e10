package router_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

// Each test reads these keys of version 1, as rows or as the same bytes.
const firstKey, endKey = 1000, 3000

var expectedRows = fakecluster.FormatRows(1, firstKey, endKey)

func (r *testRouter) readAnswer(asRows bool) ([]byte, error) {
	query, chunk := r.pinNewest()
	ctx, cancel := context.WithTimeout(r.t.Context(), waitTimeout)
	defer cancel()
	if asRows {
		return readAll(query.OpenRows(ctx, chunk, firstKey, endKey))
	}
	return readAll(query.OpenBytes(ctx, chunk, firstKey*fakecluster.RowSize, int64(len(expectedRows))))
}

func readAll(reader *router.Reader, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func (r *testRouter) requireCorrectAnswer(asRows bool) {
	answer, err := r.readAnswer(asRows)
	require.NoError(r.t, err)
	require.True(r.t, bytes.Equal(expectedRows, answer), "the answer is wrong")
}

// updateWorkers publishes the result of update for each worker.
func (r *testRouter) updateWorkers(update func(*pb.RoutingWorker)) {
	delta := new(pb.SnapshotDelta)
	for worker := range r.cluster.Snapshot().Workers() {
		updated := &pb.RoutingWorker{Id: worker.ID, Name: worker.Name, Address: worker.Address, Operator: worker.Operator, Liveness: worker.Liveness}
		update(updated)
		delta.Workers = append(delta.Workers, updated)
	}
	r.cluster.Publish(delta)
}

func flipByte(offset int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[offset] ^= 1
		return data
	}
}

func listForgeries() map[string]fakecluster.Fault {
	const middle = 2000 * fakecluster.RowSize
	otherVersion := fakecluster.FormatRows(2, 0, 5000)
	return map[string]fakecluster.Fault{
		"flipped byte":    {Alter: flipByte(middle + 10)},
		"first row":       {DroppedFirstRows: 1},
		"middle row":      {Alter: func(data []byte) []byte { return slices.Delete(data, middle, middle+fakecluster.RowSize) }},
		"last row":        {DroppedLastRows: 1},
		"all rows":        {DroppedLastRows: endKey - firstKey},
		"another version": {Alter: func([]byte) []byte { return otherVersion }},
	}
}

func TestFaultyWorkersAreBypassedAndReported(t *testing.T) {
	faults := listForgeries()
	for _, status := range []int{204, 400, 404, 410, 422, 500, 501, 503} {
		faults[fmt.Sprint("status ", status)] = fakecluster.Fault{Status: status}
	}
	faults["stall"] = fakecluster.Fault{BreakAfter: 40000, Stall: true}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, nil, router.Config{})
			r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
				if worker == r.cluster.Workers[2] {
					return fakecluster.Fault{}
				}
				return fault
			})
			expectedKind := pb.WorkerFaultKind_WORKER_FAULT_KIND_INVALID_PROOF
			if fault.Status != 0 || fault.Stall {
				expectedKind = pb.WorkerFaultKind_WORKER_FAULT_KIND_REFUSAL
			}
			reported, deadline := map[uint32]pb.WorkerFaultKind{}, time.Now().Add(waitTimeout)
			for len(reported) < 2 && time.Now().Before(deadline) {
				r.requireCorrectAnswer(true)
				r.requireCorrectAnswer(false)
				for _, entry := range r.cluster.LastReport.Load().WorkerFaults {
					reported[entry.Worker] = entry.Kind
				}
				time.Sleep(pollInterval)
			}
			assert.Equal(t, map[uint32]pb.WorkerFaultKind{1: expectedKind, 2: expectedKind}, reported)
		})
	}
}

func TestWorkerThatHangsEveryReadIsReported(t *testing.T) {
	r := startRouter(t, nil, router.Config{Site: "site-1"})
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
		if worker == r.cluster.Workers[0] {
			fault.Delay = time.Hour
		}
		return fault
	})
	deadline := time.Now().Add(waitTimeout)
	isHungWorker := func(read *pb.WorkerFault) bool { return read.Worker == 1 }
	for !slices.ContainsFunc(r.cluster.LastReport.Load().GetUnansweredReads(), isHungWorker) {
		require.True(t, time.Now().Before(deadline), "no report names worker 1")
		r.requireCorrectAnswer(true)
	}
}

func TestForgeryByAllReplicasIsAnError(t *testing.T) {
	for name, fault := range listForgeries() {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, nil, router.Config{})
			r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fault })
			for _, asRows := range []bool{true, fault.Alter == nil} {
				answer, err := r.readAnswer(asRows)
				require.ErrorIs(t, err, router.ErrUnavailable)
				assert.ErrorContains(t, err, "invalid proof")
				assert.True(t, bytes.HasPrefix(expectedRows, answer))
			}
		})
	}
}

func TestWorkerThatClaimsAnEarlierReleaseMustProveItsReads(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{Alter: flipByte(0)} })
	r.updateWorkers(func(worker *pb.RoutingWorker) { worker.FeatureLevel = 0 })
	_, err := r.readAnswer(true)
	require.ErrorContains(t, err, "invalid proof")
}

func TestReadsStayAtTheOwnSiteWhileItServes(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "1m", "repair_delay": "10m"}, router.Config{Site: "site-2"})
	r.updateWorkers(func(worker *pb.RoutingWorker) { worker.Site = fmt.Sprint("site-", worker.Id) })
	var isLocalWorkerBroken atomic.Bool
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
		if isLocalWorkerBroken.Load() && worker.Name == "worker-2" {
			fault.Status = 500
		}
		return fault
	})
	query, chunk := r.pinNewest()
	for range 300 {
		require.NoError(t, r.readRows(query, chunk))
	}
	assert.Zero(t, r.cluster.Workers[0].ReadCount.Load()+r.cluster.Workers[2].ReadCount.Load())
	assert.Equal(t, "site-2", r.cluster.LastReport.Load().Site)
	isLocalWorkerBroken.Store(true)
	require.NoError(t, r.readRows(query, chunk))
}
