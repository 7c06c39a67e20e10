package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// finishRecoveryFromARolledBackArchive returns the last number and sequence of the lost history, which had had a recovery.
// No node that knows them has reported. See journal/bugs/late-nodes-of-a-rollback.md.
func (h *harness) finishRecoveryFromARolledBackArchive() (lostNumber, lostSequence uint64) {
	archived := h.encodeBackup()
	h.beginEpochAt(archived, 1, 0, false)
	h.requireEndOfRecovery()
	h.commitNumber()
	lostSequence, lostNumber = h.commitWithProof().GetSequence(), h.machine.State().Number()
	// The harness would carry a pending batch of reports into the next epoch.
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
	h.beginEpochAt(archived, 2, 0, false)
	h.requireEndOfRecovery()
	require.Greater(h.t, lostSequence, h.machine.State().Catalog().Sequence())
	return lostNumber, lostSequence
}

// A worker up to v0.4.0 stores a sequence, but no proof.
func TestLateWorkersWithoutProofsRevealARollback(t *testing.T) {
	testenv.ExpectFailure(t, "the rollback goes unnoticed")
	h := newHarness(t, 3)
	_, lostSequence := h.finishRecoveryFromARolledBackArchive()
	h.restartWorkers(lostSequence, lostSequence, lostSequence)
	h.runFor(10 * time.Second)
	require.True(t, h.lostCommitsCount > 0 || h.core.CheckArchiveIsCurrent() != nil, "the rollback goes unnoticed")
}

func TestLateGatewayGetsNoSnapshotOfARolledBackArchive(t *testing.T) {
	testenv.ExpectFailure(t, "the gateway gets the outdated snapshot")
	h := newHarness(t, 3)
	lostNumber, _ := h.finishRecoveryFromARolledBackArchive()
	hello := newHello(lostNumber)
	hello.FeatureLevel, h.fullSnapshots = nodeprotocol.FeatureLevel, nil
	if h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now) == nil {
		h.runFor(time.Second)
	}
	require.Empty(t, h.fullSnapshots, "the gateway gets the outdated snapshot")
}
