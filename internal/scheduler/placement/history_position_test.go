package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// getTestTime has the origin of restoreAt.
func getTestTime(minute int) time.Time { return time.Date(2027, 1, 1, 0, minute, 0, 0, time.UTC) }

// submitRerun submits a request that began at minute, after change 1 and before the scheduler's start.
func (f rerunFixture) submitRerun(request *pb.ChangeRequest, minute int) placement.Submission {
	return f.submitWithBeginning(request, uint64(minute), minute)
}

func (f rerunFixture) submitWithBeginning(request *pb.ChangeRequest, importHash uint64, minute int) placement.Submission {
	return f.submitAtPosition(request, importHash, &pb.HistoryPosition{Change: 1, Version: 1, UnixMicroseconds: getTestTime(minute).UnixMicro()})
}

// submitAtMinute submits a request without a beginning.
func (f rerunFixture) submitAtMinute(request *pb.ChangeRequest, minute int) placement.Submission {
	request.Dataset = placementtest.DatasetName
	command := placement.BuildSubmitCommands([]*pb.ChangeRequest{request}, 1)[0]
	command.UnixMilliseconds = getTestTime(minute).UnixMilli()
	return f.MustRun(command).Submissions[0]
}

func (f rerunFixture) submitAtPosition(request *pb.ChangeRequest, importHash uint64, beginning *pb.HistoryPosition) placement.Submission {
	request.Dataset, request.ImportHash = placementtest.DatasetName, importHash
	command := placement.BuildSubmitCommands([]*pb.ChangeRequest{request}, 1)[0]
	command.Call = &pb.Call{Beginning: beginning}
	command.GetSubmitChanges().ReceiptKeys = [][]byte{nil}
	return f.MustRun(command).Submissions[0]
}

func TestRerunsAreOrderedByTheirBeginnings(t *testing.T) {
	for _, kinds := range [][2]string{{"import", "import"}, {"delete", "import"}, {"import", "delete"}, {"replace", "replace"}, {"delete", "replace"}} {
		for _, order := range []string{"original", "reversed", "forced"} {
			t.Run(fmt.Sprint(kinds, order), func(t *testing.T) {
				f := newRerunFixture(t)
				f.requireAddition(f.NewChunk(0, 10, 1))
				buildRequest := func(kind string) *pb.ChangeRequest {
					chunk := f.NewChunk(0, 10, 1)
					return map[string]*pb.ChangeRequest{"import": newAddition(chunk), "delete": newReplacement(0, 10), "replace": newReplacement(0, 20, chunk)}[kind]
				}
				first, minute := buildRequest(kinds[0]), 1
				if first.Force = order == "forced"; order == "reversed" {
					minute = 3
				}
				require.NoError(t, f.submitRerun(first, minute).Err)
				f.reloadCheckpoint()
				if err := f.submitRerun(buildRequest(kinds[1]), 2).Err; order == "original" {
					assert.NoError(t, err)
				} else {
					assert.ErrorContains(t, err, "--force")
				}
			})
		}
	}
}

// repeatDiscardedRequest submits request at minute 10, restores an earlier backup at minute 20, and repeats request.
func (f rerunFixture) repeatDiscardedRequest(t *testing.T, request *pb.ChangeRequest, areDisksLost bool) {
	f.discardRequest(t, request, getTestTime(10).UnixMilli(), areDisksLost)
	f.submitPending(request)
}

// discardRequest submits request at unixMilliseconds, and restores an earlier backup at minute 20.
func (f rerunFixture) discardRequest(t *testing.T, request *pb.ChangeRequest, unixMilliseconds int64, areDisksLost bool) {
	f.requireAddition(f.NewChunk(0, 10, 1))
	backup := encodeBackup(t, f.State)
	request.Dataset = placementtest.DatasetName
	command := placement.BuildSubmitCommands([]*pb.ChangeRequest{request}, 1)[0]
	command.UnixMilliseconds = unixMilliseconds
	require.NoError(t, f.MustRun(command).Submissions[0].Err)
	if areDisksLost {
		f.State = newEmptyFixture(t, "empty", placement.CommandVersion).State
	}
	restoreAt(f.Fixture, backup, 20*time.Minute)
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
}

