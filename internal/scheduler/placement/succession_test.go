package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const failedState = pb.ChangeState_CHANGE_STATE_FAILED

func TestCorrectionProceedsIfItsSuccessorFails(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	chunk := f.NewChunk(0, 10, 1)
	correction := f.Put(chunk)
	f.failChunk(0, 10)
	require.True(t, f.tryComplete(correction))
	assert.Equal(t, []string{chunk.GetUrl()}, listVisibleURLs(f.State))
}

func TestExpectationFailsWithTheExpectedVersion(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	base := f.Put(f.NewChunk(0, 10, 1))
	f.Start(base)
	derived := f.submitPending(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 1)}, ExpectedVersions: []uint64{base.Adds[0].ID}})
	f.failChange(base)
	assert.Equal(t, failedState, derived.State)
}

func TestRepetitionFailsWithTheChangeThatItRepeats(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	first, repetition := f.Put(chunk), f.Put(chunk)
	f.failChange(first)
	assert.Equal(t, failedState, repetition.State)
}

func TestCorrectedManifestInheritsItsUnchangedChunks(t *testing.T) {
	for _, isStarted := range []bool{false, true} {
		f := newRerunFixture(t)
		valid, corrected := f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 2)
		first := f.Put(valid, f.NewChunk(10, 20, 1))
		f.Start(first)
		f.Place(first.Adds[0], f.workers...)
		second := f.Put(valid, corrected)
		if isStarted {
			f.Start(second)
		}
		f.failChange(first)
		status, err := f.GetChange(second.ID)
		require.NoError(t, err)
		assert.Equal(t, []any{uint32(2), int64(3), uint64(0)}, []any{status.GetAddedCount(), status.GetAddedBytes(), status.GetFirstVersion()})
		require.True(t, f.tryComplete(second))
		assert.Equal(t, []string{valid.GetUrl(), corrected.GetUrl()}, listVisibleURLs(f.State))
	}
}

func TestWrongObjectIsNotInherited(t *testing.T) {
	f := newRerunFixture(t)
	wrong := f.NewChunk(0, 10, 1)
	first := f.Put(wrong, f.NewChunk(10, 20, 1))
	second := f.Put(wrong, f.NewChunk(10, 20, 1))
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: first.Adds[0].ID, ObjectState: catalog.ObjectWrong})
	assert.Equal(t, failedState, second.State)
}

func TestReplacementsOutliveAFailedChangeThatEmptiesKeys(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 20, 1))
	var changes []*placement.Change
	for _, end := range []int64{10, 10, 20, 20} {
		changes = append(changes, f.submitPending(newReplacement(0, 20, f.NewChunk(0, end, 1))))
		f.Start(changes[len(changes)-1])
	}
	f.failChange(changes[0])
	for _, change := range changes[1:] {
		assert.True(t, f.tryComplete(change), "change %d", change.ID)
	}
}

func TestRevertRestoresWhatWasVisible(t *testing.T) {
	f := newRerunFixture(t)
	original := f.NewChunk(0, 10, 1)
	f.requireAddition(original)
	missing, correction := f.Put(f.NewChunk(0, 10, 1)), f.Put(f.NewChunk(0, 10, 1))
	f.TryCycle(&pb.Operation{Kind: placement.OpFailChange, Change: missing.ID})
	require.True(t, f.tryComplete(correction))
	f.publishRequest(&pb.ChangeRequest{RevertChange: correction.ID})
	assert.Equal(t, []string{original.GetUrl()}, listVisibleURLs(f.State))
}
