package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestRepeatedDrainOfAnUnreachableWorkerChecksTheFloorAgain(t *testing.T) {
	h := recoverWithoutDrainingWorker(t)
	h.restartWorker(3)
	h.workers[3].isUnreachable = true
	h.reportCopies(3, 1)
	isDrained := func() bool {
		nodes, err := h.core.ListNodes(h.now)
		require.NoError(t, err)
		return nodes.Workers[3].ReplicaCount == 0
	}
	h.runFor(h.machine.State().Retention() + time.Minute)
	require.True(t, isDrained())

	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect("worker-3", false)))
	h.workers[0].isSilent = true
	h.runFor(time.Minute)
	require.Equal(t, 2, h.getVersion().CountEligible(placement.Listed))
	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect("worker-3", true)))
	h.runFor(time.Minute)
	require.False(t, isDrained(), "the worker may hold a chunk that lacks its floor")

	h.workers[0].isSilent = false
	h.runFor(time.Minute)
	require.True(t, isDrained())
}