// beginImport records that an import of chunk began at minute, like submitRerun, and never arrived.
func (f rerunFixture) beginImport(chunk *pb.ChunkSpec, minute int) {
	beginning := &pb.HistoryPosition{Change: 1, Version: 1, UnixMicroseconds: getTestTime(minute).UnixMicro()}
	target := &pb.UploadTarget{Dataset: placementtest.DatasetName, ImportedChunks: []*pb.ChunkSpec{chunk}, Beginning: beginning}
	f.MustRun(&pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: &pb.RegisterUpload{Target: target}}})
}

func TestImportIsNeverSkippedForARepeatedChange(t *testing.T) {
	// The discarded change is at minute 10, and the restore at minute 20.
	for name, test := range map[string]struct {
		minute                                                              int
		areDisksLost, isUndated, isUnrecognized, hasNewChange, isApplicable bool
	}{
		"after the restore":                    {minute: 25, isApplicable: true},
		"after the discarded change":           {minute: 15, isApplicable: true},
		"before the discarded change":          {minute: 5},
		"without the discarded change's time":  {minute: 15, isUndated: true},
		"after the restore, without that time": {minute: 25, isUndated: true, isApplicable: true},
		"before an unrecognized change":        {minute: 15, isUnrecognized: true},
		"in the pause, before such a change":   {minute: 25, isUnrecognized: true},
		"on empty disks":                       {minute: 15, areDisksLost: true},
		"after a restore on empty disks":       {minute: 25, areDisksLost: true},
		"before a new change":                  {minute: 25, hasNewChange: true},
		"before a new change on empty disks":   {minute: 25, areDisksLost: true, hasNewChange: true},
	} {
		for _, variant := range []string{"pending repetition", "visible repetition", "changed manifest"} {
			t.Run(name+"/"+variant, func(t *testing.T) {
				f := newRerunFixture(t)
				discarded, discardedAt := newAddition(f.NewChunk(0, 10, 1)), getTestTime(10).UnixMilli()
				if test.isUndated {
					discardedAt = 0
				}
				f.discardRequest(t, discarded, discardedAt, test.areDisksLost)
				if test.isUnrecognized {
					discarded = newAddition(f.NewChunk(0, 10, 1))
				}
				if repetition := f.submitPending(discarded); variant != "pending repetition" {
					for index, worker := range f.workers {
						f.workers[index] = f.Connect(f.Register(worker.Name, worker.Operator, worker.Spec.GetCapacity()))
					}
					require.True(t, f.tryComplete(repetition))
				}
				f.admitPublishers()
				if test.hasNewChange {
					f.Put(f.NewChunk(0, 10, 1))
				}
				f.reloadCheckpoint()
				chunk := f.NewChunk(0, 10, 1)
				var submission placement.Submission
				if variant == "changed manifest" {
					f.beginImport(chunk, test.minute)
					submission.Change, submission.Err = f.Submit(newImportPart(1, chunk))
				} else {
					submission = f.submitRerun(newImportPart(1, chunk), test.minute)
				}
				if !test.isApplicable && !test.hasNewChange {
					assert.ErrorContains(t, submission.Err, "is outdated")
					return
				}
				require.NoError(t, submission.Err)
				assert.Equal(t, test.isApplicable, submission.Change.GetAddedCount() == 1)
				assert.Equal(t, test.hasNewChange, submission.Change.GetSkippedCount() == 1)
			})
		}
	}
}

func TestChunkOfAnEarlierManifestPrecedesAnEmptyDeletion(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	require.ErrorContains(t, f.submitRerun(newReplacement(10, 20), 2).Err, "has no chunk")
	chunk := f.NewChunk(10, 20, 1)
	f.beginImport(chunk, 1)
	f.reloadCheckpoint()
	assert.ErrorContains(t, f.submitRerun(newImport(chunk), 3).Err, "a deletion of its keys began after")
	assert.NoError(t, f.submitRerun(newImport(f.NewChunk(10, 20, 1)), 4).Err)
}

