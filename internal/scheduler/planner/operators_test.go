package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRepeatedOperatorDoesNotLowerTheUrgencyOfARepair(t *testing.T) {
	for liveness, expected := range map[pb.Liveness]pb.Reason{placement.Alive: pb.Reason_REASON_REPAIR, placement.Suspect: pb.Reason_REASON_LAST_COPY} {
		t.Run(liveness.String(), func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("pause_rebalance", "true")
			workers := h.AddWorkers(3, 10*chunkSize)
			version := h.addChunks(1, workers)[0]
			for _, name := range []string{"first sibling", "second sibling"} {
				h.Connect(h.Register(name, workers[1].Operator(), 10*chunkSize))
			}
			h.SetLiveness(workers[0], placement.Dead)
			h.runCycles(400)
			h.SetLiveness(workers[2], placement.Suspect)
			h.runCycles(40)
			require.Equal(t, map[pb.Reason]int{pb.Reason_REASON_REPAIR: 1}, h.assignedCount, "only the floor justifies a repeated operator")

			if h.massFailure = liveness == placement.Suspect; !h.massFailure {
				h.SetLiveness(workers[2], liveness)
			}
			clear(h.assignedCount)
			joiner := h.AddWorkers(1, 10*chunkSize)[0]
			h.runCycles(30)
			assert.Equal(t, map[pb.Reason]int{expected: 1}, h.assignedCount)
			assert.Contains(t, listWorkers(version, placement.Listed), joiner)
		})
	}
}
