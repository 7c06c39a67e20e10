package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
)

// `backup` and min_snapshot identify a commit by its number alone. The manager has no file last-epoch.
func TestTwoRecoveriesFromOneArchiveIssueDifferentNumbers(t *testing.T) {
	manager := &Manager{process: processtest.New(t)}
	recoverFromArchive := func() *catalog.Catalog {
		state := placementtest.New(t, nil).State
		require.NoError(t, manager.beginNextEpoch(state, 0, 0))
		return state.Catalog()
	}
	lostNumber := recoverFromArchive().LastNumber()
	time.Sleep(3 * placement.OffsetPerGeneration * numberInterval)
	second := recoverFromArchive()
	require.Greater(t, second.LastNumber(), lostNumber, "the number of the lost history is issued again")
	require.True(t, catalog.ContainsNumber(second.ListLostNumbers(), lostNumber))
}

func TestRecoveryBesideReleasedSchedulersHasNoOffset(t *testing.T) {
	manager := &Manager{process: processtest.New(t)}
	state := placementtest.NewAtVersion(t, 4, nil).State
	require.NoError(t, manager.beginNextEpoch(state, 0, 0))
	require.EqualValues(t, 1<<nodeprotocol.EpochShift, state.Number())
}

func TestTwoRecoveriesBelowCommandVersion5IssueDifferentNumbers(t *testing.T) {
	testenv.ExpectFailure(t, "the number of the lost history is issued again")
	manager := &Manager{process: processtest.New(t)}
	lost, current := placementtest.NewAtVersion(t, 4, nil).State, placementtest.NewAtVersion(t, 4, nil).State
	require.NoError(t, manager.beginNextEpoch(lost, 0, 0))
	time.Sleep(3 * placement.OffsetPerGeneration * numberInterval)
	require.NoError(t, manager.beginNextEpoch(current, 0, 0))
	require.Greater(t, current.Number(), lost.Number(), "the number of the lost history is issued again")
}

func TestWrongClockLeavesHalfOfAnEpoch(t *testing.T) {
	const epochStart uint64 = 1 << nodeprotocol.EpochShift
	require.Equal(t, epochStart, computeFirstNumber(1, time.Unix(0, 0)))
	require.Equal(t, epochStart+epochStart/2, computeFirstNumber(1, numberOrigin.AddDate(1000, 0, 0)))
}