func TestRewindPositionPassesAnyNumberOfChanges(t *testing.T) {
	f := placementtest.New(t, nil)
	for minute, changeCount := range []int64{3, 5000} {
		var requests []*pb.ChangeRequest
		for key := range changeCount {
			requests = append(requests, &pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{f.NewChunk(key, key+1, 1)}})
		}
		for _, command := range placement.BuildSubmitCommands(requests, 1) {
			command.UnixMilliseconds = getTestTime(2 * minute).UnixMilli()
			f.MustRun(command)
		}
	}
	require.EqualValues(t, 5003, f.GetHistoryPosition().Change)
	assert.Equal(t, placement.HistoryPosition{Change: 3, Version: 3}, f.RewindPosition(f.GetHistoryPosition(), getTestTime(1)))
}

func TestUnrecordedBeginningIsCheckedBelowCommandVersion3(t *testing.T) {
	f := placementtest.NewAtVersion(t, 2, nil)
	for start := int64(0); start < 30; start += 10 {
		f.Put(f.NewChunk(start, start+10, 1))
	}
	beginning := f.GetHistoryPosition()
	correction := f.NewChunk(0, 10, 1)
	f.Put(correction)
	_, err := f.Submit(newReplacement(10, 20))
	require.NoError(t, err)
	for request, isOutdated := range map[*pb.ChangeRequest]bool{
		newAddition(f.NewChunk(0, 10, 1)): true, newReplacement(0, 10): true, newAddition(f.NewChunk(10, 20, 1)): true,
		newAddition(f.NewChunk(20, 30, 1)): false, newAddition(correction): false, {Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 1)}, Force: true}: false,
	} {
		request.Dataset = placementtest.DatasetName
		assert.Equal(t, isOutdated, f.CheckUnrecordedBeginning(request, beginning) != nil, "%v", request)
	}
}

func TestImportIsNeverSkippedForAChangeBeforeTheUpgrade(t *testing.T) {
	f := rerunFixture{Fixture: placementtest.NewAtVersion(t, 2, nil)}
	f.Put(f.NewChunk(0, 10, 1))
	f.Put(f.NewChunk(0, 10, 1))
	raiseCommandVersion(f.Fixture)
	f.reloadCheckpoint()
	assert.ErrorContains(t, f.submitRerun(newImportPart(1, f.NewChunk(0, 10, 1)), 1).Err, "is outdated")
}

func (f rerunFixture) admitPublishers() {
	f.MustRun(&pb.Command{Command: &pb.Command_UpdateSettings{UpdateSettings: &pb.Settings{Values: map[string]string{"pause_deletions": "false"}}}})
}

func TestPausedCommandKeepsAnAdministratorsLaterCorrection(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	f.completeRestore(encodeBackup(t, f.State))
	require.NoError(t, f.submitRerun(newAddition(f.NewChunk(0, 10, 1)), 2).Err)
	f.admitPublishers()
	assert.Error(t, f.submitRerun(newAddition(f.NewChunk(0, 10, 1)), 1).Err, "the rerun replaced the correction")
}

func TestStartMarkerPrecedesALaterChangeOfCommandVersion1(t *testing.T) {
	f := placementtest.NewAtVersion(t, 1, nil)
	f.Put(f.NewChunk(0, 10, 1))
	expected := f.GetHistoryPosition()
	f.Put(f.NewChunk(0, 10, 1))
	beginning := f.RewindPosition(f.GetHistoryPosition(), getTestTime(1))
	assert.LessOrEqual(t, beginning.Change, expected.Change, "the beginning follows the correction")
}

func TestImportDoesNotHaveTheBeginningOfAnAbandonedPut(t *testing.T) {
	for _, importHash := range []uint64{0, 7} {
		f := newRerunFixture(t)
		f.requireAddition(f.NewChunk(0, 10, 1))
		chunk := f.NewChunk(10, 20, 1)
		f.uploadGeneration(chunk, 1)
		stalledPut := f.uploadGeneration(f.NewChunk(10, 20, 1), 1)
		deletion := newReplacement(10, 20)
		deletion.Dataset, deletion.ImportHash = placementtest.DatasetName, 1
		command := placement.BuildSubmitCommands([]*pb.ChangeRequest{deletion}, 1)[0]
		command.Call, command.GetSubmitChanges().ReceiptKeys = &pb.Call{Beginning: f.GetHistoryPosition().ToProto()}, [][]byte{nil}
		require.ErrorContains(t, f.MustRun(command).Submissions[0].Err, "has no chunk")
		require.EqualValues(t, 1, f.publishRequest(newImportPart(importHash, chunk)).GetAddedCount())
		f.reloadCheckpoint()
		require.ErrorContains(t, f.MustRun(command).Submissions[0].Err, "was submitted after it")
		f.requireRefusal(newAddition(stalledPut), "after its first upload began")
	}
}

