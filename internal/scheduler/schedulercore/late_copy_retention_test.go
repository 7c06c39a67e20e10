package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// requireLateCopyRetained reports a copy of a version outside the catalog, which must outlast max_query_duration.
func (h *harness) requireLateCopyRetained(versionID uint64) {
	require.True(h.t, h.machine.State().Version(versionID).IsZero())
	h.workers[0].unknown = []*pb.UnknownCopy{{Version: versionID, Size: 1}}
	h.runFor(3 * time.Second)
	h.workers[0].unknown = nil
	h.runFor(h.machine.State().Settings().MaxQueryDuration)
	version := h.machine.State().Version(versionID)
	isRetired := func(replica placement.Replica) bool { return replica.State() == placement.Retired }
	require.True(h.t, !version.IsZero() && version.HasReplica(isRetired), "the copy is dropped before the query's deadline")
}

func TestRestoreRetainsTheCopiesOfAChangeThatWasPendingInTheBackup(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(1, nil)
	h.runFor(time.Second)
	stored, err := checkpoint.DecodeCatalog(h.encodeBackup())
	require.NoError(t, err)
	lastKnownNumber := h.machine.State().Number()
	h.completeChunk()

	h.sealState(placement.NewFromCatalog(stored), placement.Recovery{LastKnownNumber: lastKnownNumber})
	h.finishRecovery()
	h.requireLateCopyRetained(1)
}

func TestRecoveryRetainsTheCopiesThatASilentGatewayReads(t *testing.T) {
	h := decideCorrection(t)
	number := h.machine.State().Number()
	h.publishCorrection()
	h.runFor(h.machine.State().Retention() - 10*time.Second)
	for range 60 {
		h.reportHistoryRead(h.machine.State().Number(), number)
		h.runFor(time.Second)
	}
	h.recoverFromArchive()
	h.finishRecovery(2)
	h.requireLateCopyRetained(1)
}
