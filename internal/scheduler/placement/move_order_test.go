package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestFailedMoveDatesNoOtherMove(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	failed := copyWithURL(chunk, "http://origin.test/failed")
	f.beginImport(failed, 1)
	assert.EqualValues(t, 1, f.publishRequest(newImportPart(1, failed)).GetAddedCount())
	assert.EqualValues(t, 1, f.publishRequest(newImportPart(2, copyWithURL(chunk, "http://origin.test/new"))).GetAddedCount())
}

func TestSkippedOrRefusedMoveKeepsItsBeginningInAnotherManifest(t *testing.T) {
	for _, isSkipped := range []bool{true, false} {
		f := newRerunFixture(t)
		chunk := f.NewChunk(0, 10, 1)
		f.requireAddition(chunk)
		f.requireAddition(copyWithURL(chunk, "http://origin.test/later"))
		earlier := copyWithURL(chunk, "http://origin.test/earlier")
		rerun := newImport(earlier)
		rerun.SkipOutdated = isSkipped
		require.Equal(t, isSkipped, f.submitRerun(rerun, 1).Err == nil)
		f.reloadCheckpoint()
		assert.Zero(t, f.publishRequest(newImportPart(2, earlier)).GetAddedCount(), "isSkipped %t", isSkipped)
	}
}

func TestSkippedMoveIsSkippedAgainAfterARestore(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	backup := encodeBackup(t, f.State)
	earlier, later := copyWithURL(chunk, "http://origin.test/earlier"), copyWithURL(chunk, "http://origin.test/later")
	f.beginImport(earlier, 1)
	for restoreCount := range 3 {
		f.requireAddition(f.NewChunk(10, 20, 1))
		require.EqualValues(t, 1, f.publishRequest(newImportPart(1, later)).GetAddedCount())
		require.Zero(t, f.publishRequest(newImportPart(2, earlier)).GetAddedCount(), "restoreCount %d", restoreCount)
		f.completeRestore(backup)
	}
}

func TestFailedImportKeepsALaterURLOfItsBytes(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	failed := f.NewChunk(0, 10, 1)
	f.beginImport(copyWithURL(failed, ""), 1)
	f.publishRequest(newImportPart(1, copyWithURL(failed, "http://origin.test/later")))
	// Two calls date one marker differently, by their transit times.
	assert.ErrorContains(t, f.submitRerun(newImport(failed), 2).Err, "is outdated")
	f.requireRefusal(newImportPart(3, failed), "is outdated")
}

func TestMoveThatFailedOnceCanBeRepeatedInItsOrder(t *testing.T) {
	for _, isRebuild := range []bool{false, true} {
		f := newRerunFixture(t)
		backup := encodeBackup(t, f.State)
		chunk := f.NewChunk(0, 10, 1)
		moved := copyWithURL(chunk, "http://origin.test/moved")
		for runCount := range 3 {
			require.EqualValues(t, 1, f.publishRequest(newImportPart(1, chunk)).GetAddedCount())
			if runCount == 0 {
				f.beginImport(moved, 1)
			}
			require.EqualValues(t, 1, f.publishRequest(newImportPart(2, moved)).GetAddedCount(), "isRebuild %t, runCount %d", isRebuild, runCount)
			if isRebuild {
				f.recreateDataset(0)
			} else {
				f.completeRestore(backup)
			}
		}
	}
}

func TestRerunOfAMoveCountsAsOfItsBeginning(t *testing.T) {
	for _, kind := range []string{"move", "changed manifest", "correction", "deletion"} {
		for _, isForced := range []bool{false, true} {
			// The first move began at minute 2.
			for minute := 1; minute <= 3; minute++ {
				f := newRerunFixture(t)
				chunk := f.NewChunk(0, 10, 1)
				f.requireAddition(chunk)
				first, second := newImport(copyWithURL(chunk, "http://origin.test/first")), newImport(copyWithURL(chunk, "http://origin.test/second"))
				first.Force = isForced
				require.EqualValues(t, 1, f.submitWithBeginning(first, 100, 2).Change.GetAddedCount())
				f.reloadCheckpoint()
				manifestMinute := minute
				switch kind {
				case "changed manifest":
					f.beginImport(second.Add[0], minute)
					manifestMinute = 4
				case "correction":
					second = newImport(f.NewChunk(0, 10, 1))
				case "deletion":
					second = newReplacement(0, 10)
				}
				isApplied := f.submitRerun(second, manifestMinute).Change.GetRemovedCount() == 1
				assert.Equal(t, minute == 3 && !isForced, isApplied, "%s at minute %d, isForced %t", kind, minute, isForced)
				assert.Zero(t, f.submitWithBeginning(first, 100, 2).Change.GetAddedCount(), "%s at minute %d, isForced %t", kind, minute, isForced)
			}
		}
	}
}

func TestForcedAdditionOfAMovedChunkOutdatesAnEarlierMove(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	current := copyWithURL(chunk, "http://origin.test/current")
	f.requireAddition(chunk)
	f.requireAddition(current)
	beginning := f.GetHistoryPosition().ToProto()
	f.publishRequest(newForcedRequest(newAddition(current)))
	f.reloadCheckpoint()
	require.ErrorContains(t, f.submitAtPosition(newImport(copyWithURL(chunk, "http://origin.test/earlier")), 1, beginning).Err, "is outdated")
	assert.EqualValues(t, 1, f.publishRequest(newImportPart(2, copyWithURL(chunk, "http://origin.test/later"))).GetAddedCount())
}

func TestMoveThatACancelledChangeOutdatedIsNotSkippedForAnEarlierMove(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	cancelled := f.submitPending(newAddition(copyWithURL(chunk, "http://origin.test/cancelled")))
	second := newImport(copyWithURL(chunk, "http://origin.test/second"))
	require.EqualValues(t, 1, f.submitRerun(second, 2).Change.GetSkippedCount())
	f.failChange(cancelled)
	require.EqualValues(t, 1, f.submitRerun(newImport(copyWithURL(chunk, "http://origin.test/first")), 1).Change.GetAddedCount())
	assert.Zero(t, f.submitRerun(second, 2).Change.GetSkippedCount())
}

func TestLaterURLOfNewBytesFollowsTheRerunOfAChangedManifest(t *testing.T) {
	testenv.ExpectFailure(t, "order is in doubt")
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	chunk := f.NewChunk(0, 10, 1)
	f.beginImport(chunk, 1)
	require.EqualValues(t, 1, f.submitRerun(newImport(chunk), 3).Change.GetAddedCount())
	assert.NoError(t, f.submitRerun(newImport(copyWithURL(chunk, "http://origin.test/later")), 2).Err)
}
