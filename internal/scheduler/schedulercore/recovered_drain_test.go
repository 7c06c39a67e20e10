package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestDrainOfADeadWorkerEndsIfItWasReconciledInThisEpoch(t *testing.T) {
	h := newHarness(t, 4)
	getReplicaCount := func() uint32 {
		nodes, err := h.core.ListNodes(h.now)
		require.NoError(t, err)
		require.Equal(t, placement.Dead, nodes.Workers[0].GetStatus().GetLiveness())
		return nodes.Workers[0].ReplicaCount
	}
	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect("worker-0", true)))
	h.recoverFromState(h.machine.State())
	h.restartWorker(0)
	h.runFor(10 * time.Second)
	require.True(t, h.machine.State().WorkerByName("worker-0").IsReconciled())
	h.workers[0].isSilent = true
	h.runFor(30 * time.Minute)
	assert.Zero(t, getReplicaCount())

	h.recoverFromState(h.machine.State())
	assert.False(t, h.machine.State().WorkerByName("worker-0").ToStatus().GetWasReconciled(), "the recovery has discarded its records")
}
