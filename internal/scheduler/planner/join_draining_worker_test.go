package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// drainOperatorDuringPut drains the last of operatorCount operators once the parts of a chunk
// with that floor are assigned, and returns when the chunk is visible.
func drainOperatorDuringPut(t *testing.T, operatorCount int, hasEngine bool) (h *harness, version placement.Version, draining []placement.Worker) {
	return drainOperatorsDuringPut(t, operatorCount, 1, hasEngine)
}

func drainOperatorsDuringPut(t *testing.T, operatorCount, drainedCount int, hasEngine bool) (h *harness, version placement.Version, draining []placement.Worker) {
	h = newHarness(t)
	h.SetFloor(uint32(operatorCount))
	h.SetSetting("pause_rebalance", "true")
	for index := range 60 {
		name := fmt.Sprint("worker-", index)
		spec := &pb.WorkerSpec{
			Address: name + ":1", Capacity: 10 * chunkSize, DownloadBudget: 100, UploadLimit: 100, FeatureLevel: nodeprotocol.FeatureLevel, HasEngine: hasEngine && index < 20,
		}
		registration := &pb.Registration{Name: name, Operator: fmt.Sprint("operator-", index%operatorCount), Session: 1, Spec: spec}
		h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration})
		if worker := h.Connect(h.WorkerByName(name)); index%operatorCount >= operatorCount-drainedCount {
			draining = append(draining, worker)
		}
	}
	h.runCycles(2)
	change, version := h.putWithParts(0)
	h.runUntil(5, func() bool { return version.HasParts() && version.Parts()[0].ReplicaCount() > 0 })
	require.True(t, change.IsPending())
	for _, worker := range draining {
		h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, worker))
	}
	h.runUntilVisible(20, change)
	require.True(t, version.HasParts())
	return h, version, draining
}

func countWholeCopies(version placement.Version, workers []placement.Worker) (copyCount int) {
	for _, worker := range workers {
		if !version.FindReplica(worker).IsZero() {
			copyCount++
		}
	}
	return copyCount
}

func TestJoinForEnginesUsesADrainingWorkerAsItsSecondOperator(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		h, version, draining := drainOperatorDuringPut(t, 2, true)
		h.runUntil(40, func() bool {
			if changesLeader {
				h.changeLeader()
			}
			return !version.HasParts()
		})
		require.Equal(t, 2, version.CountOperators(func(replica placement.Replica) bool { return replica.State() == placement.Listed }))
		require.Equal(t, 1, countWholeCopies(version, draining))

		h.addCurrentWorkers(1, "", 10*chunkSize, 100)
		h.runUntil(200, func() bool { return countWholeCopies(version, draining) == 0 && h.PartCharges() == 0 })
	}
}

func TestJoinRetriesAFailedDownloadOfADrainingWorker(t *testing.T) {
	h, version, draining := drainOperatorDuringPut(t, 2, true)
	for _, worker := range draining {
		h.failures[worker] = &pb.DownloadFailure{Message: "connection reset"}
	}
	h.runCycles(100)
	require.True(t, version.HasParts())
	clear(h.failures)
	h.runUntil(100, func() bool { return !version.HasParts() })
}

func TestJoinWithoutEnginesUsesNoDrainingWorker(t *testing.T) {
	h, version, draining := drainOperatorDuringPut(t, 2, false)
	h.runCycles(100)
	require.Zero(t, countWholeCopies(version, draining))
}

func TestJoinDoesNotAwaitTheRetiredPartsOfADrainingOperator(t *testing.T) {
	h, version, draining := drainOperatorDuringPut(t, 3, true)
	h.SetSetting("grace_window", "1h")
	h.runUntil(100, func() bool {
		require.Zero(t, countWholeCopies(version, draining))
		return !version.HasParts()
	})
	require.Len(t, listWorkers(version, placement.Listed), 3)
	require.Equal(t, 2, version.CountOperators(func(replica placement.Replica) bool { return replica.State() == placement.Listed }))
}

func TestWholeCopyOfADrainingWorkerHoldsNoJoin(t *testing.T) {
	h, version, draining := drainOperatorsDuringPut(t, 4, 3, true)
	h.runUntil(40, func() bool { return countWholeCopies(version, draining) > 0 })
	h.addCurrentWorkers(1, "", 10*chunkSize, 100)
	h.runUntil(400, func() bool { return !version.HasParts() && countWholeCopies(version, draining) == 0 })
}
