package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestChangeKeepsItsReplicasWhileARecoveryWouldPublishIt(t *testing.T) {
	f, change, workers := newDecidedChange(t)
	version := change.Adds()[0]
	suspension, withdrawal := &pb.Operation{Kind: placement.OpSuspendChange, Change: change.ID()}, &pb.Operation{Kind: placement.OpWithdrawDecision, Change: change.ID()}
	recoverPhase := func(archived *catalog.Catalog) catalog.Phase {
		recovered := placement.NewFromCatalog(archived)
		require.NoError(t, recovered.BeginRecovery(1, 0))
		return recovered.Version(version.ID()).Phase()
	}
	assert.False(t, f.TryCycle(suspension))
	assert.False(t, f.TryCycle(withdrawal), "it has its floor")
	archived := copyCatalog(t, f.State)

	f.IsArchiveDown = true
	f.SetLiveness(workers[0], placement.Dead)
	require.Equal(t, []placement.Change{change}, f.ListDecisionsToWithdraw())
	f.RunCycle(withdrawal)
	reloadCheckpoint(f)
	version = f.Version(version.ID())
	assert.False(t, f.TryCycle(suspension))
	require.Error(t, f.RunEffect(catalog.NewCancelEffect(change.ID(), "admin")).Err)
	assert.Equal(t, 2, version.CountEligible(placement.Confirmed))
	assert.Equal(t, catalog.Visible, recoverPhase(archived))
	f.Place(version, f.Worker(workers[3].ID()))
	assert.False(t, f.TryPublish(change), "a recovery with the withdrawal would undo that")

	f.IsArchiveDown, archived = false, copyCatalog(t, f.State)
	f.RunCycle(suspension)
	assert.Zero(t, version.CountEligible(placement.Confirmed))
	assert.Equal(t, catalog.Pending, recoverPhase(archived))
}

func TestWithdrawalUnblocksTheDeletionOfItsDataset(t *testing.T) {
	f, change, workers := newDecidedChange(t)
	f.SetLiveness(workers[0], placement.Dead)
	outcome := f.RunEffect(&pb.CatalogEffect{Effect: &pb.CatalogEffect_DeleteDataset{DeleteDataset: &pb.DeleteDataset{Name: change.Dataset().Name()}}})
	deletion := f.PendingChange(outcome.Change.GetId())
	require.False(t, f.TryPublish(deletion))
	f.RunCycle(&pb.Operation{Kind: placement.OpWithdrawDecision, Change: change.ID()})
	assert.True(t, f.TryPublish(deletion))
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, change.State())
}