func TestDeletionOfAnEmptyRangeOutdatesAnEarlierAddition(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	require.ErrorContains(t, f.submitRerun(newReplacement(10, 20), 2).Err, "has no chunk")
	assert.Error(t, f.submitRerun(newAddition(f.NewChunk(10, 20, 1)), 1).Err, "the earlier addition was accepted")
}

func checkRetryInTheOutage(t *testing.T, areDisksLost bool) {
	for _, kinds := range [][2]string{{"add", "add"}, {"add", "delete"}, {"delete", "add"}} {
		f := newRerunFixture(t)
		buildRequest := func(kind string) *pb.ChangeRequest {
			return map[string]*pb.ChangeRequest{"add": newAddition(f.NewChunk(0, 10, 1)), "delete": newReplacement(0, 10)}[kind]
		}
		f.repeatDiscardedRequest(t, buildRequest(kinds[0]), areDisksLost)
		require.NoError(t, f.submitRerun(buildRequest(kinds[1]), 15).Err, kinds)
	}
}

func TestRetryBeforeAnInPlaceRestoreFollowsARepeatedChange(t *testing.T) {
	checkRetryInTheOutage(t, false)
}

func TestDiscardedChangeCanBeRepeatedAfterARetryInTheOutage(t *testing.T) {
	testenv.ExpectFailure(t, "is outdated")
	checkRetryInTheOutage(t, true)
}

func TestChangeOfCommandVersion1PrecedesAMarkerFromAfterTheUpgrade(t *testing.T) {
	f := rerunFixture{Fixture: placementtest.NewAtVersion(t, 1, nil)}
	change := f.Put(f.NewChunk(0, 10, 1))
	raiseCommandVersion(f.Fixture)
	f.MustRun(&pb.Command{UnixMilliseconds: getTestTime(2).UnixMilli(), Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: "other"}}})
	f.reloadCheckpoint()
	assert.Zero(t, f.RewindPosition(f.GetHistoryPosition(), getTestTime(1)).Change)
	assert.Equal(t, change.ID, f.RewindPosition(f.GetHistoryPosition(), getTestTime(3)).Change)
}

func TestDeletionOfAnEmptyRangeSurvivesACheckpointAndAdmitsOtherAdditions(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	require.ErrorContains(t, f.submitRerun(newReplacement(10, 20), 2).Err, "has no chunk")
	f.reloadCheckpoint()
	require.ErrorContains(t, f.submitRerun(newImport(f.NewChunk(10, 20, 1)), 1).Err, "a deletion of its keys began after")
	require.NoError(t, f.submitRerun(newImport(f.NewChunk(20, 30, 1)), 1).Err)
	require.ErrorContains(t, f.submitRerun(newReplacement(10, 20), 4).Err, "has no chunk")
	require.NoError(t, f.submitRerun(newImport(f.NewChunk(10, 20, 1)), 3).Err)
}

func checkRerunAfterAnEarlierExpectation(t *testing.T, isDeletion bool) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	earlier := newAddition(f.NewChunk(0, 10, 1))
	if isDeletion {
		earlier = newReplacement(0, 10)
	}
	earlier.ExpectedVersions = []uint64{1}
	require.NoError(t, f.submitRerun(earlier, 1).Err)
	assert.NoError(t, f.submitRerun(newAddition(f.NewChunk(0, 10, 1)), 2).Err)
}

func TestLaterCommandReplacesAnEarlierAdditionWithAnExpectation(t *testing.T) {
	checkRerunAfterAnEarlierExpectation(t, false)
}

