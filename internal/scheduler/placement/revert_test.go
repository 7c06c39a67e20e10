package placement_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func listVisibleURLs(current *placement.State) (urls []string) {
	for version := range current.Versions() {
		if version.Phase == catalog.Visible {
			urls = append(urls, version.URL)
		}
	}
	return urls
}

func deleteDataset(f *placementtest.Fixture) *pb.Change {
	return f.MustRun(&pb.Command{Command: &pb.Command_DeleteDataset{DeleteDataset: &pb.DeleteDataset{Name: placementtest.DatasetName}}}).Submissions[0].Change
}

func TestRevertsUndoChangesNewestFirst(t *testing.T) {
	f := newRerunFixture(t)
	original := f.NewChunk(0, 10, 1)
	addition := f.publishRequest(newAddition(original))
	split := f.publishRequest(newReplacement(0, 10, f.NewChunk(0, 5, 1), f.NewChunk(5, 10, 1)))
	correction := f.publishRequest(newAddition(f.NewChunk(5, 10, 1)))
	f.reloadCheckpoint()

	f.requireRefusal(&pb.ChangeRequest{RevertChange: split.GetId(), SkipOutdated: true}, fmt.Sprintf("later changes (%d) overlap", correction.GetId()))
	f.publishRequest(&pb.ChangeRequest{RevertChange: correction.GetId()})
	revert := f.submitPending(&pb.ChangeRequest{RevertChange: split.GetId()})
	sources := f.FindLocalSources(revert.Adds[0])
	require.Len(t, sources, 3)
	assert.Zero(t, sources[0].TransferSize)
	assert.Len(t, revert.Removes, 2)
	f.failChange(revert)

	assert.Equal(t, split.GetId(), f.publishRequest(&pb.ChangeRequest{RevertChange: split.GetId()}).GetReverts())
	assert.Equal(t, []string{original.GetUrl()}, listVisibleURLs(f.State))
	assert.Zero(t, f.publishRequest(&pb.ChangeRequest{RevertChange: split.GetId()}).GetAddedCount(), "a repetition")
	f.publishRequest(&pb.ChangeRequest{RevertChange: addition.GetId()})
	assert.Empty(t, listVisibleURLs(f.State))
}

func TestRevertSkipsChangedChunksOnlyOnRequest(t *testing.T) {
	f := newRerunFixture(t)
	first, later := f.NewChunk(0, 1, 1), f.NewChunk(1, 2, 1)
	f.publishRequest(newAddition(first, f.NewChunk(1, 2, 1)))
	correction := f.publishRequest(newAddition(f.NewChunk(0, 1, 1), f.NewChunk(1, 2, 1)))
	f.publishRequest(newAddition(later))
	f.requireRefusal(&pb.ChangeRequest{RevertChange: correction.GetId()}, "--skip-changed")
	assert.EqualValues(t, 1, f.publishRequest(&pb.ChangeRequest{RevertChange: correction.GetId(), SkipOutdated: true}).GetSkippedCount())
	assert.ElementsMatch(t, []string{first.GetUrl(), later.GetUrl()}, listVisibleURLs(f.State))
}

func TestCorrectionOutlivesTheFailedChangeThatItReplaces(t *testing.T) {
	f := newRerunFixture(t)
	original := f.Version(f.publishRequest(newAddition(f.NewChunk(0, 1, 1))).GetFirstVersion())
	bad := f.Put(f.NewChunk(0, 1, 1))
	f.Start(bad)
	good := f.Put(f.NewChunk(0, 1, 1))
	f.failChange(bad)
	require.True(t, good.IsPending())
	assert.Equal(t, []*placement.Version{original}, good.Removes)
	assert.Nil(t, good.FindPendingDependency())
}

func TestDeletedDatasetStartsAnew(t *testing.T) {
	f := newRerunFixture(t)
	first := f.NewChunk(0, 1, 1)
	keyed := &pb.ChangeRequest{Add: []*pb.ChunkSpec{first}, IdempotencyKey: "job"}
	f.publishRequest(keyed)
	f.publishRequest(newAddition(f.NewChunk(0, 1, 1)))
	pending := f.Put(f.NewChunk(0, 1, 1))
	deletion := deleteDataset(f.Fixture)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, pending.State)
	f.reloadCheckpoint()
	assert.Equal(t, deletion.GetId(), deleteDataset(f.Fixture).GetId())
	assert.Nil(t, f.Dataset(placementtest.DatasetName))
	assert.Empty(t, listVisibleURLs(f.State))

	f.MustRun(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: placementtest.DatasetName, KeyField: "height"}}})
	_, err := f.Submit(keyed)
	require.ErrorContains(t, err, "was deleted")
	f.publishRequest(newAddition(first))
	assert.Equal(t, []string{first.GetUrl()}, listVisibleURLs(f.State))
}

func TestRevertKeepsASupersededChange(t *testing.T) {
	f := newVersion2Fixture(t)
	appended := f.NewChunk(0, 1, 1)
	f.Put(appended)
	id := f.Put(f.NewChunk(0, 1, 1)).ID
	f.reloadCheckpoint()
	correction := f.PendingChange(id)
	f.Start(correction)
	f.Place(correction.Adds[0], f.Worker(1), f.Worker(2), f.Worker(3))
	require.True(t, f.TryPublish(correction))
	assert.Equal(t, appended.GetUrl(), f.submitPending(&pb.ChangeRequest{RevertChange: id}).Adds[0].URL)
}

