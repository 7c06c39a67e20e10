package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	"github.com/fathom-archive/chunksched/internal/scheduler/state/statetest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// getTestTime has the origin of restoreAt.
func getTestTime(minute int) time.Time { return time.Date(2027, 1, 1, 0, minute, 0, 0, time.UTC) }

// submitRerun submits a request that began at minute, after change 1 and before the scheduler's start.
func (f rerunFixture) submitRerun(request *pb.ChangeRequest, minute int) state.Submission {
	beginning := &pb.HistoryPosition{Change: 1, Version: 1, UnixMicroseconds: getTestTime(minute).UnixMicro()}
	request.Dataset, request.ImportHash = statetest.DatasetName, uint64(minute)
	command := state.BuildSubmitCommands([]*pb.ChangeRequest{request}, 1)[0]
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

func TestImportIsNeverSkippedForARepeatedChange(t *testing.T) {
	// The restore is at minute 20.
	for name, test := range map[string]struct {
		minute, gatewayMinute      int
		hasNewChange, isApplicable bool
	}{
		"after the restore":           {minute: 25, isApplicable: true},
		"after the discarded change":  {minute: 15, gatewayMinute: 10, isApplicable: true},
		"before the discarded change": {minute: 5, gatewayMinute: 10},
		"without a gateway's report":  {minute: 15},
		"before a new change":         {minute: 25, hasNewChange: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRerunFixture(t)
			f.requireAddition(f.NewChunk(0, 10, 1))
			restoreAt(f.Fixture, encodeBackup(t, f.State), 20*time.Minute)
			ending := &pb.Operation{Kind: state.OpEndRestore}
			if test.gatewayMinute != 0 {
				ending.UnixMicroseconds = getTestTime(test.gatewayMinute).UnixMicro()
			}
			f.RunCycle(ending)
			f.Put(f.NewChunk(0, 10, 1))
			f.admitPublishers()
			if test.hasNewChange {
				f.Put(f.NewChunk(0, 10, 1))
			}
			f.reloadCheckpoint()
			submission := f.submitRerun(newImportPart(1, f.NewChunk(0, 10, 1)), test.minute)
			if !test.isApplicable && !test.hasNewChange {
				assert.ErrorContains(t, submission.Err, "is outdated")
				return
			}
			require.NoError(t, submission.Err)
			assert.Equal(t, test.isApplicable, submission.Change.GetAddedCount() == 1)
		})
	}
}

func TestRewindPositionPassesAnyNumberOfChanges(t *testing.T) {
	f := statetest.New(t, nil)
	for minute, changeCount := range []int64{3, 5000} {
		var requests []*pb.ChangeRequest
		for key := range changeCount {
			requests = append(requests, &pb.ChangeRequest{Dataset: statetest.DatasetName, Add: []*pb.ChunkSpec{f.NewChunk(key, key+1, 1)}})
		}
		for _, command := range state.BuildSubmitCommands(requests, 1) {
			command.UnixMilliseconds = getTestTime(2 * minute).UnixMilli()
			f.MustRun(command)
		}
	}
	require.EqualValues(t, 5003, f.GetHistoryPosition().Change)
	assert.Equal(t, state.HistoryPosition{Change: 3, Version: 3}, f.RewindPosition(f.GetHistoryPosition(), getTestTime(1)))
}

func TestUnrecordedBeginningIsCheckedBelowCommandVersion3(t *testing.T) {
	f := statetest.NewAtVersion(t, 2, nil)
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
		request.Dataset = statetest.DatasetName
		assert.Equal(t, isOutdated, f.CheckUnrecordedBeginning(request, beginning) != nil, "%v", request)
	}
}

func TestImportIsNeverSkippedForAChangeBeforeTheUpgrade(t *testing.T) {
	f := rerunFixture{Fixture: statetest.NewAtVersion(t, 2, nil)}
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
	testenv.ExpectFailure(t, "the rerun replaced the correction")
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	f.completeRestore(encodeBackup(t, f.State))
	require.NoError(t, f.submitRerun(newAddition(f.NewChunk(0, 10, 1)), 2).Err)
	f.admitPublishers()
	assert.Error(t, f.submitRerun(newAddition(f.NewChunk(0, 10, 1)), 1).Err, "the rerun replaced the correction")
}

func TestStartMarkerPrecedesALaterChangeOfCommandVersion1(t *testing.T) {
	testenv.ExpectFailure(t, "the beginning follows the correction")
	f := statetest.NewAtVersion(t, 1, nil)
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
		deletion.Dataset, deletion.ImportHash = statetest.DatasetName, 1
		command := state.BuildSubmitCommands([]*pb.ChangeRequest{deletion}, 1)[0]
		command.Call, command.GetSubmitChanges().ReceiptKeys = &pb.Call{Beginning: f.GetHistoryPosition().ToProto()}, [][]byte{nil}
		require.ErrorContains(t, f.MustRun(command).Submissions[0].Err, "has no chunk")
		require.EqualValues(t, 1, f.publishRequest(newImportPart(importHash, chunk)).GetAddedCount())
		f.reloadCheckpoint()
		require.ErrorContains(t, f.MustRun(command).Submissions[0].Err, "was submitted after it")
		f.requireRefusal(newAddition(stalledPut), "after its first upload began")
	}
}

func TestDeletionOfAnEmptyRangeOutdatesAnEarlierAddition(t *testing.T) {
	testenv.ExpectFailure(t, "the earlier addition was accepted")
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	require.ErrorContains(t, f.submitRerun(newReplacement(10, 20), 2).Err, "has no chunk")
	assert.Error(t, f.submitRerun(newAddition(f.NewChunk(10, 20, 1)), 1).Err, "the earlier addition was accepted")
}

func TestDiscardedChangeCanBeRepeatedAfterARetryInTheOutage(t *testing.T) {
	testenv.ExpectFailure(t, "is outdated")
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	restoreAt(f.Fixture, encodeBackup(t, f.State), 20*time.Minute)
	f.RunCycle(&pb.Operation{Kind: state.OpEndRestore, UnixMicroseconds: getTestTime(10).UnixMicro()})
	f.Put(f.NewChunk(0, 10, 1))
	assert.NoError(t, f.submitRerun(newAddition(f.NewChunk(0, 10, 1)), 15).Err)
}
