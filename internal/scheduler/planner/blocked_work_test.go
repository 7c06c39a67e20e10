package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRetryingBulkDownloadsBlockNoRepairOrCorrection(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(6, 400*chunkSize)
	versions := h.addChunks(200, workers)
	status, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(200, 30), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
	require.NoError(t, err)
	backfill := h.PendingChange(status.GetId())
	h.retrying = backfill.Adds()
	h.runCycles(5)

	h.SetLiveness(workers[0], placement.Dead)
	// With a healthy origin, the repairs take 387 cycles.
	h.runUntil(400, func() bool {
		return !slices.ContainsFunc(versions, func(version placement.Version) bool { return version.CountEligible(placement.Listed) < 3 })
	})
	for range 30 {
		h.runUntilVisible(30, h.Put(h.NewChunk(0, 10, chunkSize)))
	}
	h.retrying = nil
	h.runUntilVisible(300, backfill)
}

func TestInheritedExtrasLeaveSpaceForTheFloor(t *testing.T) {
	for name, testCase := range map[string]struct{ inheritedCount, staleCount int64 }{
		"from the predecessor":  {inheritedCount: 3},
		"from an earlier start": {staleCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			version := h.addChunks(1, h.AddWorkers(6, 100*chunkSize))[0]
			h.RunCycle(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: version.ID(), Amount: testCase.inheritedCount})
			request := &pb.ChangeRequest{Replace: []*pb.KeyRange{{Start: 0, End: 10}}, BasedOn: new(h.Number())}
			for start := range int64(8) {
				request.Add = append(request.Add, h.NewChunk(start, start+1, 19500))
			}
			status, err := h.Submit(request)
			require.NoError(t, err)
			change := h.PendingChange(status.GetId())
			for _, added := range change.Adds() {
				h.RunCycle(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: added.ID(), Amount: testCase.staleCount})
			}
			h.runUntil(2000, func() bool {
				for _, added := range change.Adds() {
					require.LessOrEqual(t, len(listWorkers(added, placement.Confirmed)), 3)
				}
				return change.State() == pb.ChangeState_CHANGE_STATE_VISIBLE
			})
		})
	}
}

func TestDrainOfAQuarantinedWorkerRetiresItsConfirmedCopy(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(3, 10*chunkSize)
	h.stalled[workers[1]] = true
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runUntil(20, func() bool { return slices.Contains(listWorkers(change.Adds()[0], placement.Confirmed), workers[0]) })
	h.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: workers[0].ID(), Message: "invalid proof"})
	clear(h.stalled)
	h.AddWorkers(1, 10*chunkSize)
	h.runUntilVisible(100, change)
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.runUntil(200, func() bool { return workers[0].VersionCount() == 0 })
}
