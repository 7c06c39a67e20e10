package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// downloadSlowly reports one more byte of version 1 in every 10 s of duration.
func (h *harness) downloadSlowly(workers []*scriptedWorker, duration time.Duration) {
	for written := range int64(duration / (10 * time.Second)) {
		for _, worker := range workers {
			worker.findings.Progress = []*pb.DownloadProgress{{Version: 1, Received: written + 1, Written: written + 1}}
		}
		h.runFor(10 * time.Second)
	}
}

func TestSlowDownloadsOfAFillOutlastNoGatewayLease(t *testing.T) {
	h := newHarness(t, 4)
	h.submitChunk(3, nil)
	h.completeChunk()
	formerNumber := h.machine.State().Number()
	h.acceptLoss()
	h.reportFromGateway(formerNumber)
	h.restartWithCopies(0, 3)
	h.runFor(20 * time.Second)
	require.Contains(t, h.getStatus().GetRestoreWaitingReason(), "the download of 1 chunk", "the downloads must overlap the wait for the absent worker")
	h.downloadSlowly(h.workers, h.machine.State().Settings().GraceWindow/4)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestSlowWorkerHoldsNoFillForAReadableChunk(t *testing.T) {
	h := startFillWithoutAHolder(t)
	h.workers[0].findings.Complete = []uint64{1}
	h.runFor(5 * time.Second)
	require.Equal(t, 1, h.getVersion().CountEligible(placement.Listed))
	h.downloadSlowly(h.workers[1:], h.machine.State().Settings().GraceWindow/4)
	assert.False(t, h.machine.State().IsRestoring())
}
