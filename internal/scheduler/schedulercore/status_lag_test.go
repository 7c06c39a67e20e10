package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNodeListHasTheLagOfEachWorkerInSeconds(t *testing.T) {
	h := newHarness(t, 3)
	h.workers[0].isFrozen = true
	h.commitNumber()
	h.runFor(12 * time.Second)
	nodes, err := h.core.ListNodes(h.now)
	require.NoError(t, err)
	assert.InDelta(t, 12, nodes.GetWorkers()[0].GetLagSeconds(), 2)
	assert.Zero(t, nodes.GetWorkers()[1].GetLagSeconds())
}

func TestChunkCountsAreIncompleteDuringARecovery(t *testing.T) {
	h := newHarness(t, 1)
	h.recoverFromArchive()
	h.runFor(3 * time.Second)
	require.True(t, h.getStatus().GetRestoring())
	assert.True(t, h.getStatus().GetCountingChunks())
}
