package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const discardedMessage = "repeats one that a restore discarded"

func (f rerunFixture) completeRestore(backup []byte) {
	restoreAt(f.Fixture, backup, 0)
	for index, worker := range f.workers {
		f.workers[index] = f.Connect(f.Register(worker.Name, worker.Operator, worker.Spec.GetCapacity()))
	}
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	f.reloadCheckpoint()
}

// discardRequests publishes changes of the keys 0:10, and restores an earlier backup in place.
func (f rerunFixture) discardRequests(t *testing.T, restoreCount int) []*pb.ChangeRequest {
	f.requireAddition(f.NewChunk(0, 10, 1))
	backup := encodeBackup(t, f.State)
	requests := []*pb.ChangeRequest{
		newAddition(f.NewChunk(0, 10, 1)), newReplacement(0, 10), newImport(f.NewChunk(0, 10, 1)),
		newReplacement(0, 20, f.NewChunk(0, 10, 1)), newAddition(f.NewChunk(0, 10, 1)),
	}
	for range restoreCount {
		for _, request := range requests {
			f.publishRequest(request)
		}
		f.completeRestore(backup)
	}
	return requests
}

func TestRepetitionAfterAnInPlaceRestoreKeepsALaterChange(t *testing.T) {
	for _, restoreCount := range []int{1, 2} {
		f := newRerunFixture(t)
		requests := f.discardRequests(t, restoreCount)
		f.requireAddition(f.NewChunk(0, 10, 1))
		for _, request := range requests {
			f.requireOutdatedRepetition(request)
		}
		f.publishRequest(newReplacement(0, 30))
		f.requireRefusal(requests[0], discardedMessage)
		requests[0].Force = true
		assert.EqualValues(t, 1, f.publishRequest(requests[0]).GetAddedCount())
		f.requireRefusal(requests[4], discardedMessage)
	}
}

func TestDiscardedChangesCanBeRepeatedOnlyInTheirOrder(t *testing.T) {
	f := newRerunFixture(t)
	for _, request := range f.discardRequests(t, 2) {
		assert.EqualValues(t, len(request.GetAdd()), f.publishRequest(request).GetAddedCount())
	}
	f = newRerunFixture(t)
	requests := f.discardRequests(t, 1)
	f.publishRequest(requests[4])
	for _, request := range requests[:4] {
		f.requireOutdatedRepetition(request)
	}
}

func checkCancellationAfterTheBackup(t *testing.T, areDisksLost bool) {
	f := newRerunFixture(t)
	cancelled, kept := f.Put(f.NewChunk(0, 10, 1)), f.Put(f.NewChunk(10, 20, 1))
	backup := encodeBackup(t, f.State)
	f.MustRun(&pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: cancelled.ID}}})
	if areDisksLost {
		f.State = newEmptyFixture(t, "empty", placement.CommandVersion).State
	}
	f.completeRestore(backup)
	require.NotNil(t, f.PendingChange(kept.ID))
	status, err := f.GetChange(cancelled.ID)
	require.NoError(t, err)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, status.GetState(), "the cancelled change resumes")
}

func TestInPlaceRestoreKeepsACancellation(t *testing.T) { checkCancellationAfterTheBackup(t, false) }

func TestRestoreOnEmptyDisksKeepsACancellation(t *testing.T) {
	testenv.ExpectFailure(t, "the cancelled change resumes")
	checkCancellationAfterTheBackup(t, true)
}

func TestRestoreOfADeletedDatasetResumesItsPendingChanges(t *testing.T) {
	f := newRerunFixture(t)
	pending := f.Put(f.NewChunk(0, 10, 1))
	backup := encodeBackup(t, f.State)
	f.recreateDataset(0)
	f.completeRestore(backup)
	assert.NotNil(t, f.PendingChange(pending.ID))
}

func TestRaisedEpochIsNotAnotherRestore(t *testing.T) {
	f := newRerunFixture(t)
	backup, initialNumber := encodeBackup(t, f.State), f.Number()
	restoreAt(f.Fixture, backup, 0)
	restoredNumber := f.Number()
	for _, epoch := range []uint64{1, 5} {
		f.RunCycle(&pb.Operation{Kind: placement.OpRaiseEpoch, Applied: placement.GetLastNumber(epoch)})
	}
	f.reloadCheckpoint()
	assert.False(t, f.HasRestoreSince(restoredNumber))
	assert.True(t, f.HasRestoreSince(initialNumber))
	restoreAt(f.Fixture, backup, time.Minute)
	assert.True(t, f.HasRestoreSince(restoredNumber))
}

