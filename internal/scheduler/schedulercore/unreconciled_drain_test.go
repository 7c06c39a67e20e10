package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// recoverWithoutDrainingWorker ends a recovery in which every worker but the draining worker-3 reports its copy of the only chunk.
func recoverWithoutDrainingWorker(t *testing.T) *harness {
	h := newServingHarness(t)
	h.addWorkers(1)
	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect("worker-3", true)))
	h.recoverFromState(h.machine.State())
	h.workers[3].isSilent = true
	h.restartWithCopies(0, 3, 1)
	h.runFor(5 * time.Minute)
	require.False(t, h.machine.State().IsRestoring())
	require.True(t, h.getRecord(3).IsDraining())
	return h
}

func TestDrainOfAnAbsentWorkerWithoutAnInventoryEndsWithItsRemoval(t *testing.T) {
	h := recoverWithoutDrainingWorker(t)
	h.runFor(31 * h.machine.State().Settings().RepairDelay)
	require.True(t, h.getRecord(3).IsZero())
}

func TestDrainOfAnUnreachableWorkerWithoutAnInventoryEnds(t *testing.T) {
	h := recoverWithoutDrainingWorker(t)
	h.workers[3].isUnregistered = true
	for range 180 {
		// A running worker registers again after the leader has removed it.
		if h.workers[3].isUnregistered {
			h.restartWorker(3)
			h.workers[3].isUnreachable = true
			h.reportCopies(3, 1)
		}
		h.runFor(time.Minute)
		require.Equal(t, 3, h.getVersion().CountEligible(placement.Listed))
		nodes, err := h.core.ListNodes(h.now)
		require.NoError(t, err)
		if len(nodes.Workers) == 4 {
			require.True(t, nodes.Workers[3].GetStatus().GetDraining())
			if nodes.Workers[3].ReplicaCount == 0 {
				return
			}
		}
	}
	t.Fatal("the drain has not ended in three hours, although the chunk has its floor on other workers")
}

func TestDrainOfAnUnreachableWorkerWaitsForTheFloorOfItsCopies(t *testing.T) {
	h := newServingHarness(t)
	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect("worker-2", true)))
	h.recoverFromState(h.machine.State())
	h.workers[2].isSilent = true
	h.restartWithCopies(0, 2, 1)
	h.runFor(5 * time.Minute)
	h.restartWorker(2)
	h.workers[2].isUnreachable = true
	h.reportCopies(2, 1)
	h.runFor(h.machine.State().Retention() + 10*time.Minute)
	require.Equal(t, 2, h.getVersion().CountEligible(placement.Listed))
	require.Equal(t, placement.Dead, h.getRecord(2).Liveness())
	nodes, err := h.core.ListNodes(h.now)
	require.NoError(t, err)
	require.NotZero(t, nodes.Workers[2].ReplicaCount)
}
