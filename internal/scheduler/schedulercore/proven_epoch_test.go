package schedulercore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestProvenEpochCountsAfterAnyNumberOfAcceptedLosses(t *testing.T) {
	const epoch = 1000
	hello := newHello(epoch << nodeprotocol.EpochShift)
	hello.ArchiveProof = &pb.ArchiveProof{EpochStart: hello.Applied, Sequence: 1}

	h := newHarness(t, 3)
	h.recoverFromArchive()
	require.Error(t, h.core.OpenWorkerStream(99, "worker", "worker", hello, h.now))
	assert.Zero(t, h.core.GetLostEpoch(), "the proof has no valid code")
	hello.ArchiveProof.Mac = h.core.ComputeProofMAC("cluster", hello.ArchiveProof)
	require.Error(t, h.core.OpenWorkerStream(99, "worker", "worker", hello, h.now))
	assert.EqualValues(t, epoch, h.core.GetLostEpoch())

	h = newHarness(t, 0)
	hello.ClusterId, hello.ArchiveProof.Mac = "other", h.core.ComputeProofMAC("other", hello.ArchiveProof)
	require.Error(t, h.core.OpenWorkerStream(99, "worker", "worker", hello, h.now))
	backup := catalog.New()
	require.NoError(t, backup.Apply(catalog.NewInitializeEffect("other", h.machine.State().Settings().ToProto()), catalog.Commit{Number: 1}).Err)
	assert.EqualValues(t, epoch, h.core.FindRefusedEpoch(placement.NewFromCatalog(backup)))
}
