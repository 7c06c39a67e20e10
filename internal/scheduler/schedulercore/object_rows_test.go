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

func TestCorrectionWaitsForARowCheckThatFailsRepeatedly(t *testing.T) {
	h := newHarness(t, 3)
	h.holdsRowChecks = true
	h.submitChunk(1, nil)
	h.completeChunk()
	h.submitRequest(buildCorrection(h.machine.State().Number()))
	h.confirmVersion(2)
	h.answerChecksFor(time.Minute, catalog.ObjectUnchecked, "status 503")
	require.Equal(t, catalog.Pending, h.machine.State().Version(2).Phase())
	h.runFor(time.Minute)
	assert.NotNil(t, h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent, FootersValid: true}).Tables)
	assert.Equal(t, catalog.Visible, h.machine.State().Version(2).Phase())
}

// newRevertHarness has just reverted the deletion of an imported chunk of size bytes, as version 2.
func newRevertHarness(t *testing.T, size int64) *harness {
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
	return h
}

func TestRevertedObjectIsHashedBeforeItsPublicationOrElseAfter(t *testing.T) {
	for size, isHashedFirst := range map[int64]bool{1 << 30: true, 1<<30 + 1: false} {
		h := newRevertHarness(t, size)
		require.Len(t, h.checks, 1)
		require.Equal(t, isHashedFirst, h.checks[0].ReadsContents, size)
		assert.True(t, h.checks[0].AcceptsOriginSHA256, size)
		if !isHashedFirst {
			h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent})
		}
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

func TestOverdueHashOfARevertedObjectFollowsItsPublication(t *testing.T) {
	h := newRevertHarness(t, 20e6)
	h.runFor(2 * time.Second)
	hash := h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectUnchecked})
	assert.True(t, hash.ReadsContents)
	assert.Equal(t, 5*time.Second, hash.HashTimeout)
	require.False(t, h.sendObjectReport(&pb.ObjectReport{State: catalog.ObjectPresent}).ReadsContents)
	require.Equal(t, catalog.Visible, h.machine.State().Version(2).Phase())

	hash = h.answerCheck(catalog.ObjectWrong, wrongHashMessage)
	assert.True(t, hash.ReadsContents)
	assert.Zero(t, hash.HashTimeout)
	h.runFor(3 * time.Second)
	assert.Equal(t, []uint64{2}, h.getStatus().GetWrongObjects())
}
