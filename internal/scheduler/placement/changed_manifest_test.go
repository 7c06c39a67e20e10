package placement_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestChunkOfAChangedManifestPrecedesALaterCommand(t *testing.T) {
	for _, kind := range []string{"import", "atomic import", "deletion"} {
		// The first manifest began at minute 2, and the changed one at minute 4.
		for minute, isLater := range map[int]bool{1: false, 3: true} {
			f := newRerunFixture(t)
			f.requireAddition(f.NewChunk(0, 10, 1))
			chunk, correction := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
			f.beginImport(chunk, 2)
			require.EqualValues(t, 1, f.submitRerun(newImport(chunk), 4).Change.GetAddedCount())
			f.reloadCheckpoint()
			request := map[string]*pb.ChangeRequest{"import": newImport(correction), "atomic import": newAddition(correction), "deletion": newReplacement(0, 10)}[kind]
			assert.Equal(t, isLater, f.submitRerun(request, minute).Change.GetRemovedCount() == 1, "%s at minute %d", kind, minute)
		}
	}
}

func TestChangedManifestSkipsAChunkThatWasDeletedOnce(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	f.publishRequest(newReplacement(0, 10))
	chunk := f.NewChunk(0, 10, 1)
	f.beginImport(chunk, 1)
	f.reloadCheckpoint()
	assert.EqualValues(t, 1, f.submitAtPosition(newImport(chunk), 1, f.GetHistoryPosition().ToProto()).Change.GetSkippedCount())
}

func TestChangedManifestIsRefusedBetweenForcedDeletions(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(20, 30, 1))
	f.requireRefusal(newForcedRequest(newReplacement(0, 10)), "has no chunk")
	f.requireAddition(f.NewChunk(0, 10, 1))
	f.publishRequest(newForcedRequest(newReplacement(0, 10)))
	chunk := f.NewChunk(0, 10, 1)
	f.beginImport(chunk, 1)
	assert.ErrorContains(t, f.submitAtPosition(newImport(chunk), 1, f.GetHistoryPosition().ToProto()).Err, "is outdated")
}

func TestReplacementWithAChangedManifestKeepsALaterChunkThatItDoesNotCover(t *testing.T) {
	for _, variant := range []string{"uncovered", "partly covered", "covered", "forced", "earlier chunk"} {
		f := newRerunFixture(t)
		f.requireAddition(f.NewChunk(0, 10, 1))
		minute := 3
		if variant == "earlier chunk" {
			minute = 1
		}
		require.NoError(t, f.submitRerun(newAddition(f.NewChunk(10, 20, 1)), minute).Err)
		shared := f.NewChunk(0, 10, 1)
		f.beginImport(shared, 2)
		f.reloadCheckpoint()
		added := map[string]*pb.ChunkSpec{"partly covered": f.NewChunk(10, 15, 1), "covered": f.NewChunk(10, 20, 1)}[variant]
		request := newReplacement(0, 20, shared, cmp.Or(added, f.NewChunk(100, 110, 1)))
		request.Force = variant == "forced"
		err := f.submitAtPosition(request, 100, f.GetHistoryPosition().ToProto()).Err
		if variant == "uncovered" || variant == "partly covered" {
			assert.ErrorContains(t, err, "would remove chunk 10:20", variant)
		} else {
			assert.NoError(t, err, variant)
		}
	}
}

func TestCorrectedManifestOfAFailedReplacementKeepsALaterChunk(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	shared := f.NewChunk(0, 10, 1)
	f.failChange(f.PendingChange(f.submitRerun(newReplacement(0, 30, shared, f.NewChunk(20, 30, 1)), 1).Change.GetId()))
	f.requireAddition(f.NewChunk(10, 20, 1))
	rerun := newReplacement(0, 30, shared, f.NewChunk(20, 30, 1))
	assert.ErrorContains(t, f.submitAtPosition(rerun, 100, f.GetHistoryPosition().ToProto()).Err, "would remove chunk 10:20")
}

