package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const writerName = "node"

func newAppendCall(sequence uint64, label string, start, end int64) *pb.ChangeRequest {
	request := newAddition(newChunk(label, start, end))
	request.Writer = &pb.WriterCall{Name: writerName, Sequence: sequence}
	return request
}

func newReorganizationCall(sequence uint64, label string, start, end int64) *pb.ChangeRequest {
	request := newAppendCall(sequence, label, start, end)
	request.Writer.Reorganize = true
	return request
}

// submitBlocks submits the sequences 1 to count, with the chunks a0@0:1 and so on, and returns their change IDs.
func (f *fixture) submitBlocks(count int) (ids []uint64) {
	for key := range int64(count) {
		ids = append(ids, f.mustSubmit(newAppendCall(uint64(key+1), fmt.Sprintf("a%d", key), key, key+1)).GetId())
	}
	return ids
}

func (f *fixture) publishBlocks(count int) {
	for _, id := range f.submitBlocks(count) {
		f.completeChange(id)
	}
}

func (f *fixture) requireDeferral(request *pb.ChangeRequest) {
	f.t.Helper()
	_, err := f.submitRequest(request)
	require.True(f.t, IsDeferral(err), "expected a deferral, got %v", err)
}

func (f *fixture) getWriterState() *pb.Writer { return f.ListWriters(f.Dataset(datasetName))[0] }

func TestWriterCallsAreAcceptedInOrder(t *testing.T) {
	f := newFixture(t)
	var effects []*pb.CatalogEffect
	for key := range int64(3) {
		resolution, err := f.ResolveChange(newAppendCall(uint64(key+1), "a", key, key+1), "pipeline", f.number)
		require.NoError(t, err, "an append is resolved before its predecessor is accepted")
		effects = append(effects, resolution.Effect)
	}
	require.Equal(t, Stale, getErrorCode(f.applyEffect(effects[1]).Err))
	f.requireDeferral(newReorganizationCall(2, "b", 0, 1))
	require.EqualValues(t, 1, GetConflict(f.CheckSequenceGap(newAppendCall(2, "a", 1, 2))).GetNextSequence())
	for _, effect := range effects {
		f.mustApply(effect)
	}
	require.Equal(t, Stale, getErrorCode(f.applyEffect(effects[2]).Err))
	require.EqualValues(t, 4, f.getWriterState().GetNextSequence())
	require.EqualValues(t, 3, f.getWriterState().GetNextKey())
	f.requireRefusal(newAppendCall(5+maxSequenceLead, "a", 9, 10), KeyConflict, "its next sequence is 4")
	f.requireRefusal(newAppendCall(0, "a", 9, 10), Invalid, "expected at least 1")
}

func TestUsedSequenceReturnsItsFirstOutcome(t *testing.T) {
	f := newFixture(t)
	first := f.completeChange(f.submitBlocks(1)[0])
	f.completeChange(f.mustSubmit(newReorganizationCall(2, "b", 0, 2)).GetId())
	require.Equal(t, first.GetId(), f.mustSubmit(newAppendCall(1, "a0", 0, 1)).GetId())
	require.Equal(t, "b@0:2", f.describeVisible())
	for _, other := range []*pb.ChangeRequest{newAppendCall(1, "c", 0, 1), newReorganizationCall(1, "a0", 0, 1)} {
		require.EqualValues(t, 3, f.requireRefusal(other, KeyConflict, "has other contents").GetConflict().GetNextSequence())
	}

	f.deleteDataset()
	f.createDataset(&pb.Dataset{Name: datasetName})
	f.requireRefusal(newAppendCall(1, "a0", 0, 1), KeyConflict, "its next sequence is 3")
	f.completeChange(f.mustSubmit(newAppendCall(3, "c", 0, 1)).GetId())
	require.Equal(t, "c@0:1", f.describeVisible())
}

func TestWriterChangesAreDecidedAndPublishedInOrder(t *testing.T) {
	f := newFixture(t)
	ids := f.submitBlocks(3)
	require.ErrorContains(t, f.applyEffect(NewDecideEffect(ids[1])).Err, "follows an undecided change")
	for _, id := range ids {
		f.mustApply(NewDecideEffect(id))
	}
	require.Error(t, f.applyEffect(NewPublishEffect(ids[1])).Err)
	f.mustApply(NewWithdrawEffect(ids[1]))
	require.NoError(t, f.CheckInvariants())
	f.beginEpoch(0)
	require.Equal(t, "a0@0:1", f.describeVisible(), "a recovery publishes nothing after the withdrawn change")
	f.completeChange(ids[1])
	f.completeChange(ids[2])
	require.Equal(t, "a0@0:1 a1@1:2 a2@2:3", f.describeVisible())
}

