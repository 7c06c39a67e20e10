package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// measureDrainUnderCorrections returns the cycles until a worker has no active replica, while two chunks
// are corrected continuously. The leader changes every failoverInterval cycles, unless that is zero.
func measureDrainUnderCorrections(t *testing.T, workerCount, failoverInterval int) int {
	h := newHarness(t)
	h.SetSetting("repair_delay", "40s")
	workers := h.AddWorkers(workerCount, 1000*chunkSize)
	h.addChunks(12, workers)
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	corrections, cycleCount := make([]placement.Change, 2), 0
	return h.runUntil(3000, func() bool {
		for index, change := range corrections {
			if change.IsZero() || !change.IsPending() {
				corrections[index] = h.Put(h.newChunks(int64(index), 1)...)
			}
		}
		if cycleCount++; failoverInterval > 0 && cycleCount%failoverInterval == 0 {
			h.changeLeader()
		}
		return workers[0].Usage().ActiveBytes() == 0
	})
}

func TestFailoversDoNotStarveADrainUnderCorrections(t *testing.T) {
	for _, workerCount := range []int{5, 6} {
		baseline := measureDrainUnderCorrections(t, workerCount, 0)
		for _, failoverInterval := range []int{4, 40} {
			t.Run(fmt.Sprintf("%d workers, a failover every %d cycles", workerCount, failoverInterval), func(t *testing.T) {
				require.Less(t, measureDrainUnderCorrections(t, workerCount, failoverInterval), 3*baseline/2, "failovers delay the drain")
			})
		}
	}
}
