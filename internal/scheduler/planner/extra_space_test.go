package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestExtraReplicasYieldTheirSpace(t *testing.T) {
	for name, test := range map[string]struct {
		addedCount            int64
		deadCount, cycleCount int
	}{
		"a correction": {addedCount: 1, cycleCount: 15}, "a large change": {addedCount: 15, cycleCount: 150}, "repairs": {deadCount: 2, cycleCount: 150},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("worker_query_capacity", "8/s")
			workers := h.AddWorkers(12, 20*chunkSize)
			var reads []*pb.VersionReads
			for _, version := range h.addChunks(60, workers)[:12] {
				reads = append(reads, &pb.VersionReads{Version: version.ID, ReadCount: 200})
			}
			runWithReads := func(cycleCount int) {
				for range cycleCount {
					h.reportReads(reads...)
					h.runCycles(1)
				}
			}
			runWithReads(100)
			require.Greater(t, h.Totals().Count[state.Listed], int64(200))
			if test.addedCount > 0 {
				h.Put(h.newChunks(30, test.addedCount)...)
			}
			for index := range test.deadCount {
				h.SetLiveness(workers[3*index], state.Dead)
			}
			runWithReads(test.cycleCount)
			belowFloorCount, _ := h.planner.CountEndangered()
			require.Zero(t, belowFloorCount)
			require.Zero(t, h.PendingChangeCount())
		})
	}
}
