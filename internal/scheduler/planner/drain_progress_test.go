package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

func TestDrainEndsWhileAChangeIsPending(t *testing.T) {
	testenv.ExpectFailure(t, "the drained worker has replicas")
	h := newHarness(t)
	h.setFloor(2)
	workers := h.addWorkersOfOperator("a", 2, 10*chunkSize)
	h.stalled[h.addWorkersOfOperator("b", 1, 10*chunkSize)[0]] = true
	change := h.putChunks(0, 1, chunkSize)
	h.runCycles(20)
	holder := workers[0]
	if len(holder.Versions) == 0 {
		holder = workers[1]
	}
	require.Len(t, holder.Versions, 1)
	h.RunCycle(h.NewOperation(state.OpDrainWorker, nil, holder))
	h.runCycles(300)
	require.True(t, change.IsPending())
	assert.Zero(t, holder.Usage.ActiveBytes(), "the drained worker has replicas")
}

func TestDrainEndsWithOneRemainingOperator(t *testing.T) {
	testenv.ExpectFailure(t, "the drained worker has replicas")
	h := newHarness(t)
	h.setFloor(2)
	workers := h.addWorkersOfOperator("a", 2, 10*chunkSize)
	holder := h.addWorkersOfOperator("b", 1, 10*chunkSize)[0]
	h.AddVisible(0, 10, chunkSize, workers[0], holder)
	h.RunCycle(h.NewOperation(state.OpDrainWorker, nil, holder))
	h.runCycles(300)
	require.Len(t, workers[1].Versions, 1)
	assert.Zero(t, holder.Usage.ActiveBytes(), "the drained worker has replicas")
}
