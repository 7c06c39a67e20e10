package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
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
				reads = append(reads, &pb.VersionReads{Version: version.ID(), ReadCount: 200})
			}
			runWithReads := func(cycleCount int) {
				for range cycleCount {
					h.reportReads(reads...)
					h.runCycles(1)
				}
			}
			runWithReads(100)
			require.Greater(t, h.Totals().Count[placement.Listed], int64(200))
			if test.addedCount > 0 {
				h.Put(h.newChunks(30, test.addedCount)...)
			}
			for index := range test.deadCount {
				h.SetLiveness(workers[3*index], placement.Dead)
			}
			runWithReads(test.cycleCount)
			belowFloorCount, _ := h.planner.CountEndangered()
			require.Zero(t, belowFloorCount)
			require.Zero(t, h.PendingChangeCount())
		})
	}
}

func TestExtraReplicasYieldSmallWorkersBesideALargeOne(t *testing.T) {
	for _, trigger := range []string{"correction", "large change", "repair", "oversized chunk"} {
		t.Run(trigger, func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("worker_query_capacity", "8/s")
			workers := h.AddWorkers(8, 10*chunkSize)
			large := h.AddWorkers(1, 200*chunkSize)[0]
			var reads []*pb.VersionReads
			for index := range int64(30) {
				version := h.AddVisible(10*index, 10*index+10, chunkSize, large, workers[2*index%8], workers[(2*index+1)%8])
				reads = append(reads, &pb.VersionReads{Version: version.ID(), ReadCount: 200})
			}
			runWithReads := func() {
				for range 150 {
					h.reportReads(reads[:10]...)
					h.runCycles(1)
				}
			}
			runWithReads()
			require.EqualValues(t, 110, h.Totals().Count[placement.Listed])
			switch trigger {
			case "correction":
				h.Put(h.newChunks(29, 1)...)
			case "large change":
				h.Put(h.newChunks(30, 8)...)
			case "repair":
				h.SetLiveness(workers[0], placement.Dead)
			default:
				clear(h.assignedCount)
				h.Put(h.NewChunk(300, 310, 9*chunkSize))
				runWithReads()
				require.EqualValues(t, 110, h.Totals().Count[placement.Listed])
				require.Empty(t, h.assignedCount)
				return
			}
			runWithReads()
			belowFloorCount, _ := h.planner.CountEndangered()
			require.Zero(t, belowFloorCount)
			require.Zero(t, h.PendingChangeCount())
			runWithReads()
			require.NotZero(t, h.Version(reads[0].GetVersion()).ExtraReplicas())
		})
	}
}
