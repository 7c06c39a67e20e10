package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPatchedObjectIsHashedBeforeVisibility(t *testing.T) {
	h := newPatchedHarness(t)
	h.answerCheck(catalog.ObjectUnchecked, "connection refused")
	h.runFor(2 * time.Second)
	assert.Contains(t, h.getChange().GetWaitingReason(), "connection refused")
	// A scheduler of an earlier release checks only the size.
	h.answerCheck(catalog.ObjectPresent, "")
	h.runFor(2 * time.Second)
	require.Equal(t, catalog.Pending, h.getVersion().Phase())
	assert.True(t, h.answerCheck(catalog.ObjectVerified, "").ReadsContents)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
}

func TestWrongHashFailsAPatchedChangeAtOnce(t *testing.T) {
	h := newPatchedHarness(t)
	h.answerCheck(catalog.ObjectWrong, wrongHashMessage)
	assert.Contains(t, h.getChange().GetError(), wrongHashMessage)
}

func TestAdoptedObjectIsSizedBeforeVisibilityAndHashedAfter(t *testing.T) {
	for _, isOffered := range []bool{true, false} {
		h := newHarness(t, 4)
		h.submitChunk(3, nil)
		fingerprint := nodeprotocol.ComputeFingerprint(h.getVersion().ToSpec().GetSha256())
		for _, worker := range h.workers {
			if isOffered {
				// It has since been restarted without --adopt.
				worker.unknown = []*pb.UnknownCopy{{Version: 1, Size: 10, Fingerprint: fingerprint}}
			} else {
				worker.session, worker.incarnation, worker.findings.Spec = 2, 0, &pb.WorkerSpec{Adopts: true}
			}
		}
		h.runFor(5 * time.Second)
		h.completeChunk()
		h.runFor(time.Second)
		require.Equal(t, catalog.Pending, h.getVersion().Phase(), "isOffered=%t", isOffered)
		assert.False(t, h.answerCheck(catalog.ObjectPresent, "").ReadsContents)
		require.Equal(t, catalog.Visible, h.getVersion().Phase())

		h.restartFromCheckpoint()
		h.runFor(time.Second)
		assert.True(t, h.answerCheck(catalog.ObjectWrong, wrongHashMessage).IsBackground)
		h.runFor(3 * time.Second)
		assert.Equal(t, []uint64{1}, h.getStatus().GetWrongObjects())

		h.answerCheck(catalog.ObjectVerified, "")
		h.runFor(time.Minute)
		assert.Empty(t, h.getStatus().GetWrongObjects(), "the object has been restored")
		assert.Empty(t, h.checks)
	}
}

// answerChecksFor gives every check the same answer for duration.
func (h *harness) answerChecksFor(duration time.Duration, result pb.ObjectState, message string) {
	for end := h.now + duration; h.now < end; h.runFor(100 * time.Millisecond) {
		if len(h.checks) > 0 {
			h.answerCheck(result, message)
		}
	}
}

func TestOnlyAnUnbrokenSeriesOfRefusalsFailsAChange(t *testing.T) {
	h := newPatchedHarness(t)
	for range 3 {
		h.answerChecksFor(25*time.Second, catalog.ObjectWrong, "status 404")
		h.answerChecksFor(10*time.Second, catalog.ObjectUnchecked, "status 404")
		require.Contains(t, h.getChange().GetWaitingReason(), "status 404")
	}
	h.answerChecksFor(40*time.Second, catalog.ObjectWrong, "status 404")
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, h.getChange().GetState())
	assert.Contains(t, h.getChange().GetError(), "status 404")
}

func TestCheckOfAPatchedObjectSuppliesItsRoot(t *testing.T) {
	h := newHarness(t, 1)
	h.submitChunk(1, testPatch)
	h.answerCheck(catalog.ObjectVerified, "")
	h.runFor(3 * time.Second)
	h.completeChunk()
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
	assert.Empty(t, h.checks)
}

func TestObjectThatARepairHasAvoidedIsChecked(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	h.workers[0].findings.SuspectObjects = []uint64{1, 99}
	h.runFor(3 * time.Second)
	require.Len(t, h.checks, 1)
	h.answerChecksFor(time.Minute, catalog.ObjectVerified, "")
	h.runFor(10 * time.Second)
	assert.Empty(t, h.checks, "a holder cannot request checks indefinitely")
}

func TestUpgradeChecksTheVisibleObjectsOfAdoptingWorkers(t *testing.T) {
	assertObjectCheckAfterUpgrade(t, true)
}

func TestUpgradeChecksAnAdoptedObjectWithoutAnAdoptingHolder(t *testing.T) {
	assertObjectCheckAfterUpgrade(t, false)
}

