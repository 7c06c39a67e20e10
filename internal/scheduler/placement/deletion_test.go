package placement_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const deletedRangeMessage = "deleted keys of its range"

// failChunk submits a new chunk, and fails its change.
func (f rerunFixture) failChunk(start, end int64) *pb.ChunkSpec {
	chunk := f.NewChunk(start, end, 1)
	f.failChange(f.Put(chunk))
	return chunk
}

func (f rerunFixture) submitPending(request *pb.ChangeRequest) *placement.Change {
	status, err := f.Submit(request)
	require.NoError(f.T, err)
	return f.PendingChange(status.GetId())
}

func (f rerunFixture) requireAddition(chunk *pb.ChunkSpec) {
	require.EqualValues(f.T, 1, f.publishRequest(newAddition(chunk)).GetAddedCount())
}

func TestFailedChangeDoesNotRefillADeletedRange(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	correction, overtaken, appended, overlapping := f.failChunk(0, 10), f.failChunk(10, 20), f.failChunk(20, 30), f.failChunk(30, 40)
	f.publishRequest(newAddition(f.NewChunk(10, 20, 1)))
	f.publishRequest(newReplacement(0, 35))

	failed := []*pb.ChunkSpec{correction, overtaken, appended, overlapping}
	for _, chunk := range failed {
		f.requireRefusal(newAddition(chunk), "change 7 "+deletedRangeMessage)
	}
	status := f.publishRequest(&pb.ChangeRequest{Add: failed, SkipOutdated: true})
	assert.Equal(t, []uint32{0, 4}, []uint32{status.GetAddedCount(), status.GetSkippedCount()})
	f.requireAddition(f.NewChunk(10, 20, 1))
	f.requireAddition(f.failChunk(20, 30))
	assert.EqualValues(t, 1, f.publishRequest(&pb.ChangeRequest{Add: failed[:1], Force: true}).GetAddedCount())
}

func TestOnlyEmptiedKeysPreventARetry(t *testing.T) {
	f := newRerunFixture(t)
	kept := f.NewChunk(20, 30, 1)
	f.publishRequest(newAddition(f.NewChunk(10, 20, 1), kept))
	var failed []*pb.ChunkSpec
	for index := range int64(7) {
		failed = append(failed, f.failChunk(10*index, 10*index+10))
	}
	f.publishRequest(&pb.ChangeRequest{
		Add:     []*pb.ChunkSpec{kept},
		Replace: []*pb.KeyRange{{Start: 50, End: 60}, {Start: 20, End: 30}, {Start: 10, End: 40}},
	})
	f.MustRun(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: "other"}}})
	other := newReplacement(0, 100, f.NewChunk(90, 100, 1))
	other.Dataset = "other"
	require.NoError(t, f.MustRun(placement.BuildSubmitCommands([]*pb.ChangeRequest{other}, 1)[0]).Submissions[0].Err)

	for index, isEmptied := range []bool{false, true, false, true, false, true, false} {
		if isEmptied {
			f.requireRefusal(newAddition(failed[index]), deletedRangeMessage)
		} else {
			f.requireAddition(failed[index])
		}
	}
}

func TestDeletionPreventsARetryUnlessItFails(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	failed := f.failChunk(0, 10)
	deletion := f.submitPending(newReplacement(0, 10))
	f.requireRefusal(newAddition(failed), deletedRangeMessage)
	f.failChange(deletion)
	f.failChange(f.Put(failed))

	f.publishRequest(newReplacement(0, 10))
	f.requireRefusal(newAddition(failed), deletedRangeMessage)
}

func TestJobThatDeletesAndThenAddsCanBeRetried(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	chunk := f.NewChunk(0, 5, 1)
	deletion := f.submitPending(newReplacement(0, 10))
	addition := f.Put(chunk)
	f.failChange(deletion)
	require.False(t, addition.IsPending())
	f.failChange(f.submitPending(newReplacement(0, 10)))

	f.publishRequest(newReplacement(0, 10))
	f.reloadCheckpoint()
	f.failChange(f.Put(chunk))

	f.publishRequest(newReplacement(0, 10))
	f.publishRequest(newReplacement(0, 10))
	f.requireAddition(chunk)
}

