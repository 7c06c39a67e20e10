package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestFailedChunkIsSkippedForALaterPutOfItsBytes(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	failed := newImportPart(1, copyWithURL(chunk, "http://origin.test/missing"))
	f.failChange(f.submitPending(failed))
	f.requireAddition(f.uploadGeneration(chunk, 1))
	assert.EqualValues(t, 1, f.publishRequest(failed).GetSkippedCount())
}

func TestFailedChunkIsSkippedForALaterForcedPutOfFormerBytes(t *testing.T) {
	testenv.ExpectFailure(t, `version \d+ is newer, or their order is in doubt`)
	f := newRerunFixture(t)
	former := f.uploadGeneration(f.NewChunk(0, 10, 1), 1)
	f.requireAddition(former)
	f.requireAddition(f.NewChunk(0, 10, 1))
	failed := newImportPart(1, f.NewChunk(0, 10, 1))
	f.failChange(f.submitPending(failed))
	f.publishRequest(newForcedRequest(newAddition(former)))
	assert.EqualValues(t, 1, f.publishRequest(newImportPart(2, failed.Add[0])).GetSkippedCount())
}

func TestUnchangedRerunOfAFailedReplacementKeepsALaterConfirmation(t *testing.T) {
	f := newRerunFixture(t)
	confirmed := f.NewChunk(10, 20, 1)
	f.requireAddition(confirmed)
	failed := newReplacement(0, 30, f.NewChunk(0, 10, 1))
	f.failChange(f.submitPending(failed))
	f.publishRequest(newForcedRequest(newAddition(confirmed)))
	f.requireRefusal(failed, "chunk 10:20")
}

func TestConfirmationOutdatesAChangeThatFailedBeforeTheUpgrade(t *testing.T) {
	f := newVersion2Fixture(t)
	current := f.NewChunk(0, 10, 1)
	f.requireAddition(current)
	chunk := f.failChunk(0, 10)
	raiseCommandVersion(f.Fixture)
	f.publishRequest(newForcedRequest(newAddition(current)))
	_, err := f.Submit(newAddition(chunk))
	require.ErrorContains(t, err, "is outdated")
}

func TestDryRunAgreesWithTheSubmissionOfAFailedChunkAfterADeletion(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newImportPart(1, f.NewChunk(10, 20, 1)))
	chunk := f.NewChunk(10, 20, 1)
	f.failChange(f.submitPending(newImportPart(2, chunk)))
	f.publishRequest(newReplacement(0, 30))
	request := newImportPart(3, chunk)
	request.Dataset = placementtest.DatasetName
	validationError := f.ValidateChanges([]*pb.ChangeRequest{request})[0].Err
	assert.Equal(t, validationError, f.submitAtPosition(request, 3, f.GetHistoryPosition().ToProto()).Err)
}

func TestRerunOfAFailedReplacementRemovesAnEarlierConfirmation(t *testing.T) {
	f := newRerunFixture(t)
	confirmed := f.NewChunk(10, 20, 1)
	f.requireAddition(confirmed)
	f.publishRequest(newForcedRequest(newAddition(confirmed)))
	failed := newReplacement(0, 30, f.NewChunk(0, 10, 1))
	f.failChange(f.submitPending(failed))
	assert.EqualValues(t, 1, f.publishRequest(failed).GetRemovedCount())
}

func TestConfirmationOutdatesAFailureWithoutABeginningFromBeforeTheUpgrade(t *testing.T) {
	f := newVersion2Fixture(t)
	current, failed := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	f.requireAddition(current)
	f.failChange(f.submitPending(newAddition(failed)))
	raiseCommandVersion(f.Fixture)
	f.publishRequest(newForcedRequest(newAddition(current)))
	require.ErrorContains(t, f.submitAtPosition(newImport(failed), 1, f.GetHistoryPosition().ToProto()).Err, "is outdated")
	assert.EqualValues(t, 1, f.publishRequest(newForcedRequest(newAddition(failed))).GetAddedCount())
}

func TestFailedChunkIsNotSkippedForAnEarlierForcedPutOfFormerBytes(t *testing.T) {
	f := newRerunFixture(t)
	former := f.uploadGeneration(f.NewChunk(0, 10, 1), 1)
	f.requireAddition(former)
	f.requireAddition(f.NewChunk(0, 10, 1))
	f.beginUpload(former)
	failed := f.NewChunk(0, 10, 1)
	f.failChange(f.submitPending(newImportPart(1, failed)))
	f.publishRequest(newForcedRequest(newAddition(former)))
	assert.Zero(t, f.submitAtPosition(newImport(failed), 2, f.GetHistoryPosition().ToProto()).Change.GetSkippedCount())
}
