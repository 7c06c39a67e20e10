package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRestoreAdmitsOnlyTheRepairOfAWrongObject(t *testing.T) {
	f := newRerunFixture(t)
	wrong, intact := f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)
	f.publishRequest(newAddition(f.uploadGeneration(wrong, 1), f.uploadGeneration(intact, 1)))
	restoreAt(f.Fixture, encodeBackup(t, f.State), 0)
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: 1, ObjectState: catalog.ObjectWrong})
	repair, number := f.uploadGeneration(wrong, 2), f.Number()
	otherSize := copyWithURL(repair, repair.GetUrl())
	otherSize.Size++
	for _, request := range []*pb.ChangeRequest{
		newAddition(f.uploadGeneration(intact, 2)), newAddition(f.uploadGeneration(f.NewChunk(0, 10, 1), 1)), newAddition(otherSize),
		newAddition(repair, f.NewChunk(20, 30, 1)), newReplacement(0, 20, repair), newReplacement(0, 10),
	} {
		f.requireRefusal(request, "a restore is in progress")
	}
	status, err := f.Submit(newAddition(repair))
	require.NoError(t, err)
	assert.Equal(t, []uint64{number + 1, number + 1}, []uint64{status.GetSnapshot(), f.Number()})
	f.reloadCheckpoint()
	assert.NoError(t, f.CheckInvariants())
}

func TestRestoreAdmitsTheRepairOfAChunkWithAPendingCorrection(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		f := newRerunFixture(t)
		wrong, correction := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
		f.requireAddition(f.uploadGeneration(wrong, 1))
		correctionID := f.Put(correction).ID
		restoreAt(f.Fixture, encodeBackup(t, f.State), 0)
		f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: 1, ObjectState: catalog.ObjectWrong})
		status, err := f.Submit(newAddition(f.uploadGeneration(wrong, 2)))
		require.NoError(t, err)
		require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, status.GetState())
		require.NoError(t, f.CheckInvariants())
		f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
		f.reloadCheckpoint()
		require.Equal(t, status.GetFirstVersion(), f.PendingChange(correctionID).Removes[0].ID)
		if isAborted {
			f.failChange(f.PendingChange(correctionID))
		}
		rerun, err := f.Submit(newAddition(correction))
		require.NoError(t, err)
		assert.Equal(t, isAborted, rerun.GetAddedCount() == 1)
		assert.NoError(t, f.CheckInvariants())
	}
}

func TestRepairUnderAPendingCorrectionPermitsItsRevert(t *testing.T) {
	f := newRerunFixture(t)
	wrong := f.NewChunk(0, 10, 1)
	f.requireAddition(f.uploadGeneration(wrong, 1))
	correctionID := f.Put(f.NewChunk(0, 10, 1)).ID
	restoreAt(f.Fixture, encodeBackup(t, f.State), 0)
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: 1, ObjectState: catalog.ObjectWrong})
	repair := f.uploadGeneration(wrong, 2)
	_, err := f.Submit(newAddition(repair))
	require.NoError(t, err)
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	f.workers = f.AddWorkers(3, 1000)
	require.True(t, f.tryComplete(f.PendingChange(correctionID)))
	f.reloadCheckpoint()
	status, err := f.Submit(&pb.ChangeRequest{RevertChange: correctionID})
	require.NoError(t, err)
	assert.Equal(t, repair.GetUrl(), f.PendingChange(status.GetId()).Adds[0].URL)
	assert.NoError(t, f.CheckInvariants())
}