func TestReorganizationSupersedesOnlyUndecidedChanges(t *testing.T) {
	f := newFixture(t)
	ids := f.submitBlocks(5)
	f.completeChange(ids[0])
	f.completeChange(ids[1])
	f.mustApply(NewDecideEffect(ids[2]))
	fork := newReorganizationCall(6, "b", 1, 3)
	fork.Add[0].Size = 1
	f.requireDeferral(fork)
	f.completeChange(ids[2])
	status := f.mustSubmit(fork)
	for _, id := range ids[3:] {
		require.Equal(t, status.GetId(), f.getStatus(id).GetSupersededBy())
	}
	require.EqualValues(t, 3, f.getWriterState().GetNextKey())
	f.requireDeferral(newAppendCall(7, "b3", 3, 4))
	f.completeChange(status.GetId())
	f.completeChange(f.mustSubmit(newAppendCall(7, "b3", 3, 4)).GetId())
	require.Equal(t, "a0@0:1 b@1:3 b3@3:4", f.describeVisible())
}

func TestWriterDoesNotSupersedeBeforeAPendingSuccessor(t *testing.T) {
	f := newFixture(t)
	f.submitBlocks(2)
	f.requireDeferral(newAppendCall(3, "b", 0, 1))
}

func TestUnchangedCallWaitsForItsPredecessors(t *testing.T) {
	f := newFixture(t)
	ids := f.submitBlocks(2)
	f.completeChange(ids[0])
	repeated := newAppendCall(3, "a0", 0, 1)
	repeated.FinalizedKey = new(int64(2))
	f.requireDeferral(repeated)
	f.completeChange(ids[1])
	require.True(t, f.mustSubmit(repeated).GetUnchanged())
	require.EqualValues(t, 2, f.Dataset(datasetName).ToProto().GetFinalizedKey())
}

func TestWriterNeedsABaseForTheStampsOfOthers(t *testing.T) {
	f := newFixture(t)
	f.publishBlocks(3)
	f.publishRequest(newAddition(newChunk("correction", 1, 2)))
	f.requireRefusal(newReorganizationCall(4, "b", 0, 2), KeyConflict, "keys 1:2")
	other := newReorganizationCall(1, "c", 2, 3)
	other.Writer.Name = "other"
	f.requireRefusal(other, KeyConflict, "keys 2:3")

	based := newReorganizationCall(4, "b", 0, 2)
	based.BasedOn = new(f.number)
	f.completeChange(f.mustSubmit(based).GetId())
	f.completeChange(f.mustSubmit(newReorganizationCall(5, "c", 0, 3)).GetId())
	require.Equal(t, "c@0:3", f.describeVisible())
}

func TestFailureStopsAWriterUntilItCoversTheHole(t *testing.T) {
	f := newFixture(t)
	ids := f.submitBlocks(3)
	f.mustApply(NewFailEffect(ids[1], "invalid rows"))
	require.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, f.getStatus(ids[2]).GetState())
	f.completeChange(ids[0])
	f.requireRefusal(newAppendCall(4, "a3", 3, 4), KeyConflict, "write key 1 again")
	require.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, f.mustSubmit(newAppendCall(2, "a1", 1, 2)).GetState())
	f.completeChange(f.mustSubmit(newAppendCall(4, "b1", 1, 2)).GetId())
	require.Nil(t, f.getWriterState().GetStop())

	f.mustApply(NewFailEffect(f.mustSubmit(newReorganizationCall(5, "c", 0, 1)).GetId(), "invalid rows"))
	f.requireRefusal(newAppendCall(6, "c", 0, 1), KeyConflict, "reorganize from key 0")
	f.completeChange(f.mustSubmit(newReorganizationCall(6, "d", 0, 1)).GetId())
	require.Equal(t, "d@0:1", f.describeVisible())
}