func TestChunkOfAFailedChangePermitsOtherReplacements(t *testing.T) {
	for _, variant := range []string{"covered", "forced", "expected", "earlier chunk", "no shared chunk"} {
		f := newRerunFixture(t)
		f.requireAddition(f.NewChunk(10, 20, 1))
		shared := f.NewChunk(0, 10, 1)
		f.failChange(f.PendingChange(f.submitRerun(newReplacement(0, 30, shared, f.NewChunk(20, 30, 1)), 1).Change.GetId()))
		if variant != "earlier chunk" {
			f.requireAddition(f.NewChunk(10, 20, 1))
		}
		request := newReplacement(0, 30, shared, f.NewChunk(20, 30, 1))
		switch variant {
		case "covered":
			request.Add = append(request.Add, f.NewChunk(10, 20, 1))
		case "forced":
			request.Force = true
		case "expected":
			request.ExpectedVersions = []uint64{f.LastVersion()}
		case "no shared chunk":
			request.Add = request.Add[1:]
		}
		assert.NoError(t, f.submitAtPosition(request, 100, f.GetHistoryPosition().ToProto()).Err, variant)
	}
}

func TestCorrectedManifestOfAFailedReplacementKeepsALaterConfirmation(t *testing.T) {
	for _, variant := range []string{"later", "earlier", "same change"} {
		f := newRerunFixture(t)
		shared, confirmed := f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)
		f.requireAddition(confirmed)
		failed := newReplacement(0, 30, shared, f.NewChunk(20, 30, 1))
		switch variant {
		case "earlier":
			f.publishRequest(newForcedRequest(newAddition(confirmed)))
		case "same change":
			failed.Add, failed.Force = append(failed.Add, confirmed), true
		}
		f.failChange(f.submitPending(failed))
		rerun := newReplacement(0, 30, shared, f.NewChunk(20, 30, 1))
		if variant == "later" {
			f.publishRequest(newForcedRequest(newAddition(confirmed)))
			f.reloadCheckpoint()
			f.requireRefusal(rerun, "would remove chunk 10:20")
			rerun.Force = true
		}
		f.publishRequest(rerun)
	}
}

func TestReplacementThatRepeatedAPendingChunkCanBeRetried(t *testing.T) {
	f := newRerunFixture(t)
	shared := f.NewChunk(0, 10, 1)
	addition := f.Put(shared)
	f.requireAddition(f.NewChunk(10, 20, 1))
	status, err := f.Submit(newReplacement(0, 20, shared))
	require.NoError(t, err)
	f.failChange(f.PendingChange(status.GetId()))
	f.failChange(addition)
	f.publishRequest(newReplacement(0, 20, shared))
}

func TestDryRunWithABeginningPredictsTheSubmissionAndRecordsNothing(t *testing.T) {
	for _, kind := range []string{"import", "atomic import", "deletion"} {
		for minute, isLater := range map[int]bool{1: false, 3: true} {
			f := newRerunFixture(t)
			f.requireAddition(f.NewChunk(0, 10, 1))
			require.NoError(t, f.submitRerun(newAddition(f.NewChunk(0, 10, 1)), 2).Err)
			chunk := f.NewChunk(0, 10, 1)
			request := map[string]*pb.ChangeRequest{"import": newImport(chunk), "atomic import": newAddition(chunk), "deletion": newReplacement(0, 10)}[kind]
			request.Dataset, request.ImportHash = placementtest.DatasetName, uint64(minute)
			position := f.GetHistoryPosition()
			preview := f.ValidateChangesAt([]*pb.ChangeRequest{request}, &pb.HistoryPosition{Change: 1, Version: 1, UnixMicroseconds: getTestTime(minute).UnixMicro()})[0]
			assert.Equal(t, position, f.GetHistoryPosition(), "the dry run added a tombstone")
			submission := f.submitRerun(request, minute)
			assert.Equal(t, submission.Err, preview.Err)
			assert.Equal(t, submission.Change.GetSkippedCount(), preview.Change.GetSkippedCount())
			assert.Equal(t, isLater, preview.Change.GetRemovedCount() == 1, "%s at minute %d", kind, minute)
		}
	}
}

func TestCorrectedReplacementWithOnlyACurrentSharedChunkKeepsALaterChunk(t *testing.T) {
	testenv.ExpectFailure(t, "the corrected manifest removes the later chunk")
	f := newRerunFixture(t)
	shared := f.NewChunk(0, 10, 1)
	f.requireAddition(shared)
	f.failChange(f.PendingChange(f.submitRerun(newReplacement(0, 30, shared, f.NewChunk(20, 30, 1)), 1).Change.GetId()))
	f.requireAddition(f.NewChunk(10, 20, 1))
	rerun := newReplacement(0, 30, shared, f.NewChunk(20, 30, 1))
	assert.Error(t, f.submitAtPosition(rerun, 100, f.GetHistoryPosition().ToProto()).Err, "the corrected manifest removes the later chunk")
}