func newForcedRequest(request *pb.ChangeRequest) *pb.ChangeRequest {
	request.Force = true
	return request
}

func TestDiscardedDeliberateChangeCanBeRepeatedInOrder(t *testing.T) {
	for _, kind := range []string{"revert", "revert of an append", "force", "force of former contents", "forced deletion", "expect"} {
		t.Run(kind, func(t *testing.T) {
			f := newRerunFixture(t)
			original, first, second, last := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
			if kind != "revert of an append" {
				f.requireAddition(original)
			}
			backup := encodeBackup(t, f.State)
			publishDeliberateChange := func() {
				request := newRevert(f.publishRequest(newAddition(first)))
				switch kind {
				case "force":
					request = newForcedRequest(newAddition(second))
				case "force of former contents":
					request = newForcedRequest(newAddition(original))
				case "forced deletion":
					request = newForcedRequest(newReplacement(0, 10))
				case "expect":
					request = newAddition(second)
					request.ExpectedVersions = []uint64{f.GetHistoryPosition().Version}
				}
				f.publishRequest(request)
			}
			for range 3 {
				publishDeliberateChange()
				f.requireAddition(last)
				f.completeRestore(backup)
			}
			publishDeliberateChange()
			correction := f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
			f.requireRefusal(newAddition(last), discardedMessage)
			f.publishRequest(newRevert(correction))
			f.requireRefusal(newAddition(last), discardedMessage)
		})
	}
}

func TestDeliberateChangeIsNewUnlessItRepeatsOneInOrder(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	backup := encodeBackup(t, f.State)
	first, forced, third, last := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	f.requireAddition(first)
	f.publishRequest(newForcedRequest(newAddition(forced)))
	f.publishRequest(newForcedRequest(newReplacement(0, 10)))
	f.requireAddition(third)
	f.requireAddition(last)
	for _, requests := range [][]*pb.ChangeRequest{
		{newForcedRequest(newAddition(first))},
		{newAddition(third), newForcedRequest(newAddition(forced))},
		{newAddition(third), newForcedRequest(newReplacement(0, 10))},
	} {
		f := f
		f.Fixture = new(*f.Fixture)
		f.reloadCheckpoint()
		f.completeRestore(backup)
		for _, request := range requests {
			f.publishRequest(request)
		}
		f.requireRefusal(newAddition(last), discardedMessage)
	}
	f.completeRestore(backup)
	f.publishRequest(newForcedRequest(newAddition(forced)))
	f.requireRefusal(newAddition(first), discardedMessage)
}

func TestRepeatedRevertKeepsTheOrderForAnotherRestore(t *testing.T) {
	f := newRerunFixture(t)
	backup := encodeBackup(t, f.State)
	first, reverted, last := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	for range 3 {
		f.requireAddition(first)
		f.publishRequest(newRevert(f.publishRequest(newAddition(reverted))))
		f.requireAddition(last)
		f.completeRestore(backup)
	}
}

// requireOutdatedRepetition expects a refusal, or with skip_outdated a change that skips every chunk.
func (f rerunFixture) requireOutdatedRepetition(request *pb.ChangeRequest) {
	if !request.GetSkipOutdated() {
		f.requireRefusal(request, discardedMessage)
		return
	}
	status := f.publishRequest(request)
	require.Zero(f.T, status.GetAddedCount()+status.GetRemovedCount())
	require.EqualValues(f.T, len(request.GetAdd()), status.GetSkippedCount())
	require.Contains(f.T, status.GetSkipReason(), discardedMessage)
}