func TestForcedDeletionOfAnEmptiedRangeStopsTheRerunOfAFailedPut(t *testing.T) {
	f := newRerunFixture(t)
	deleted, deletion := f.NewChunk(0, 10, 1), newReplacement(0, 10)
	f.requireAddition(deleted)
	f.publishRequest(deletion)
	failed := f.failChunk(0, 10)
	deletion.Force = true
	f.publishRequest(deletion)
	f.reloadCheckpoint()
	f.requireRefusal(newAddition(failed), deletedRangeMessage)
	// A skip would lose the chunk of a job that deletes with force, and then imports.
	f.requireRefusal(newImport(failed, f.NewChunk(10, 20, 1)), deletedRangeMessage)
	assert.EqualValues(t, 1, f.publishRequest(newImport(deleted)).GetSkippedCount())
	assert.EqualValues(t, 1, f.publishRequest(&pb.ChangeRequest{Add: []*pb.ChunkSpec{failed}, Force: true}).GetAddedCount())
}

func TestForcedDeletionOfANewerChunkIsNoRetry(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	request, failed := newReplacement(0, 10), f.NewChunk(0, 5, 1)
	deletion := f.submitPending(request)
	f.Put(failed)
	f.failChange(deletion)
	f.requireAddition(f.NewChunk(0, 10, 1))
	request.Force = true
	f.publishRequest(request)
	f.requireRefusal(newAddition(failed), deletedRangeMessage)
}

func TestCheckpointAndBackupKeepDeletedRanges(t *testing.T) {
	f := newRerunFixture(t)
	failed := f.failChunk(0, 10)
	// The request is large enough to be staged.
	request := newReplacement(0, 5010)
	for key := range int64(5000) {
		request.Add = append(request.Add, f.NewChunk(key+10, key+11, 1))
	}
	f.submitPending(request)
	f.reloadCheckpoint()
	f.requireRefusal(newAddition(failed), deletedRangeMessage)

	var buffer bytes.Buffer
	require.NoError(t, f.BeginCheckpoint().EncodeBackup(&buffer, new(sync.Mutex)))
	var err error
	f.State, err = placement.DecodeBackup(&buffer, placement.New())
	require.NoError(t, err)
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	f.requireRefusal(newAddition(failed), deletedRangeMessage)
}

func TestLogOfAnEarlierReleaseReplaysWithItsResults(t *testing.T) {
	f := newVersion2Fixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	failed := f.failChunk(0, 10)
	request := newReplacement(0, 10)
	request.Dataset = f.Version(1).Dataset.Name
	command := placement.BuildSubmitCommands([]*pb.ChangeRequest{request}, 1)[0]
	command.RecordsDeletions = false
	require.NoError(t, f.MustRun(command).Submissions[0].Err)
	assert.Len(t, f.Put(failed).Adds, 1)
}

// cancelDeletionAndAddition submits a deletion of 0:10 and a chunk of that whole range, and aborts both.
func (f rerunFixture) cancelDeletionAndAddition() *pb.ChunkSpec {
	f.requireAddition(f.NewChunk(0, 10, 1))
	chunk := f.NewChunk(0, 10, 1)
	deletion := f.submitPending(newReplacement(0, 10))
	f.failChange(f.Put(chunk))
	f.failChange(deletion)
	f.reloadCheckpoint()
	return chunk
}

func TestJobThatDeletesAndThenAddsTheWholeRangeCanBeRetried(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.cancelDeletionAndAddition()
	request := newReplacement(0, 10)
	f.failChange(f.submitPending(request))
	f.publishRequest(request)
	f.reloadCheckpoint()
	f.failChange(f.Put(chunk))
	f.publishRequest(request)
	f.publishRequest(request)
	f.requireAddition(chunk)
}

func TestDeliberateDeletionIsNoRetry(t *testing.T) {
	for _, variant := range []string{"forced", "forced after a correction", "expecting"} {
		t.Run(variant, func(t *testing.T) {
			f := newRerunFixture(t)
			chunk, request := f.cancelDeletionAndAddition(), newReplacement(0, 10)
			request.Force = variant != "expecting"
			switch variant {
			case "forced after a correction":
				f.requireAddition(f.NewChunk(0, 10, 1))
			case "expecting":
				request.ExpectedVersions = []uint64{1}
			}
			f.publishRequest(request)
			f.requireRefusal(newAddition(chunk), deletedRangeMessage)
		})
	}
}

func TestRetriedJobThatDeletesWithForceAndThenImportsSkipsNothing(t *testing.T) {
	for _, firstRun := range []string{"succeeded", "found no chunk", "was cancelled"} {
		t.Run(firstRun, func(t *testing.T) {
			f := newRerunFixture(t)
			deletion, chunk := newForcedRequest(newReplacement(0, 10)), f.NewChunk(0, 10, 1)
			switch firstRun {
			case "succeeded":
				f.requireAddition(f.NewChunk(0, 10, 1))
				f.publishRequest(deletion)
				f.requireAddition(chunk)
			case "found no chunk":
				_, err := f.Submit(deletion)
				require.ErrorContains(t, err, "has no chunk")
				f.requireAddition(chunk)
			case "was cancelled":
				chunk = f.cancelDeletionAndAddition()
			}
			f.publishRequest(deletion)
			f.reloadCheckpoint()
			request := newImport(chunk, f.NewChunk(10, 20, 1))
			f.requireRefusal(request, "--force")
			assert.EqualValues(t, 2, f.publishRequest(newForcedRequest(request)).GetAddedCount())
		})
	}
}

