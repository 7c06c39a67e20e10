package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReportWithOnlyAFailedLinkChargesTheCopy(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	for _, worker := range h.workers {
		worker.findings.Reset()
	}
	h.deleteChunk()
	h.runFor(2 * time.Second)
	h.apply(placement.BuildSubmitCommands([]*pb.ChangeRequest{{Dataset: "events", RevertChange: 2}}, 1)[0])
	h.runFor(2 * time.Second)
	version, worker := h.machine.State().Version(2), h.getRecord(0)
	require.NotNil(t, version)
	require.True(t, version.IsAssignedLink(worker))

	h.workers[0].findings.Failures = []*pb.DownloadFailure{{Version: version.ID, Kind: pb.FailureKind_FAILURE_KIND_LINK}}
	h.runFor(2 * time.Second)
	assert.False(t, version.IsAssignedLink(worker))
	assert.Equal(t, placement.Assigned, version.FindReplica(worker).State)
	assert.Equal(t, 2*version.Size, worker.Usage.UsedBytes)
}
