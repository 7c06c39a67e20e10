package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestImportSkipsAChunkOnlyForAChangeThatCertainlyBeganLater(t *testing.T) {
	// The import begins at minute 2. Equal times leave the order in doubt.
	for name, test := range map[string]struct {
		minute                                        int
		isDeletion, isForced, isReverted, isSkippable bool
	}{
		"later addition":          {minute: 3, isSkippable: true},
		"later deletion":          {minute: 3, isDeletion: true, isSkippable: true},
		"addition in doubt":       {minute: 2},
		"deletion in doubt":       {minute: 2, isDeletion: true},
		"earlier forced addition": {minute: 1, isForced: true},
		"earlier forced deletion": {minute: 1, isDeletion: true, isForced: true},
		"revert":                  {minute: 1, isReverted: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRerunFixture(t)
			f.requireAddition(f.NewChunk(0, 10, 1))
			other := newAddition(f.NewChunk(0, 10, 1))
			if test.isDeletion {
				other = newReplacement(0, 10)
			}
			other.Force = test.isForced
			submission := f.submitWithBeginning(other, 100, test.minute)
			require.NoError(t, submission.Err)
			if test.isReverted {
				require.True(t, f.tryComplete(f.PendingChange(submission.Change.GetId())))
				f.publishRequest(newRevert(submission.Change))
			}
			f.reloadCheckpoint()
			request := newImport(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1))
			for range 2 {
				submission = f.submitRerun(request, 2)
				assert.Equal(t, test.isSkippable, submission.Change.GetSkippedCount() == 1)
				if !test.isSkippable {
					assert.ErrorContains(t, submission.Err, "order is in doubt")
				}
			}
		})
	}
}

func TestForcedAdditionOfTheCurrentChunkOutdatesAnEarlierRemoval(t *testing.T) {
	for _, kind := range []string{"deletion", "replacement", "deletion with an expectation", "addition with an expectation"} {
		for minute, isOutdated := range map[int]bool{1: true, 3: false} {
			f := newRerunFixture(t)
			current := f.NewChunk(0, 10, 1)
			f.requireAddition(current)
			require.NoError(t, f.submitAtMinute(newForcedRequest(newAddition(current)), 2).Err)
			f.reloadCheckpoint()
			request := map[string]*pb.ChangeRequest{
				"deletion":                     newReplacement(0, 10),
				"replacement":                  newReplacement(0, 20, f.NewChunk(10, 20, 1)),
				"deletion with an expectation": {Replace: []*pb.KeyRange{{End: 10}}, ExpectedVersions: []uint64{1}},
				"addition with an expectation": {Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 1)}, ExpectedVersions: []uint64{1}},
			}[kind]
			position := &pb.HistoryPosition{Change: 1, Version: 1, UnixMicroseconds: getTestTime(minute).UnixMicro()}
			if !isOutdated {
				position.Change = 2
			}
			assert.Equal(t, isOutdated, f.submitAtPosition(request, 1, position).Err != nil, "%s at minute %d", kind, minute)
		}
	}
}

func TestForcedDeletionOfAnEmptyRangeOutdatesEveryEarlierPut(t *testing.T) {
	f := newRerunFixture(t)
	for range 2 {
		earlier := f.uploadGeneration(f.NewChunk(0, 10, 1), 1)
		f.requireRefusal(newForcedRequest(newReplacement(0, 10)), "has no chunk")
		f.reloadCheckpoint()
		f.requireRefusal(newAddition(earlier), "a deletion of its keys began after")
	}
	f.requireAddition(f.uploadGeneration(f.NewChunk(0, 10, 1), 1))
}

func TestCommandFollowsEachRepetitionOfAForcedAddition(t *testing.T) {
	for _, kind := range []string{"addition", "deletion"} {
		f := newRerunFixture(t)
		current := f.NewChunk(0, 10, 1)
		f.requireAddition(current)
		for range 3 {
			f.publishRequest(newForcedRequest(newAddition(current)))
		}
		f.reloadCheckpoint()
		request := map[string]*pb.ChangeRequest{"addition": newAddition(f.NewChunk(0, 10, 1)), "deletion": newReplacement(0, 10)}[kind]
		assert.NoError(t, f.submitAtPosition(request, 1, f.GetHistoryPosition().AddDelay(time.Second).ToProto()).Err, kind)
	}
}

