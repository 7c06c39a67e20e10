package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
)

// fillBeforeClockStep returns two equal states of a fill, after which the wall clock was set back by an hour.
func fillBeforeClockStep(t *testing.T) (archived, continued *placement.State) {
	archived, continued = placementtest.New(t, nil).State, placementtest.New(t, nil).State
	firstNumber := computeFirstNumber(lostEpochCount+1, time.Now().Add(time.Hour))
	for _, state := range []*placement.State{archived, continued} {
		require.NoError(t, state.BeginRecoveryAt(firstNumber, state.Number()))
	}
	return archived, continued
}

func TestRecoveryAfterAClockStepDoesNotPassForLost(t *testing.T) {
	manager := &Manager{process: processtest.New(t)}
	archived, continued := fillBeforeClockStep(t)
	for range 3 {
		require.NoError(t, manager.beginNextEpoch(continued, continued.Catalog().Epoch(), 0))
		require.False(t, archived.Catalog().IsLossAcceptedFor(continued.Catalog().EpochStart()), "a rollback to the fill would excuse this epoch")
	}
}
