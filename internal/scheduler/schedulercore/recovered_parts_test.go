package schedulercore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// recoverJoinedChunk restarts three workers with version 1, and three others with its parts.
func (h *harness) recoverJoinedChunk(partIDs []uint64) {
	h.restartWithCopies(0, 3, partIDs...)
	h.restartWithCopies(3, 6, 1)
	h.restartWithCopies(6, 9)
	h.runFor(h.machine.State().Retention() / 2)
	require.False(h.t, h.machine.State().IsRestoring() || h.getVersion().HasParts())
	require.Equal(h.t, 3, h.getVersion().CountEligible(placement.Listed))
}

func (h *harness) hasRetiredCopy(versionID uint64) bool {
	version := h.machine.State().Version(versionID)
	return !version.IsZero() && version.CountEligible(placement.Retired) > 0
}

func TestRetiredPartsAreDeletedAfterOneRecovery(t *testing.T) {
	h, partIDs := startRecoveryOfSplitChunk(t)
	h.recoverJoinedChunk(partIDs)
	h.recoverFromArchive()
	h.recoverJoinedChunk(partIDs)
	require.True(t, h.hasRetiredCopy(partIDs[0]))
	h.runFor(h.machine.State().Retention())
	require.False(t, h.hasRetiredCopy(partIDs[0]))
}

func TestRepeatedRecoveriesPostponeNoDeletionOfRetiredParts(t *testing.T) {
	testenv.ExpectFailure(t, "still retained")
	h, partIDs := startRecoveryOfSplitChunk(t)
	h.recoverJoinedChunk(partIDs)
	for count := 0; count < 5 && h.hasRetiredCopy(partIDs[0]); count++ {
		h.recoverFromArchive()
		h.recoverJoinedChunk(partIDs)
	}
	require.False(t, h.hasRetiredCopy(partIDs[0]), "the parts are still retained after three retentions")
}