// assertObjectCheckAfterUpgrade starts from the state that an adoption by an earlier
// release leaves, which equals that of a download.
func assertObjectCheckAfterUpgrade(t *testing.T, holderAdopts bool) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	if holder := h.workers[0]; holderAdopts {
		holder.session, holder.incarnation, holder.findings.Spec = 2, 0, &pb.WorkerSpec{Adopts: true}
	}
	h.runFor(5 * time.Second)
	require.Equal(t, catalog.Visible, h.getVersion().Phase())
	require.Empty(t, h.checks)
	h.requireBackgroundHashes()
	h.runFor(10 * time.Second)
	require.NotEmpty(t, h.checks, "the adopted object is not checked")
	assert.True(t, h.answerCheck(catalog.ObjectWrong, wrongHashMessage).IsBackground)
	h.runFor(3 * time.Second)
	assert.Equal(t, []uint64{1}, h.getStatus().GetWrongObjects())
}

func TestStatusWarnsOfAChangeWhoseObjectIsUnreadable(t *testing.T) {
	h := newPatchedHarness(t)
	h.answerChecksFor(30*time.Second, catalog.ObjectUnchecked, "status 404")
	assert.Regexp(t, "change .* stays pending.*status 404", h.getStatus().GetOriginProblem())
	h.answerChecksFor(10*time.Second, catalog.ObjectVerified, "")
	assert.Empty(t, h.getStatus().GetOriginProblem())
}

func TestFinishedCheckIsNotRepeatedBeforeItsReportArrives(t *testing.T) {
	const slotCount = 8
	h := newHarness(t, 2)
	h.submitChunk(2, testPatch)
	for key := int64(1); key < slotCount; key++ {
		chunk := &pb.ChunkSpec{Start: key, End: key + 1, Url: fmt.Sprint("http://origin.test/other-", key), Size: 10, Sha256: fmt.Sprintf("%064x", key), Patch: testPatch}
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
	}
	h.runFor(time.Second)
	require.Len(t, h.checks, slotCount)
	// The confirmations queue the version again, while its check runs.
	h.completeChunk()
	h.runFor(2 * time.Second)
	h.core.ObjectChecked(&pb.ObjectReport{Version: 1, State: catalog.ObjectVerified, Root: trueRoot, Format: jsonLines}, h.now)
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 99, Sequence: 1}}, h.now)
	h.runFor(time.Second)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
	assert.Len(t, h.checks, slotCount)
}

// newHarnessWithQueuedChecks upgrades a cluster of 20 versions, whose first checks never end.
func newHarnessWithQueuedChecks(t *testing.T) *harness {
	const versionCount = 20
	h := newHarness(t, 3)
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events", Replicas: 3}))
	for key := range int64(versionCount) {
		digest := fmt.Sprintf("%064x", key+1)
		chunk := &pb.ChunkSpec{Start: key, End: key + 1, Url: "http://origin.test/" + digest, Size: 10, Sha256: digest, Root: digest, Format: jsonLines}
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
		h.runFor(100 * time.Millisecond)
		for _, worker := range h.workers {
			worker.findings.Complete = append(worker.findings.Complete, uint64(key+1))
		}
		h.sendReports()
	}
	h.requireBackgroundHashes()
	h.runFor(3 * time.Second)
	require.NotEmpty(t, h.checks)
	h.checks = nil
	return h
}

func TestAwaitedObjectDoesNotQueueBehindTheChecksOfAnUpgrade(t *testing.T) {
	h := newHarnessWithQueuedChecks(t)
	version := h.machine.State().Version(10)
	h.core.PrioritizeObjectCheck(version)
	h.runFor(2 * time.Second)
	assert.True(t, h.answerCheck(catalog.ObjectVerified, "").IsAwaited)
	h.core.PrioritizeObjectCheck(version)
	h.runFor(3 * time.Second)
	assert.Equal(t, catalog.ObjectVerified, version.Object())
	assert.Empty(t, h.checks)
}

func TestSuspectObjectDoesNotQueueBehindTheChecksOfAnUpgrade(t *testing.T) {
	const suspectVersion = 10
	h := newHarnessWithQueuedChecks(t)
	h.workers[0].findings.SuspectObjects = []uint64{suspectVersion}
	h.sendReports()
	h.runFor(2 * time.Second)
	assert.EqualValues(t, suspectVersion, h.answerCheck(catalog.ObjectWrong, wrongHashMessage).Version)
}

func TestInconclusiveRefusalsFailAChangeAfterHalfAnHour(t *testing.T) {
	h := newPatchedHarness(t)
	started := h.now
	for ; h.getChange().GetState() == pb.ChangeState_CHANGE_STATE_PENDING && h.now-started < time.Hour; h.runFor(time.Second) {
		if checks := h.checks; len(checks) > 0 {
			h.checks = nil
			h.core.ObjectChecked(&pb.ObjectReport{Version: checks[0].Version, State: catalog.ObjectUnchecked, Error: "status 404", Inconclusive: true}, h.now)
		}
	}
	assert.Contains(t, h.getChange().GetError(), "status 404")
	assert.InDelta(t, 30.5, (h.now - started).Minutes(), 0.5)
}

// requireBackgroundHashes does what the conversion does to the versions of an earlier release.
func (h *harness) requireBackgroundHashes() {
	for version := range h.machine.State().Versions() {
		h.apply(placement.NewEffectCommand(catalog.NewObjectStateEffect(version.ID(), catalog.ObjectPresent)))
	}
}
