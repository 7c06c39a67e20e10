package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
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

func TestSecondFillExceedsTheEpochBesideTheCredentials(t *testing.T) {
	manager := &Manager{process: processtest.New(t), credentialsDirectory: t.TempDir()}
	first := fillCluster(t, manager)
	require.NoError(t, manager.beginNextEpoch(first, first.Catalog().Epoch(), 0))
	require.NoError(t, manager.writeLastEpoch(first.ClusterID(), first.Catalog().Epoch()))
	assert.Greater(t, fillCluster(t, manager).Number(), first.Number())
	assert.Zero(t, manager.readLastEpoch("other"))
}

func TestNumberOfAnotherFillNeverBecomesValid(t *testing.T) {
	manager := &Manager{process: processtest.New(t)}
	first := fillCluster(t, manager)
	require.NoError(t, manager.beginNextEpoch(first, first.Catalog().Epoch(), 0))
	time.Sleep(3 * placement.OffsetPerGeneration * numberInterval)
	second := fillCluster(t, manager)
	validNumber := second.Number()
	require.NoError(t, manager.beginNextEpoch(second, second.Catalog().Epoch(), 0))
	require.Greater(t, second.Number(), first.Number())
	assert.True(t, catalog.ContainsNumber(second.Catalog().ListLostNumbers(), first.Number()))
	assert.False(t, catalog.ContainsNumber(second.Catalog().ListLostNumbers(), validNumber))
}

func TestSecondFillExceedsARecoveryThatFollowedTheFirst(t *testing.T) {
	testenv.ExpectFailure(t, "the second fill has lower numbers")
	manager := &Manager{process: processtest.New(t)}
	first := fillCluster(t, manager)
	require.NoError(t, manager.beginNextEpoch(first, first.Catalog().Epoch(), 0))
	require.Greater(t, fillCluster(t, manager).Number(), first.Number(), "the second fill has lower numbers")
}
