package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// putEdit submits a successor of base with a patch, and commits the check of its object.
func (h *harness) putEdit(base placement.Version) (placement.Change, placement.Version) {
	change := h.putUncheckedEdit(base)
	h.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: change.Adds()[0].ID(), ObjectState: catalog.ObjectPresent})
	return change, change.Adds()[0]
}

func (h *harness) putUncheckedEdit(base placement.Version) placement.Change {
	chunk := h.NewChunk(base.Start(), base.End(), base.Size())
	chunk.Patch = &pb.Patch{BaseSha256: []string{base.ToSpec().GetSha256()}, Url: chunk.GetUrl() + ".patch", Size: 10}
	return h.Put(chunk)
}

func TestEditIsBuiltOnEveryHolderOfAHotChunk(t *testing.T) {
	h := newHarness(t)
	workers := h.addCurrentWorkers(12, "", 10*chunkSize, 100)
	base := h.AddVisible(0, 10, chunkSize, workers[:5]...)
	h.RunCycle(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: base.ID(), Amount: 2})
	change, edited := h.putEdit(base)
	assert.Equal(t, 2, h.runUntilVisible(20, change))
	assert.ElementsMatch(t, workers[:5], listWorkers(edited, placement.Listed))
}

func TestEditOfAnEditIsPatchedToo(t *testing.T) {
	h := newHarness(t)
	_, first := h.putEdit(h.addChunks(1, h.addCurrentWorkers(9, "", 10*chunkSize, 100))[0])
	h.runUntilVisible(20, first.Change())
	change, _ := h.putEdit(first)
	assert.Equal(t, 2, h.runUntilVisible(20, change))
}

func TestEditWaitsForTheCheckOfItsObject(t *testing.T) {
	h := newHarness(t)
	change := h.putUncheckedEdit(h.addChunks(1, h.addCurrentWorkers(3, "", 10*chunkSize, 100))[0])
	h.runCycles(5)
	assert.Empty(t, h.planCycle().Operations)
	assert.Contains(t, h.getWaitingReason(change), "not yet checked")
	h.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: change.Adds()[0].ID(), ObjectState: catalog.ObjectPresent})
	assert.Equal(t, 1, h.runUntilVisible(5, change))
}

func TestEditReplacesAnUnfitHolderByOneDownload(t *testing.T) {
	for name, injectFault := range map[string]func(*harness, []placement.Worker){
		"gone": func(h *harness, workers []placement.Worker) { h.SetLiveness(workers[0], placement.Suspect) },
		"slow": func(h *harness, workers []placement.Worker) { h.bytesPerCycle[workers[0]] = 5 },
		"lagging": func(h *harness, workers []placement.Worker) {
			h.lagging[workers[0]], h.stalled[workers[0]] = true, true
		},
		"full": func(h *harness, workers []placement.Worker) {
			h.AddVisible(10, 20, 9*chunkSize, workers[0], workers[7], workers[8])
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("pause_rebalance", "true")
			workers := h.addCurrentWorkers(9, "", 10*chunkSize, 100)
			base := h.addChunks(1, workers)[0]
			injectFault(h, workers)
			change, edited := h.putEdit(base)
			h.runUntilVisible(15, change)
			assert.Subset(t, listWorkers(edited, placement.Listed), workers[1:3])
			assert.NotContains(t, listWorkers(edited, placement.Listed), workers[0])
		})
	}
}
