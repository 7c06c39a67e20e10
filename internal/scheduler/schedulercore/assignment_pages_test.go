package schedulercore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyAWorkerWithACurrentAssignmentResumesIt(t *testing.T) {
	h := newHarness(t, 1)
	worker, emptyNumber := h.workers[0], h.workers[0].applied
	h.submitChunk(1, nil)
	h.completeChunk()
	reconnectWorker := func(applied uint64, checksum *uint64) *pb.Assignment {
		worker.applied, worker.findings.AssignmentChecksum, worker.lastAssignment = applied, checksum, nil
		h.core.StreamClosed(0)
		h.openWorkerStream(0)
		h.sendReports()
		return worker.lastAssignment
	}
	number, checksum := worker.applied, worker.lastAssignment.GetChecksum()
	h.commitNumber()
	resumed := reconnectWorker(number, &checksum)
	require.True(t, resumed.GetResumes())
	assert.Empty(t, resumed.GetEntries())
	assert.Len(t, resumed.GetRevokedNodes(), 1)

	assert.True(t, reconnectWorker(number, nil).GetFull(), "an earlier release")
	assert.True(t, reconnectWorker(number, new(checksum+1)).GetFull())
	assert.True(t, reconnectWorker(emptyNumber, &checksum).GetFull(), "the checksum omits download orders")
	h.restartFromCheckpoint()
	assert.True(t, reconnectWorker(emptyNumber, &checksum).GetFull())
}
