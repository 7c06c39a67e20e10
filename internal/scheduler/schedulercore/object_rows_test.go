package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// confirmVersion lets every worker report a complete copy.
func (h *harness) confirmVersion(id uint64) {
	h.runFor(time.Second)
	for _, worker := range h.workers {
		worker.findings.Complete = []uint64{id}
	}
	h.runFor(3 * time.Second)
}

func TestEachLeaderComparesJSONRowsBeforeTheDecision(t *testing.T) {
	h := newHarness(t, 3)
	h.holdsRowChecks = true
	h.submitChunk(1, nil)
	h.completeChunk()
	h.submitRequest(buildCorrection(h.machine.State().Number()))
	h.runFor(time.Second)
	passed := func() *pb.ObjectReport { return &pb.ObjectReport{State: catalog.ObjectPresent, FootersValid: true} }
	assert.Len(t, h.sendObjectReport(passed()).Tables.RemovedChunks, 1)

	h.restartFromCheckpoint()
	h.confirmVersion(2)
	require.Equal(t, catalog.Pending, h.machine.State().Version(2).Phase())
	h.sendObjectReport(passed())
	assert.Equal(t, catalog.Visible, h.machine.State().Version(2).Phase())
}

func TestRevertedObjectIsHashedBeforeItsPublicationOrElseAfter(t *testing.T) {
	for size, isHashedFirst := range map[int64]bool{1 << 30: true, 1<<30 + 1: false} {
		h := newHarness(t, 3)
		for _, worker := range h.workers {
			worker.session, worker.incarnation, worker.findings.Spec = 2, 0, &pb.WorkerSpec{Capacity: 1 << 40, DownloadBudget: 1 << 40}
		}
		h.runFor(5 * time.Second)
		h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events", Replicas: 3}))
		addition := buildCorrection(0)
		addition.Add[0].Size = size
		h.submitRequest(addition)
		h.confirmVersion(1)
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", Replace: []*pb.KeyRange{{End: 1}}, BasedOn: new(h.machine.State().Number())})
		h.runFor(3 * time.Second)
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", RevertChange: 2})
		h.confirmVersion(2)

		check := h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent})
		require.Equal(t, isHashedFirst, check.ReadsContents, size)
		assert.True(t, check.AcceptsOriginSHA256, size)
		require.Equal(t, isHashedFirst, h.machine.State().Version(2).Phase() == catalog.Pending, size)
		require.True(t, h.answerCheck(catalog.ObjectWrong, wrongHashMessage).ReadsContents, size)
		h.runFor(3 * time.Second)
		if isHashedFirst {
			assert.Zero(t, h.machine.State().Dataset("events").VisibleChunks())
		} else {
			assert.Equal(t, []uint64{2}, h.getStatus().GetWrongObjects())
		}
	}
}
