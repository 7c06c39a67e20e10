package schedulercore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSilentHolderOfADecidedChangeDelaysNoOtherUntilItsVerdict(t *testing.T) {
	h := newHarness(t, 5)
	h.submitChunk(1, nil)
	h.runFor(time.Second)
	h.isArchiveStalled = true
	h.completeChunk()
	state := h.machine.State()
	holder := h.getVersion().ReplicaAt(0).Worker().Name()
	digest := strings.Repeat("b", 64)
	chunk := &pb.ChunkSpec{Start: 1, End: 2, Url: "http://origin.test/2", Size: 10, Sha256: digest, Root: digest}
	chunk.Format = jsonLines
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
	for _, worker := range h.workers {
		worker.findings.Complete = []uint64{2}
	}
	h.runFor(3 * time.Second)
	require.Len(t, state.Reservations().ListDecisions(), 2)
	require.NotEqual(t, holder, state.Version(2).ReplicaAt(0).Worker().Name())

	for _, worker := range h.workers {
		worker.isSilent = worker.name == holder
	}
	h.isArchiveStalled = false
	h.restartFromCheckpoint()
	isVisible := func() bool { return h.machine.State().Version(2).Phase() == catalog.Visible }
	h.repeatUntil(state.Settings().SilenceTimeout()/2, (*harness).runStep, isVisible)
	require.Equal(t, catalog.Pending, h.getVersion().Phase())
}

// The silent members may have a publication that the archive lacks, and that a rewind has erased.
func TestWithdrawalWaitsForTheCommitteeOrTheEndOfItsLeases(t *testing.T) {
	h := decideCorrection(t)
	h.setWorkersSilent(true)
	h.isArchiveStalled = false
	h.restartFromCheckpoint()
	state := h.machine.State()
	change := state.Version(2).Change()
	lease := state.Settings().WitnessLease()
	h.repeatUntil(lease, (*harness).runStep, func() bool { return len(state.ListDecisionsToWithdraw()) > 0 })
	h.runFor(state.Settings().HeartbeatInterval)
	require.True(t, change.IsDecisionInForce())
	h.repeatUntil(2*lease, (*harness).runStep, func() bool { return !change.IsDecisionInForce() })
}