func TestLaterCommandFollowsAnEarlierDeletionWithAnExpectation(t *testing.T) {
	checkRerunAfterAnEarlierExpectation(t, true)
}

func TestForcedAdditionOfTheCurrentChunkOutdatesAnEarlierPut(t *testing.T) {
	f := newRerunFixture(t)
	current := f.NewChunk(0, 10, 1)
	f.requireAddition(current)
	earlier := f.beginUpload(f.NewChunk(0, 10, 1))
	f.publishRequest(newForcedRequest(newAddition(current)))
	f.requireRefusal(newAddition(earlier), "is outdated")
	f.requireAddition(f.beginUpload(f.NewChunk(0, 10, 1)))
}

func TestFormerlyEmptyDeletionThatRemovesARebuiltChunkOutdatesEarlierJobs(t *testing.T) {
	f := newRerunFixture(t)
	first, second := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	f.requireAddition(first)
	f.requireAddition(second)
	f.recreateDataset(0)
	f.requireRefusal(newReplacement(0, 10), "has no chunk")
	f.recreateDataset(0)
	f.requireAddition(first)
	require.EqualValues(t, 1, f.publishRequest(newReplacement(0, 10)).GetRemovedCount())
	f.requireRefusal(newAddition(second), "is outdated")
}

func TestMoveInAChangedManifestKeepsALaterMove(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	f.requireAddition(copyWithURL(chunk, "http://origin.test/later"))
	earlier := copyWithURL(chunk, "http://origin.test/earlier")
	f.beginImport(earlier, 1)
	assert.Zero(t, f.publishRequest(newImportPart(1, earlier)).GetAddedCount(), "the rerun replaced the URL")
}

func TestSecondRestoreWithASlowClockKeepsARepeatedCorrection(t *testing.T) {
	// A command fails at minute 5, and its range is corrected at minute 10. The restores are
	// at minutes 20 and 25, but the clock of the second shows minute 2.
	for _, variant := range []string{"same backup", "later backup", "later backup on empty disks"} {
		for _, kind := range []string{"addition", "deletion"} {
			t.Run(variant+"/"+kind, func(t *testing.T) {
				f := newRerunFixture(t)
				original := f.submitAtMinute(newAddition(f.NewChunk(0, 10, 1)), 1)
				require.True(t, f.tryComplete(f.PendingChange(original.Change.GetId())))
				backup := encodeBackup(t, f.State)
				correction := map[string]*pb.ChangeRequest{"addition": newAddition(f.NewChunk(0, 10, 1)), "deletion": newReplacement(0, 10)}[kind]
				require.NoError(t, f.submitAtMinute(correction, 10).Err)
				restoreAt(f.Fixture, backup, 20*time.Minute)
				f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
				if variant != "same backup" {
					backup = encodeBackup(t, f.State)
				}
				if variant == "later backup on empty disks" {
					f.State = newEmptyFixture(t, "empty", placement.CommandVersion).State
				}
				restoreAt(f.Fixture, backup, 2*time.Minute)
				f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
				require.NoError(t, f.submitAtMinute(correction, 30).Err)
				f.reloadCheckpoint()
				beginning := f.RewindPosition(f.GetHistoryPosition(), getTestTime(5))
				beginning.UnixMicroseconds = getTestTime(5).UnixMicro()
				assert.ErrorContains(t, f.submitAtPosition(newAddition(f.NewChunk(0, 10, 1)), 1, beginning.ToProto()).Err, "is outdated")
			})
		}
	}
}

func TestEmptyDeletionOutdatesAnEarlierAdditionBelowCommandVersion3(t *testing.T) {
	testenv.ExpectFailure(t, "the earlier addition was accepted")
	f := placementtest.NewAtVersion(t, 2, nil)
	request, beginning := newAddition(f.NewChunk(0, 10, 1)), f.GetHistoryPosition()
	_, err := f.Submit(newReplacement(0, 10))
	require.ErrorContains(t, err, "has no chunk")
	request.Dataset = placementtest.DatasetName
	assert.Error(t, f.CheckUnrecordedBeginning(request, beginning), "the earlier addition was accepted")
}
