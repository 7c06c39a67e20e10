package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f rerunFixture) completeRestoreOnEmptyDisks(t *testing.T, backup []byte) {
	f.State = newEmptyFixture(t, "empty", state.CommandVersion).State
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
	for _, change := range []*state.Change{first, second, repeated} {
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
