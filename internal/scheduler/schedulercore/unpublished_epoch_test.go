package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

func (h *harness) requireWaiverWithoutLoss() {
	wasNeeded, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(h.t, err)
	require.True(h.t, wasNeeded)
	require.False(h.t, h.core.IsLossAccepted())
	h.runFor(time.Minute)
	require.False(h.t, h.core.IsLossAccepted())
}

func TestEpochOfARefusedRecoveryIsNoLostHistory(t *testing.T) {
	h := newHarness(t, 3)
	hello := newHello(2 << nodeprotocol.EpochShift)
	hello.ArchiveProof = h.commitWithProof()
	h.recoverFromArchive()
	for _, worker := range h.workers {
		require.ErrorContains(t, h.core.OpenWorkerStream(99, worker.name, worker.name, hello, h.now), "has epoch 2")
	}
	h.runFor(time.Minute)
	assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "a later epoch")
	h.requireWaiverWithoutLoss()
	assert.Equal(t, 1, h.lostCommitsCount)
	assert.EqualValues(t, 2, h.core.GetLostEpoch())
}

func TestEpochOfOneWorkerNeitherCostsChangesNorUndoesAWaiver(t *testing.T) {
	h := newHarness(t, 6)
	h.recoverFromArchive()
	h.restartInEpoch(0, 0)
	h.restartInEpoch(1, 0)
	require.Error(t, h.core.OpenWorkerStream(99, "liar", "liar", newHello(50<<nodeprotocol.EpochShift), h.now))
	h.runFor(time.Minute)
	h.requireWaiverWithoutLoss()
	assert.Zero(t, h.lostCommitsCount)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestEpochOfAGatewayRevealsARollback(t *testing.T) {
	h := newHarness(t, 3)
	h.recoverFromArchive()
	hello := newHello(2 << nodeprotocol.EpochShift)
	hello.FeatureLevel = nodeprotocol.FeatureLevel
	require.Error(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	h.requireRollbackRefusal()
}
