package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newImport(chunks ...*pb.ChunkSpec) *pb.ChangeRequest {
	return &pb.ChangeRequest{Add: chunks, SkipOutdated: true}
}

func TestRequestsInTheirFormerOrderRebuildADeletedDataset(t *testing.T) {
	f := newRerunFixture(t)
	jobs := []*pb.ChangeRequest{
		newImport(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)), newImport(f.NewChunk(0, 10, 1)), newAddition(f.NewChunk(0, 10, 1)),
		newReplacement(10, 20), newImport(f.NewChunk(10, 15, 1)), newReplacement(0, 20, f.NewChunk(0, 20, 1)),
	}
	for range 3 {
		for index, job := range jobs {
			if !job.SkipOutdated && len(job.Add) > 0 {
				f.beginUpload(job.Add[0], job.Replace...)
			}
			require.Len(t, job.Add, int(f.publishRequest(job).GetAddedCount()), "job %d", index)
			f.reloadCheckpoint()
			for _, earlier := range jobs[:index] {
				status, _ := f.Submit(earlier)
				require.Zero(t, status.GetAddedCount()+status.GetRemovedCount(), "a rerun undoes job %d", index)
			}
		}
		f.recreateDataset(0)
	}
}

func TestFormerCorrectionIsRefusedAfterANewRequestForTheChunkThatItReplaced(t *testing.T) {
	f := newRerunFixture(t)
	original, correction := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	f.publishRequest(newImport(original))
	f.publishRequest(newImport(correction))
	for _, request := range []*pb.ChangeRequest{newImport(cloneWithURL(original, "http://origin.test/moved")), {Add: []*pb.ChunkSpec{original}, SkipOutdated: true, Force: true}} {
		f.recreateDataset(0)
		f.publishRequest(request)
		f.requireRefusal(newImport(correction), "--force")
	}
	f.recreateDataset(0)
	f.publishRequest(newImport(correction))
	assert.EqualValues(t, 1, f.publishRequest(newImport(original)).GetSkippedCount())
}

func TestRerunOfANewJobKeepsARebuiltChunk(t *testing.T) {
	for _, firstRun := range []string{"aborted put", "failed upload", "failed upload of a replacement", "empty deletion"} {
		t.Run(firstRun, func(t *testing.T) {
			f := newRerunFixture(t)
			former := f.NewChunk(0, 10, 1)
			f.requireAddition(f.beginUpload(former))
			f.recreateDataset(0)
			job := newAddition(f.NewChunk(0, 10, 1))
			switch firstRun {
			case "aborted put":
				f.failChange(f.submitPending(job))
			case "failed upload":
				f.beginUpload(job.Add[0])
			case "failed upload of a replacement":
				job = newReplacement(0, 20, f.NewChunk(10, 20, 1))
				f.beginUpload(job.Add[0], job.Replace...)
			case "empty deletion":
				job = newReplacement(0, 10)
				f.requireRefusal(job, "has no chunk in range")
			}
			f.requireAddition(f.beginUpload(former))
			f.reloadCheckpoint()
			f.requireRefusal(job, "--force")
		})
	}
}

func TestFormerCorrectionIsRefusedAfterARepeatedForcedDeletion(t *testing.T) {
	f := newRerunFixture(t)
	base, deletion, correction := newImport(f.NewChunk(0, 10, 1)), newReplacement(0, 10), newImport(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1))
	deletion.Force = true
	for _, job := range []*pb.ChangeRequest{base, deletion, correction} {
		f.publishRequest(job)
	}
	f.recreateDataset(0)
	f.publishRequest(base)
	f.publishRequest(deletion)
	f.reloadCheckpoint()
	f.requireRefusal(correction, "--force")
	assert.EqualValues(t, 1, f.publishRequest(base).GetSkippedCount())
	correction.Force = true
	assert.EqualValues(t, 2, f.publishRequest(correction).GetAddedCount())
}

func TestRebuildDatesADeletionByItsEmptyFirstRunDespiteAForcedOne(t *testing.T) {
	f := newRerunFixture(t)
	deletion, forced, job := newReplacement(0, 10), newReplacement(0, 10), newImport(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1))
	forced.Force = true
	f.requireRefusal(deletion, "has no chunk")
	f.publishRequest(job)
	f.publishRequest(forced)
	for range 2 {
		f.recreateDataset(0)
		f.publishRequest(deletion)
		assert.EqualValues(t, 2, f.publishRequest(job).GetAddedCount())
		assert.EqualValues(t, 1, f.publishRequest(forced).GetRemovedCount())
	}
}

func TestNewDeletionInARebuildIsNotDatedByAnotherRequestOfItsRange(t *testing.T) {
	f := newRerunFixture(t)
	wide, narrow, conditional := f.failChunk(0, 10), f.NewChunk(5, 10, 1), newReplacement(0, 10)
	conditional.ExpectedVersions = []uint64{0}
	f.requireRefusal(conditional, "has no chunk")
	f.requireAddition(narrow)
	f.recreateDataset(0)
	f.requireAddition(wide)
	require.EqualValues(t, 1, f.publishRequest(newReplacement(0, 10)).GetRemovedCount())
	f.reloadCheckpoint()
	f.requireRefusal(newAddition(narrow), deletedRangeMessage)
}

func TestEveryRebuildDatesAFormerlyEmptyDeletionByItsFirstRun(t *testing.T) {
	f := newRerunFixture(t)
	first, second, last := f.failChunk(0, 10), f.failChunk(0, 10), newImportPart(1, f.NewChunk(0, 10, 1))
	f.requireRefusal(newReplacement(0, 10), "has no chunk")
	f.publishRequest(last)
	for range 3 {
		f.recreateDataset(0)
		f.requireAddition(first)
		require.EqualValues(t, 1, f.publishRequest(newReplacement(0, 10)).GetRemovedCount())
		f.reloadCheckpoint()
		f.requireRefusal(newAddition(second), deletedRangeMessage)
		require.EqualValues(t, 1, f.publishRequest(last).GetAddedCount())
	}
}

func TestRebuildOrdersADeletionAndAnImportByTheirBeginnings(t *testing.T) {
	for importMinute, isOutdated := range map[int]bool{1: true, 3: false} {
		f := newRerunFixture(t)
		original := f.NewChunk(0, 10, 1)
		f.requireAddition(original)
		f.recreateDataset(0)
		f.requireAddition(original)
		require.EqualValues(t, 1, f.submitRerun(newReplacement(0, 10), 2).Change.GetRemovedCount())
		f.reloadCheckpoint()
		assert.Equal(t, isOutdated, f.submitRerun(newAddition(f.NewChunk(0, 10, 1)), importMinute).Err != nil, "minute %d", importMinute)
	}
}
