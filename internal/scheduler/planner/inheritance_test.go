package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSuccessorPublishesTheAdditionsThatItInherits(t *testing.T) {
	for _, cyclesBefore := range []int{0, 3, 15} {
		for _, cyclesAfter := range []int{0, 3, 15} {
			h := newHarness(t)
			h.AddWorkers(12, 20*chunkSize)
			unchanged := h.NewChunk(0, 10, chunkSize)
			first := h.Put(unchanged, h.NewChunk(10, 20, 5*chunkSize))
			inherited := first.Adds[0]
			h.runCycles(cyclesBefore)
			second := h.Put(unchanged, h.NewChunk(10, 20, chunkSize))
			h.runCycles(cyclesAfter)
			h.RunCycle(&pb.Operation{Kind: placement.OpFailChange, Change: first.ID})
			h.runUntilVisible(15, second)
			assert.Equal(t, catalog.Visible, inherited.Phase)
		}
	}
}

func TestChangeThatCannotFitIsSupersededWhenItsReplacementIsVisible(t *testing.T) {
	h := newHarness(t)
	h.addChunks(1, h.AddWorkers(6, 10*chunkSize))
	first, second := h.Put(h.NewChunk(0, 10, 11*chunkSize)), h.Put(h.NewChunk(0, 10, 12*chunkSize))
	failing := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(3)
	h.RunCycle(&pb.Operation{Kind: placement.OpFailChange, Change: failing.ID})
	assert.True(t, first.IsPending() && second.IsPending())

	h.runUntilVisible(20, h.Put(h.NewChunk(0, 10, chunkSize)))
	for _, change := range []*placement.Change{first, second} {
		assert.Equal(t, pb.ChangeState_CHANGE_STATE_SUPERSEDED, change.State)
	}
}

func TestChangeWithAnExpectationSupersedesOneThatCannotFit(t *testing.T) {
	h := newHarness(t)
	h.addChunks(1, h.AddWorkers(6, 10*chunkSize))
	oversized := h.Put(h.NewChunk(0, 10, 11*chunkSize))
	request := &pb.ChangeRequest{
		Dataset: oversized.Dataset.Name, Add: []*pb.ChunkSpec{h.NewChunk(0, 10, chunkSize)}, ExpectedVersions: []uint64{oversized.Adds[0].ID}, AllowShrink: true,
	}
	h.MustRun(placement.BuildSubmitCommands([]*pb.ChangeRequest{request}, 1)[0])
	h.runUntilVisible(20, h.PendingChange(oversized.ID+1))
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_SUPERSEDED, oversized.State)
}
