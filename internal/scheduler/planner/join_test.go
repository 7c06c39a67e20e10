package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) addEngineWorker() {
	spec := &pb.WorkerSpec{Address: "engine:1", Capacity: 10 * chunkSize, DownloadBudget: 100, UploadLimit: 100, FeatureLevel: nodeprotocol.FeatureLevel, HasEngine: true}
	h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: "engine", Operator: "engine", Session: 1, Spec: spec}})
	h.Connect(h.WorkerByName("engine"))
}

// newEngineHarness returns a version that has just become visible in parts, in a fleet with an engine.
func newEngineHarness(t *testing.T) (*harness, placement.Version) {
	h, _, _ := newPartsHarness(t)
	h.addEngineWorker()
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	require.NotEmpty(t, version.Parts())
	return h, version
}

func TestRepeatedCorrectionsLeaveEachVersionWholeCopiesForEngines(t *testing.T) {
	h, version := newEngineHarness(t)
	for range 3 {
		change, successor := h.putWithParts(0)
		h.runUntilVisible(40, change)
		assert.GreaterOrEqual(t, len(listWorkers(version, placement.Retired)), 3, "version %d", version.ID())
		version = successor
	}
}

func TestExtraReplicasDelayNoJoinThatEnginesAwait(t *testing.T) {
	h, version := newEngineHarness(t)
	h.RunCycle(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: version.ID(), Amount: 4})
	countCopies := func() int {
		return version.CountEligible(placement.Confirmed) + version.CountEligible(placement.Listed)
	}
	for cycle := 0; countCopies() < version.Floor()+4; cycle++ {
		require.Less(t, cycle, 200, "the extra replicas are missing")
		if countCopies() < 2 {
			require.LessOrEqual(t, countCopies()+version.CountEligible(placement.Assigned), version.Floor())
		}
		h.runWithDemand(1, 1, &pb.VersionReads{Version: version.ID(), ReadCount: 4000})
	}
}

func TestJoinForEnginesEndsWhileDownloadsArePaused(t *testing.T) {
	h, version := newEngineHarness(t)
	h.SetSetting("pause_downloads", "true")
	for _, worker := range listWorkers(version, placement.Assigned) {
		h.RunCycle(h.NewOperation(placement.OpCancel, version, worker))
	}
	h.runUntilJoined(version)
}

func TestStalledJoinDelaysADeletionOnlyWithinALimit(t *testing.T) {
	for name, endWait := range map[string]func(h *harness){
		"pause": func(h *harness) { h.SetSetting("pause_downloads", "true") },
		"timeout": func(h *harness) {
			for range 2 {
				barrier := &pb.Barrier{ElapsedNanoseconds: int64(h.Settings().RepairDelay), ElapsedSince: h.Number()}
				h.MustRun(&pb.Command{Command: &pb.Command_Barrier{Barrier: barrier}})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, version := newEngineHarness(t)
			h.runCycles(2)
			status, err := h.Submit(&pb.ChangeRequest{Replace: []*pb.KeyRange{{Start: 0, End: 10}}, BasedOn: new(h.Number())})
			require.NoError(t, err)
			deletion := h.PendingChange(status.GetId())
			h.runCycles(2)
			_, reason := h.planner.ExplainChange(deletion)
			require.Contains(t, reason, "whole copies")
			endWait(h)
			h.runUntilVisible(3, deletion)
			assert.NotEmpty(t, version.Parts(), "the join has not ended")
		})
	}
}