func TestCancelledDeletionIsNotInherited(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 1, 1), f.NewChunk(1, 2, 1)))
	shrinking := f.submitPending(newReplacement(0, 2, f.NewChunk(1, 2, 1)))
	f.Start(shrinking)
	correction := f.Put(f.NewChunk(1, 2, 1))
	f.failChange(shrinking)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, correction.State)
}

func TestRevertKeepsASupersededChangeAfterAnInheritance(t *testing.T) {
	f := newVersion2Fixture(t)
	original, appended := f.NewChunk(0, 1, 1), f.NewChunk(1, 2, 1)
	f.publishRequest(newAddition(original))
	bad := f.Put(f.NewChunk(0, 1, 1))
	f.Start(bad)
	f.Put(appended)
	correction := f.Put(f.NewChunk(0, 1, 1), f.NewChunk(1, 2, 1))
	f.failChange(bad)
	require.True(t, f.tryComplete(correction))
	f.publishRequest(&pb.ChangeRequest{RevertChange: correction.ID})
	assert.Equal(t, []string{original.GetUrl(), appended.GetUrl()}, listVisibleURLs(f.State))
}

func TestRevertRefusesToRestorePartOfAChunk(t *testing.T) {
	f := newVersion2Fixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 2, 1)))
	split := f.submitPending(newReplacement(0, 2, f.NewChunk(0, 1, 1), f.NewChunk(1, 2, 1)))
	f.Start(split)
	f.Put(f.NewChunk(1, 2, 1))
	correction := f.Put(f.NewChunk(0, 1, 1), f.NewChunk(1, 2, 1))
	f.failChange(split)
	require.True(t, f.tryComplete(correction))
	f.requireRefusal(&pb.ChangeRequest{RevertChange: correction.ID}, "publish the former files again")
}

// Workers accept the invalid Parquet footer of a published version, which an earlier release did not check.
func TestOnlyARevertIsOrderedAsPublished(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	correction := f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	revert, addition := f.submitPending(&pb.ChangeRequest{RevertChange: correction.GetId()}), f.Put(f.NewChunk(10, 20, 1))
	assert.True(t, revert.Adds[0].ToDownloadOrder(pb.Reason_REASON_CHANGE, 0).GetPublished())
	assert.False(t, addition.Adds[0].ToDownloadOrder(pb.Reason_REASON_CHANGE, 0).GetPublished())
}

func TestRevertKeepsALaterDeletionThatFoundItsRangeEmpty(t *testing.T) {
	for _, isRerun := range []bool{false, true} {
		f := newRerunFixture(t)
		f.publishRequest(newAddition(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)))
		narrow := f.publishRequest(newReplacement(0, 10))
		if isRerun {
			first, err := f.Submit(newRevert(narrow))
			require.NoError(t, err)
			f.failChange(f.PendingChange(first.GetId()))
		}
		wide := f.publishRequest(newReplacement(0, 20))
		f.reloadCheckpoint()
		f.requireRefusal(newRevert(narrow), "later changes")
		f.publishRequest(newRevert(wide))
		revert := newRevert(narrow)
		if isRerun {
			f.requireRefusal(revert, "later changes")
			revert.Force = true
		}
		assert.EqualValues(t, 1, f.publishRequest(revert).GetAddedCount())
	}
}

func TestRevertRestoresOnlyAVerifiedRoot(t *testing.T) {
	for _, objectState := range []pb.ObjectState{catalog.ObjectPresent, catalog.ObjectVerified} {
		f := newRerunFixture(t)
		id := f.publishRequest(newAddition(f.NewChunk(0, 1, 1))).GetFirstVersion()
		root := [32]byte{1}
		f.RunCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: id, Root: root[:], Format: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES, ObjectState: objectState})
		correction := f.publishRequest(newAddition(f.NewChunk(0, 1, 1)))
		restored := f.submitPending(&pb.ChangeRequest{RevertChange: correction.GetId()}).Adds[0]
		assert.Equal(t, objectState == catalog.ObjectVerified, restored.HasRoot(), objectState)
		assert.Equal(t, objectState != catalog.ObjectVerified, f.NeedsObjectHash(restored), objectState)
	}
}

func TestRevertRestoresNoRootRecordedBeforeTheUpgrade(t *testing.T) {
	f := rerunFixture{Fixture: placementtest.NewAtVersion(t, 2, nil)}
	workers := f.AddWorkers(3, 100)
	var change *placement.Change
	for range 2 {
		change = f.Put(f.NewChunk(0, 1, 1))
		f.Start(change)
		f.Place(change.Adds[0], workers...)
		voteForRoot(f.Fixture, change.Adds[0])
		require.True(t, f.TryPublish(change))
	}
	raiseCommandVersion(f.Fixture)
	f.reloadCheckpoint()
	restored := f.submitPending(&pb.ChangeRequest{RevertChange: change.ID}).Adds[0]
	assert.False(t, restored.HasRoot())
}

func TestRevertKeepsAWiderDeletionThatWasAppliedAgain(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)))
	narrow, wide := f.publishRequest(newReplacement(0, 10)), f.publishRequest(newReplacement(0, 20))
	reapplied := f.publishRequest(newRevert(f.publishRequest(newRevert(wide))))
	f.requireRefusal(newRevert(narrow), "--force")
	f.publishRequest(newRevert(reapplied))
	assert.EqualValues(t, 1, f.publishRequest(newRevert(narrow)).GetAddedCount())
}