func TestRepeatedImportKeepsTheChangesAfterItsDiscardedBeginning(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(20, 30, 1))
	backup := encodeBackup(t, f.State)
	earlierPut := f.beginUpload(f.NewChunk(30, 40, 1))
	firstPart, correction := newImportPart(1, f.NewChunk(0, 10, 1)), f.NewChunk(10, 20, 1)
	f.publishRequest(firstPart)
	publishOtherChanges := func() {
		f.requireAddition(f.beginUpload(correction))
		f.requireAddition(f.uploadGeneration(earlierPut, 1))
		f.publishRequest(newReplacement(20, 30))
	}
	publishOtherChanges()
	f.completeRestore(backup)
	publishOtherChanges()
	assert.EqualValues(t, 1, f.publishRequest(firstPart).GetAddedCount())
	for _, start := range []int64{10, 20} {
		part := newImportPart(1, f.NewChunk(start, start+10, 1))
		f.requireOutdatedRepetition(part)
		part.SkipOutdated = false
		f.requireOutdatedRepetition(part)
	}
	assert.EqualValues(t, 1, f.publishRequest(newImportPart(1, f.NewChunk(30, 40, 1))).GetAddedCount())
}

func TestRepeatedDeletionOutdatesOnlyAnUploadThatBeganBeforeIt(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	backup := encodeBackup(t, f.State)
	earlier := f.beginUpload(f.NewChunk(0, 10, 1))
	f.publishRequest(newReplacement(0, 10))
	later := f.beginUpload(f.NewChunk(0, 10, 1))
	for _, marker := range []*pb.HistoryPosition{nil, {UnixMicroseconds: 1}, nil} {
		f.completeRestore(backup)
		f.publishRequest(newReplacement(0, 10))
		f.requireRefusal(newAddition(f.beginUpload(earlier)), discardedMessage)
		target := &pb.UploadTarget{Dataset: placementtest.DatasetName, Sha256: later.GetSha256(), Keys: &pb.KeyRange{End: 10}, Beginning: marker}
		f.MustRun(&pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: &pb.RegisterUpload{ContentUrl: later.GetUrl(), Token: "token", Target: target}}})
		f.requireAddition(later)
	}
}

func TestImportDoesNotHaveTheBeginningOfADiscardedPut(t *testing.T) {
	for name, test := range map[string]struct {
		importHash  uint64
		isDiscarded bool
	}{"new": {7, false}, "repeated": {7, true}, "new without a hash": {0, false}, "repeated without a hash": {0, true}} {
		t.Run(name, func(t *testing.T) {
			f := newRerunFixture(t)
			backup, chunk := encodeBackup(t, f.State), f.NewChunk(0, 10, 1)
			f.uploadGeneration(chunk, 1)
			stalledPut := f.beginUpload(f.NewChunk(0, 10, 1))
			if test.isDiscarded {
				f.publishRequest(newImportPart(test.importHash, chunk))
			}
			f.completeRestore(backup)
			require.EqualValues(t, 1, f.publishRequest(newImportPart(test.importHash, chunk)).GetAddedCount())
			f.requireRefusal(newAddition(f.beginUpload(stalledPut)), discardedMessage)
		})
	}
}

func TestCorrectionOfAChunkThatFailedBeforeTheBackupCanBeRepeated(t *testing.T) {
	f := newRerunFixture(t)
	original, correction := f.failChunk(0, 10), f.NewChunk(0, 10, 1)
	backup := encodeBackup(t, f.State)
	for range 3 {
		f.requireAddition(original)
		require.EqualValues(t, 1, f.publishRequest(newImport(correction)).GetAddedCount())
		f.completeRestore(backup)
	}
	f.requireAddition(correction)
	f.requireRefusal(newAddition(original), "is outdated")
}

func TestDiscardedReplacementFollowsAnAdditionThatFailedInTheSameOutage(t *testing.T) {
	for _, kind := range []string{"deletion", "replacement"} {
		t.Run(kind, func(t *testing.T) {
			f := newRerunFixture(t)
			f.requireAddition(f.NewChunk(0, 10, 1))
			backup, addition, replacement := encodeBackup(t, f.State), newAddition(f.NewChunk(0, 10, 1)), newReplacement(0, 10)
			if kind == "replacement" {
				replacement = newReplacement(0, 20, f.NewChunk(0, 10, 1))
			}
			require.NoError(t, f.submitRerun(addition, 1).Err)
			require.NoError(t, f.submitRerun(replacement, 2).Err)
			for range 2 {
				f.completeRestore(backup)
				f.publishRequest(addition)
				require.EqualValues(t, 1, f.publishRequest(replacement).GetRemovedCount())
			}
			f.completeRestore(backup)
			f.publishRequest(replacement)
			f.requireRefusal(addition, discardedMessage)
			f.completeRestore(backup)
			f.requireAddition(f.NewChunk(0, 10, 1))
			f.requireRefusal(replacement, discardedMessage)
		})
	}
}