func TestImportThatPrecedesEveryChangeSkipsNoChunk(t *testing.T) {
	f := newRerunFixture(t)
	require.NoError(t, f.submitAtMinute(newAddition(f.NewChunk(0, 10, 1)), 2).Err)
	require.True(t, f.tryComplete(f.PendingChange(1)))
	unknownStart := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	beginning := f.RewindPosition(f.GetHistoryPosition(), unknownStart)
	beginning.UnixMicroseconds = unknownStart.UnixMicro()
	request := newImport(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1))
	assert.ErrorContains(t, f.submitAtPosition(request, 1, beginning.ToProto()).Err, "order is in doubt")
	f.reloadCheckpoint()
	assert.ErrorContains(t, f.submitAtPosition(request, 1, f.GetHistoryPosition().ToProto()).Err, "order is in doubt")
}

func TestRerunOfAnEarlierCommandSkipsNoFailedCorrection(t *testing.T) {
	for _, kind := range []string{"import", "put", "move", "changed manifest", "replacement", "deletion"} {
		for _, wasSubmitted := range []bool{true, false} {
			f := newRerunFixture(t)
			original := f.NewChunk(0, 10, 1)
			f.requireAddition(original)
			older, correction := newImport(f.NewChunk(0, 10, 1)), newImport(f.NewChunk(0, 10, 1))
			importHash := uint64(1)
			submitOlder := func() *pb.Change { return f.submitWithBeginning(older, importHash, 1).Change }
			switch kind {
			case "put":
				older = newAddition(f.uploadGeneration(older.Add[0], 1))
				submitOlder = func() *pb.Change { return f.submitAtPosition(older, 0, nil).Change }
			case "move":
				older, correction = newImport(copyWithURL(original, "http://origin.test/older")), newImport(copyWithURL(original, "http://origin.test/later"))
			case "replacement":
				older = newReplacement(0, 20, f.NewChunk(10, 20, 1))
			case "deletion":
				older = newReplacement(0, 10)
			}
			if wasSubmitted {
				f.MustRun(&pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: submitOlder().GetId()}}})
			}
			f.failChange(f.PendingChange(f.submitAtPosition(correction, 2, f.GetHistoryPosition().ToProto()).Change.GetId()))
			if kind == "changed manifest" {
				importHash = 3
			}
			require.EqualValues(t, 1, submitOlder().GetRemovedCount(), "%s, wasSubmitted %t", kind, wasSubmitted)
			f.reloadCheckpoint()
			assert.Zero(t, f.submitRerun(correction, 2).Change.GetSkippedCount(), "%s, wasSubmitted %t", kind, wasSubmitted)
		}
	}
}

func TestFailedChunkIsSkippedForTheRerunOfALaterCommand(t *testing.T) {
	for _, isReplacement := range []bool{false, true} {
		f := newRerunFixture(t)
		f.requireAddition(f.NewChunk(0, 10, 1))
		older, later := newImportPart(1, f.NewChunk(0, 10, 1)), newImportPart(2, f.NewChunk(0, 10, 1))
		if isReplacement {
			later = newReplacement(0, 20, f.NewChunk(10, 20, 1))
		}
		f.failChange(f.submitPending(older))
		f.failChange(f.submitPending(later))
		f.publishRequest(later)
		assert.EqualValues(t, 1, f.publishRequest(older).GetSkippedCount(), "isReplacement %t", isReplacement)
	}
}

func TestFailedCorrectionFollowsTheRerunOfAnEarlierImport(t *testing.T) {
	testenv.ExpectFailure(t, "order is in doubt")
	f := newRerunFixture(t)
	older, correction := newImportPart(1, f.NewChunk(0, 10, 1)), newImportPart(2, f.NewChunk(0, 10, 1))
	f.failChange(f.submitPending(older))
	f.failChange(f.submitPending(correction))
	f.publishRequest(older)
	assert.EqualValues(t, 1, f.publishRequest(correction).GetAddedCount())
}

func TestForcedAdditionOfTheCurrentChunkOutdatesAnEarlierFailedChange(t *testing.T) {
	for _, kind := range []string{"import", "put", "move"} {
		for _, isForcedFirst := range []bool{false, true} {
			f := newRerunFixture(t)
			current := f.NewChunk(0, 10, 1)
			f.requireAddition(current)
			if isForcedFirst {
				f.publishRequest(newForcedRequest(newAddition(current)))
			}
			request := newImportPart(1, f.NewChunk(0, 10, 1))
			switch kind {
			case "put":
				request = newAddition(f.uploadGeneration(f.NewChunk(0, 10, 1), 1))
			case "move":
				request = newImportPart(1, copyWithURL(current, "http://origin.test/moved"))
			}
			f.failChange(f.submitPending(request))
			if isForcedFirst {
				assert.EqualValues(t, 1, f.publishRequest(request).GetAddedCount(), kind)
				continue
			}
			f.publishRequest(newForcedRequest(newAddition(current)))
			f.reloadCheckpoint()
			_, err := f.Submit(request)
			assert.ErrorContains(t, err, "is outdated", kind)
		}
	}
}
