package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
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
	time.Sleep(3 * numberInterval)
	second := recoverFromArchive()
	require.Greater(t, second.LastNumber(), lostNumber, "the number of the lost history is issued again")
	require.True(t, catalog.ContainsNumber(second.ListLostNumbers(), lostNumber))
}