func TestCancellationStopsAWriterUntilItHasABase(t *testing.T) {
	for name, cancel := range map[string]func(f *fixture, id uint64){
		"cancel":  func(f *fixture, id uint64) { f.mustApply(NewCancelEffect(id, "admin")) },
		"restore": func(f *fixture, _ uint64) { f.beginEpoch(f.number) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ids := f.submitBlocks(2)
			cancel(f, ids[0])
			require.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, f.getStatus(ids[1]).GetState())
			f.requireRefusal(newAppendCall(3, "a2", 2, 3), KeyConflict, "would leave a hole")
			again := newAppendCall(3, "a0", 0, 1)
			f.requireRefusal(again, KeyConflict, "the cancellation of change")
			again.BasedOn = new(f.number)
			f.completeChange(f.mustSubmit(again).GetId())
			require.Equal(t, "a0@0:1", f.describeVisible())
		})
	}
}

func TestRestoreOfABackupStopsAWriter(t *testing.T) {
	f := newFixture(t)
	f.publishBlocks(1)
	backup := f.copyCatalog()
	f.completeChange(f.mustSubmit(newAppendCall(2, "a1", 1, 2)).GetId())
	effects, err := f.ResolveRollback(Rollback{Backup: backup, Base: f.number}, datasetName, f.number)
	require.NoError(t, err)
	f.completeChange(f.mustApply(effects[0]).Change.GetId())
	f.requireRefusal(newAppendCall(3, "a2", 2, 3), KeyConflict, "has restored a backup")
	require.EqualValues(t, 1, f.getWriterState().GetNextKey())
	again := newAppendCall(3, "a1", 1, 2)
	again.BasedOn = new(f.number)
	f.completeChange(f.mustSubmit(again).GetId())
	require.Equal(t, "a0@0:1 a1@1:2", f.describeVisible())
}

func TestDelayedCallOfAnotherProcessDoesNotContinueAFork(t *testing.T) {
	f := newFixture(t)
	chainCall := func(request *pb.ChangeRequest, previous, own uint64) *pb.ChangeRequest {
		request.Writer.PreviousFingerprint, request.Writer.Fingerprint = previous, own
		return request
	}
	delayed := chainCall(newAppendCall(2, "a1", 1, 2), 10, 11)
	early, err := f.ResolveChange(delayed, "pipeline", f.number)
	require.NoError(t, err)
	f.mustSubmit(chainCall(newAppendCall(1, "b0", 0, 1), 0, 20))
	require.Equal(t, Stale, getErrorCode(f.applyEffect(early.Effect).Err))
	f.requireRefusal(delayed, KeyConflict, "another process")
	f.mustSubmit(chainCall(newAppendCall(2, "b1", 1, 2), 20, 21))
}

func TestFinalizedKey(t *testing.T) {
	f := newFixture(t)
	getKey := func() *int64 { return f.Dataset(datasetName).ToProto().FinalizedKey }
	setKey := func(key int64) error {
		effect, err := f.ResolveUpdateDataset(&pb.Dataset{Name: datasetName, FinalizedKey: &key})
		if err == nil {
			f.mustApply(effect)
		}
		return err
	}
	finalize := func(request *pb.ChangeRequest, key int64) *pb.ChangeRequest {
		request.FinalizedKey = &key
		return request
	}
	require.ErrorContains(t, setKey(0), "no visible chunk")
	f.publishBlocks(2)
	pending := f.mustSubmit(finalize(newAppendCall(3, "a2", 2, 3), 100))
	require.Nil(t, getKey(), "it takes effect at the publication")
	f.requireRefusal(newReorganizationCall(4, "b", 2, 3), KeyConflict, "below the finalized key 3")
	f.completeChange(pending.GetId())
	require.EqualValues(t, 3, *getKey())
	f.completeChange(f.mustSubmit(finalize(newAppendCall(4, "a3", 3, 4), 1)).GetId())
	require.EqualValues(t, 3, *getKey(), "a publisher does not lower it")

	shrunk := newAppendCall(5, "b", 1, 2)
	shrunk.Add[0].Size = 1
	f.requireRefusal(shrunk, Conflict, "allow_shrink")
	f.completeChange(f.mustSubmit(newAppendCall(5, "b", 1, 2)).GetId())
	require.ErrorContains(t, setKey(5), "above 4")
	require.NoError(t, setKey(2))
	f.completeChange(f.mustSubmit(newReorganizationCall(6, "c", 2, 3)).GetId())
	f.publishRequest(newDeletion(1, 3))
	require.EqualValues(t, 1, *getKey(), "it never exceeds the visible end")
	f.publishRequest(newDeletion(0, 1))
	require.Nil(t, getKey())
}
