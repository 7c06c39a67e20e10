package workercore

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestResumedAssignmentKeepsItsEntriesAndTakesAPagedDelta(t *testing.T) {
	h := newHarness(t, 1e6, 1e6)
	h.addCopy(1, 10)
	h.addCopy(2, 10)
	h.startWorker()
	h.setState(1, pb.ReplicaState_REPLICA_STATE_LISTED)
	h.openStream(testCluster)
	resumed := h.buildAssignment()
	require.Equal(t, &resumed.Checksum, h.report.AssignmentChecksum)
	resumed.Resumes = true
	h.sendAssignment(resumed)
	assert.Nil(t, h.report.AssignmentChecksum)
	require.Len(t, h.report.Unknown, 1)

	page := h.commitEntry(&pb.AssignmentEntry{Version: 2, State: pb.ReplicaState_REPLICA_STATE_LISTED})
	page.MorePages = true
	h.sendAssignment(page)
	h.sendAssignment(h.buildAssignment())
	assert.Empty(t, h.report.Unknown)
}
