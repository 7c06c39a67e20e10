package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOutageOfTheOriginFailsNoChangeAndBlamesNoWorker(t *testing.T) {
	for name, failure := range map[string]*pb.DownloadFailure{
		"404":     {Kind: pb.FailureKind_FAILURE_KIND_OBJECT, Message: "GET http://origin.test/1: status 404"},
		"403":     {Kind: pb.FailureKind_FAILURE_KIND_ACCESS, Message: "GET http://origin.test/1: status 403"},
		"silence": nil,
	} {
		t.Run(name, func(t *testing.T) {
			for _, workerCount := range []int{4, 30} {
				h := newHarness(t)
				workers := h.AddWorkers(workerCount, 10*chunkSize)
				requireNoBlame := func() {
					for _, worker := range workers {
						require.Empty(t, h.planner.ExplainWorker(worker), "%d workers", workerCount)
					}
				}
				for _, worker := range workers {
					h.failures[worker], h.stalled[worker] = failure, true
				}
				change := h.Put(h.NewChunk(0, 10, chunkSize))
				wasOriginNamed := false
				for range 200 {
					h.runCycles(1)
					requireNoBlame()
					wasOriginNamed = wasOriginNamed || h.planner.ExplainOrigin() != ""
				}
				assert.Equal(t, name != "404", wasOriginNamed, "a 404 may concern only the object")
				clear(h.failures)
				clear(h.stalled)
				h.runUntilVisible(40, change)
				requireNoBlame()
				assert.Empty(t, h.planner.ExplainOrigin())
			}
		})
	}
}

func TestRepairOfAWrongObjectUsesTheSlowestHolder(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("prefer_origin", "true")
	holders := h.addCurrentWorkers(3, "", 10*chunkSize, 10)
	version := h.addChunks(1, holders)[0]
	h.addCurrentWorkers(1, "", 10*chunkSize, 1000)
	h.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectWrong})
	h.SetLiveness(holders[0], placement.Dead)
	h.SetLiveness(holders[1], placement.Dead)
	h.runCycles(1)
	assert.Equal(t, map[uint32]int{holders[2].ID(): 1}, countSources([]placement.Version{version}))
}

func TestReplacedRootEndsThePostponementOfARepair(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("repair_delay", "2m")
	workers := h.AddWorkers(8, 10*chunkSize)
	version := h.AddVisible(0, 10, chunkSize, workers[:3]...)
	falseRoot, trueRoot := [32]byte{1}, [32]byte{2}
	h.RunCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID(), Root: falseRoot[:], Format: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES})
	h.failure = &pb.DownloadFailure{Kind: pb.FailureKind_FAILURE_KIND_OBJECT, Message: "invalid object: its root differs"}
	for _, worker := range workers[:3] {
		h.SetLiveness(worker, placement.Dead)
	}
	h.runCycles(60)
	h.failure = nil
	h.runCycles(15)
	require.Zero(t, version.CountEligible(placement.Listed), "the repair must be postponed")

	step := &planner.Step{Now: h.now}
	step.Add(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID(), Root: trueRoot[:]})
	h.planner.Plan(step)
	h.TryCycle(step.Operations...)
	h.runUntil(15, func() bool { return version.CountEligible(placement.Listed) > 0 })
}
