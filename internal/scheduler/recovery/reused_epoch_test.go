package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
)

// `backup` and min_snapshot identify a commit by its number alone. The manager has no file last-epoch.
func TestTwoRecoveriesFromOneArchiveIssueDifferentNumbers(t *testing.T) {
	testenv.ExpectFailure(t, "the number of the lost history is issued again")
	manager := &Manager{process: processtest.New(t)}
	recoverFromArchive := func() uint64 {
		state := placementtest.New(t, nil).State
		require.NoError(t, manager.beginNextEpoch(state, 0, 0))
		return state.Number()
	}
	lostNumber := recoverFromArchive()
	time.Sleep(3 * numberInterval)
	require.Greater(t, recoverFromArchive(), lostNumber, "the number of the lost history is issued again")
}