func TestDiscardedChangeKeepsALaterURLOrFormatOfItsBytes(t *testing.T) {
	for _, kind := range []string{"url", "format"} {
		t.Run(kind, func(t *testing.T) {
			f := newRerunFixture(t)
			backup, original := encodeBackup(t, f.State), f.NewChunk(0, 10, 1)
			original.Format = jsonLines
			first, second, third := original, cloneWithURL(original, "http://origin.test/second"), cloneWithURL(original, "http://origin.test/third")
			if kind == "format" {
				second.Url, second.Format = original.GetUrl(), opaque
			}
			for range 3 {
				f.requireAddition(first)
				f.requireAddition(second)
				f.completeRestore(backup)
			}
			f.requireAddition(second)
			f.requireOutdatedRepetition(newAddition(first))
			f.requireOutdatedRepetition(newImport(first))
			assert.Zero(t, f.publishRequest(newAddition(second)).GetAddedCount())
			for _, request := range []*pb.ChangeRequest{newAddition(third), newForcedRequest(newAddition(first))} {
				f.completeRestore(backup)
				f.publishRequest(request)
				f.requireOutdatedRepetition(newAddition(second))
			}
		})
	}
}

func TestDiscardedUploadBeginningKeepsALaterImportOfItsBytes(t *testing.T) {
	f := newRerunFixture(t)
	backup, chunk := encodeBackup(t, f.State), f.NewChunk(0, 10, 1)
	f.uploadGeneration(chunk, 1)
	f.completeRestore(backup)
	f.requireAddition(cloneWithURL(chunk, "http://origin.test/imported"))
	f.requireRefusal(newAddition(f.uploadGeneration(chunk, 1)), discardedMessage)
}

func TestDiscardedChangesOfAChunkThatMovedBeforeTheBackupCanBeRepeated(t *testing.T) {
	for _, kind := range []string{"second move", "return of its bytes"} {
		t.Run(kind, func(t *testing.T) {
			f := newRerunFixture(t)
			chunk := f.NewChunk(0, 10, 1)
			f.requireAddition(chunk)
			f.requireAddition(cloneWithURL(chunk, "http://origin.test/second"))
			backup := encodeBackup(t, f.State)
			requests := []*pb.ChangeRequest{newAddition(cloneWithURL(chunk, "http://origin.test/third")), newReplacement(0, 10)}
			if kind == "return of its bytes" {
				requests = []*pb.ChangeRequest{newAddition(f.NewChunk(0, 10, 1)), newForcedRequest(newAddition(chunk))}
			}
			for range 3 {
				for _, request := range requests {
					require.EqualValues(t, 1, f.publishRequest(request).GetRemovedCount())
				}
				f.completeRestore(backup)
			}
			f.requireAddition(cloneWithURL(chunk, "http://origin.test/new"))
			f.requireRefusal(requests[0], discardedMessage)
		})
	}
}

func TestDiscardedMoveFollowsTheRepeatedReturnOfItsChunk(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	f.publishRequest(newReplacement(0, 10))
	backup, moved := encodeBackup(t, f.State), cloneWithURL(chunk, "http://origin.test/moved")
	for range 3 {
		f.publishRequest(newForcedRequest(newAddition(chunk)))
		f.requireAddition(moved)
		f.completeRestore(backup)
	}
	f.publishRequest(newForcedRequest(newAddition(cloneWithURL(chunk, "http://origin.test/new"))))
	f.requireRefusal(newAddition(moved), discardedMessage)
}

func TestDiscardedDeletionFollowsTheRepeatedReturnOfAURL(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	f.requireAddition(cloneWithURL(chunk, "http://origin.test/moved"))
	backup, declared := encodeBackup(t, f.State), cloneWithURL(chunk, chunk.GetUrl())
	declared.Format = jsonLines
	for range 2 {
		f.requireAddition(declared)
		f.publishRequest(newReplacement(0, 10))
		f.publishRequest(newForcedRequest(newAddition(cloneWithURL(chunk, "http://origin.test/moved"))))
		f.completeRestore(backup)
	}
}
