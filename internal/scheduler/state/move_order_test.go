package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
