package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
)

// fillCluster returns the first state after a fill from the backup of a new cluster.
func fillCluster(t *testing.T, manager *Manager) *placement.State {
	state := placementtest.New(t, nil).State
	require.NoError(t, manager.beginEpochAfterLoss(state, 0, state.Number()))
	return state
}

func TestSealAboveANodesEpochExtendsTheLostHistory(t *testing.T) {
	manager := &Manager{process: processtest.New(t)}
	state := fillCluster(t, manager)
	nodeEpoch := state.Catalog().Epoch() + 5
	require.NoError(t, manager.beginNextEpoch(state, state.Catalog().Epoch(), nodeEpoch))
	require.Len(t, state.Catalog().LostHistories(), 1)
	assert.Greater(t, nodeprotocol.GetEpoch(state.Catalog().LostHistories()[0].GetNextNumber()), nodeEpoch)
	assert.False(t, state.Catalog().IsEpochFromBackup(), "a node could cause seal after seal")
}

func TestSecondFillExceedsARecoveryThatFollowedTheFirst(t *testing.T) {
	testenv.ExpectFailure(t, "the second fill has lower numbers")
	manager := &Manager{process: processtest.New(t)}
	first := fillCluster(t, manager)
	require.NoError(t, manager.beginNextEpoch(first, first.Catalog().Epoch(), 0))
	require.Greater(t, fillCluster(t, manager).Number(), first.Number(), "the second fill has lower numbers")
}