func TestImportThatBeginsAfterTwoForcedDeletionsSkipsAnEarlierChunk(t *testing.T) {
	f := newRerunFixture(t)
	deletion, chunk := newForcedRequest(newReplacement(0, 10)), f.NewChunk(0, 10, 1)
	for _, addition := range []*pb.ChunkSpec{chunk, f.NewChunk(0, 10, 1)} {
		f.requireAddition(addition)
		f.publishRequest(deletion)
	}
	request := newImport(chunk, f.NewChunk(10, 20, 1))
	request.Dataset, request.ImportHash = placementtest.DatasetName, 1
	command := placement.BuildSubmitCommands([]*pb.ChangeRequest{request}, 1)[0]
	command.Call, command.GetSubmitChanges().ReceiptKeys = &pb.Call{Beginning: f.GetHistoryPosition().ToProto()}, [][]byte{nil}
	submission := f.MustRun(command).Submissions[0]
	require.NoError(t, submission.Err)
	assert.EqualValues(t, 1, submission.Change.GetSkippedCount())
}

func TestDeletionOfAnEmptyRangeOutdatesAnEarlierFailedChange(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	chunk := f.NewChunk(10, 20, 1)
	f.failChange(f.PendingChange(f.submitRerun(newAddition(chunk), 1).Change.GetId()))
	require.ErrorContains(t, f.submitRerun(newReplacement(10, 20), 2).Err, "has no chunk")
	assert.Error(t, f.submitRerun(newAddition(chunk), 1).Err, "the earlier addition was accepted")
	assert.ErrorContains(t, f.submitRerun(newImport(chunk), 3).Err, "a deletion of its keys began after", "in another manifest")
	assert.NoError(t, f.submitRerun(newForcedRequest(newAddition(chunk)), 1).Err)
}

func TestJobThatDeletesAnEmptyRangeCanRetryItsFailedAddition(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	chunk := f.NewChunk(10, 20, 1)
	for minute := 1; minute < 7; minute += 2 {
		require.ErrorContains(t, f.submitWithBeginning(newReplacement(10, 20), 1, minute).Err, "has no chunk")
		addition := f.submitWithBeginning(newAddition(chunk), 2, minute+1)
		require.NoError(t, addition.Err)
		f.failChange(f.PendingChange(addition.Change.GetId()))
	}
}

func TestFormerDeletionOfAnEmptyRangePermitsARetryInARebuild(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	chunk := f.NewChunk(10, 20, 1)
	require.NoError(t, f.submitRerun(newAddition(chunk), 1).Err)
	require.NoError(t, f.submitRerun(newReplacement(10, 30), 2).Err)
	require.ErrorContains(t, f.submitRerun(newReplacement(10, 20), 3).Err, "has no chunk")
	f.recreateDataset(0)
	for range 2 {
		addition := f.submitRerun(newAddition(chunk), 1)
		require.NoError(t, addition.Err)
		f.failChange(f.PendingChange(addition.Change.GetId()))
	}
}

func TestDeletionOfAnEmptyRangeOutdatesAChangeThatFailedBeforeTheUpgrade(t *testing.T) {
	for _, variant := range []string{"later deletion", "earlier deletion", "rebuild"} {
		f := newVersion2Fixture(t)
		f.requireAddition(f.NewChunk(0, 10, 1))
		beginning := f.GetHistoryPosition().ToProto()
		chunk := f.failChunk(10, 20)
		raiseCommandVersion(f.Fixture)
		if variant != "earlier deletion" {
			beginning = f.GetHistoryPosition().ToProto()
		}
		require.ErrorContains(t, f.submitAtPosition(newReplacement(10, 20), 1, beginning).Err, "has no chunk")
		f.reloadCheckpoint()
		request := newAddition(chunk)
		switch variant {
		case "later deletion":
			f.requireRefusal(newAddition(chunk), "a deletion of its keys began after")
			request.Force = true
		case "rebuild":
			f.recreateDataset(0)
		}
		_, err := f.Submit(request)
		assert.NoError(t, err, variant)
	}
}
