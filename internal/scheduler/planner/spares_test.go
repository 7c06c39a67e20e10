package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestCorrectionHasASpareOnlyAfterADeparture(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(10, 100*chunkSize)
	h.addChunks(100, workers)
	h.runUntilVisible(12, h.Put(h.NewChunk(0, 10, chunkSize)))
	assert.Equal(t, 3, h.assignedCount[pb.Reason_REASON_CHANGE])

	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(200)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(8)
	destinations := listWorkers(change.Adds()[0], placement.Assigned)
	require.Len(t, destinations, 4)
	h.setOverdue(true, destinations[0])
	assert.Equal(t, 3, h.runUntilVisible(20, change))
}

func TestAtomicChangeEndsAlthoughItLosesAReplicaInEveryTransferTime(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(40, 100*chunkSize)
	change := h.Put(h.newChunks(0, 40)...)
	for index := 0; index < 25 && change.IsPending(); index++ {
		if holders := listWorkers(change.Adds()[index], placement.Confirmed); len(holders) > 0 {
			h.SetLiveness(holders[0], placement.Dead)
			h.AddWorkers(1, 100*chunkSize)
		}
		h.runCycles(6)
	}
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, change.State())
}
