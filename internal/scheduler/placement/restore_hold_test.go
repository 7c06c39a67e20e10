package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f rerunFixture) completeRestoreOnEmptyDisks(t *testing.T, backup []byte) {
	f.State = newEmptyFixture(t, "empty", placement.CommandVersion).State
	f.completeRestore(backup)
}

func TestCancellationCanBeRepeatedUntilDeletionsAreResumed(t *testing.T) {
	for _, inPlaceRestoreCount := range []int{0, 1} {
		f := newRerunFixture(t)
		cancelled, kept := f.Put(f.NewChunk(0, 10, 1)), f.Put(f.NewChunk(10, 20, 1))
		backup := encodeBackup(t, f.State)
		f.completeRestoreOnEmptyDisks(t, backup)
		for range inPlaceRestoreCount {
			f.completeRestore(backup)
		}
		require.False(t, f.tryComplete(f.PendingChange(cancelled.ID)), "the change is published before its cancellation can be repeated")
		require.False(t, f.tryComplete(f.PendingChange(kept.ID)))
		f.MustRun(&pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: cancelled.ID}}})
		f.SetSetting("pause_deletions", "false")
		assert.True(t, f.TryPublish(f.PendingChange(kept.ID)))
	}
}

func TestRepeatedChangeReleasesOnlyItsDependencies(t *testing.T) {
	f := newRerunFixture(t)
	first, second, unrelated := f.Put(f.NewChunk(0, 10, 1)), f.Put(f.NewChunk(0, 10, 1)), f.Put(f.NewChunk(10, 20, 1))
	f.completeRestoreOnEmptyDisks(t, encodeBackup(t, f.State))
	repeated := f.Put(f.NewChunk(0, 10, 1))
	f.reloadCheckpoint()
	for _, change := range []*placement.Change{first, second, repeated} {
		assert.True(t, f.tryComplete(f.PendingChange(change.ID)), "change %d", change.ID)
	}
	assert.False(t, f.tryComplete(f.PendingChange(unrelated.ID)))
}

func TestInPlaceRestoreHoldsOnlyTheChangesThatTheSchedulersLack(t *testing.T) {
	f := newRerunFixture(t)
	known := f.Put(f.NewChunk(0, 10, 1))
	olderBackup := encodeBackup(t, f.State)
	unknown := f.Put(f.NewChunk(10, 20, 1))
	newerBackup := encodeBackup(t, f.State)
	f.completeRestore(olderBackup)
	f.completeRestore(newerBackup)
	assert.True(t, f.tryComplete(f.PendingChange(known.ID)))
	assert.False(t, f.tryComplete(f.PendingChange(unknown.ID)))
}

func TestRevertOfAHeldChangeReleasesItAndKeepsItsDependents(t *testing.T) {
	f := newRerunFixture(t)
	reverted := f.Put(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1))
	correctedChunk := f.NewChunk(0, 10, 1)
	correction := f.Put(correctedChunk)
	f.completeRestoreOnEmptyDisks(t, encodeBackup(t, f.State))
	request := &pb.ChangeRequest{Dataset: reverted.Dataset.Name, RevertChange: reverted.ID, SkipOutdated: true}
	require.Error(t, f.ValidateChanges([]*pb.ChangeRequest{request})[0].Err)
	require.True(t, f.PendingChange(reverted.ID).IsHeld(), "a dry run has released the change")

	var refusal *catalog.Error
	_, err := f.Submit(request)
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, catalog.Unavailable, refusal.Code, "clients do not retry the revert")
	require.True(t, f.tryComplete(f.PendingChange(reverted.ID)))
	revert, err := f.Submit(request)
	require.NoError(t, err)
	require.True(t, f.tryComplete(f.PendingChange(revert.GetId())))
	f.SetSetting("pause_deletions", "false")
	require.True(t, f.tryComplete(f.PendingChange(correction.ID)))
	assert.Equal(t, []string{correctedChunk.GetUrl()}, listVisibleURLs(f.State))
}

func TestRerunWithAnIdempotencyKeyReleasesItsChange(t *testing.T) {
	f := newRerunFixture(t)
	dependency, unrelated := f.Put(f.NewChunk(0, 10, 1)), f.Put(f.NewChunk(10, 20, 1))
	request := newAddition(f.NewChunk(0, 10, 1))
	request.IdempotencyKey = "job"
	first, err := f.Submit(request)
	require.NoError(t, err)
	f.completeRestoreOnEmptyDisks(t, encodeBackup(t, f.State))
	rerun, err := f.Submit(request)
	require.NoError(t, err)
	require.Equal(t, first.GetId(), rerun.GetId())
	assert.True(t, f.tryComplete(f.PendingChange(dependency.ID)))
	assert.True(t, f.tryComplete(f.PendingChange(rerun.GetId())))
	assert.False(t, f.tryComplete(f.PendingChange(unrelated.ID)))
}

func TestSecondRestoreHoldsAChangeThatEndedWhileItWasHeld(t *testing.T) {
	f := newRerunFixture(t)
	held := f.Put(f.NewChunk(0, 10, 1))
	backup := encodeBackup(t, f.State)
	f.completeRestoreOnEmptyDisks(t, backup)
	deleteDataset(f.Fixture)
	require.Nil(t, f.PendingChange(held.ID))
	f.completeRestore(backup)
	assert.False(t, f.tryComplete(f.PendingChange(held.ID)))
}

func TestSecondRestoreHoldsAFailedChangeAndItsPublishedSuccessor(t *testing.T) {
	f := newRerunFixture(t)
	failed, successor := f.Put(f.NewChunk(0, 10, 1)), f.Put(f.NewChunk(0, 10, 1))
	backup := encodeBackup(t, f.State)
	f.completeRestoreOnEmptyDisks(t, backup)
	f.RunCycle(&pb.Operation{Kind: placement.OpFailChange, Change: failed.ID})
	f.SetSetting("pause_deletions", "false")
	require.True(t, f.tryComplete(f.PendingChange(successor.ID)))
	f.completeRestore(backup)
	require.True(t, f.PendingChange(failed.ID).IsHeld())

	repeated := f.Put(f.NewChunk(0, 10, 1))
	for _, change := range []*placement.Change{failed, successor, repeated} {
		assert.True(t, f.tryComplete(f.PendingChange(change.ID)), "change %d", change.ID)
	}
}

func TestRevertThatIsRefusedForItsKeyKeepsTheHold(t *testing.T) {
	f := newRerunFixture(t)
	request := newAddition(f.NewChunk(0, 10, 1))
	request.IdempotencyKey = "job"
	_, err := f.Submit(request)
	require.NoError(t, err)
	held := f.Put(f.NewChunk(10, 20, 1))
	f.completeRestoreOnEmptyDisks(t, encodeBackup(t, f.State))
	f.requireRefusal(&pb.ChangeRequest{RevertChange: held.ID, IdempotencyKey: "job"}, "other contents")
	assert.True(t, f.PendingChange(held.ID).IsHeld())
}
