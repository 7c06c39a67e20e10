package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPausedRevertLinksOnADrainingHolder(t *testing.T) {
	for _, reason := range []pb.Reason{pb.Reason_REASON_CHANGE, pb.Reason_REASON_BULK_CHANGE} {
		t.Run(reason.String(), func(t *testing.T) {
			h := newHarness(t)
			holders := h.AddWorkers(3, 100*chunkSize)
			original := h.addChunks(1, holders)[0]
			correction := h.Put(h.NewChunk(0, 10, chunkSize))
			h.runUntilVisible(15, correction)
			h.SetSetting("pause_downloads", "true")
			h.AddWorkers(1, 100*chunkSize)
			h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holders[0]))
			// The link outlasts a review, which must not cancel it.
			h.bytesPerCycle[holders[0]] = chunkSize / 3
			clear(h.assignedCount)
			if reason == pb.Reason_REASON_CHANGE {
				h.revertChange(correction)
			} else {
				status, err := h.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{original.ToSpec()}, BasedOn: new(h.Number()), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
				require.NoError(t, err)
				h.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: h.PendingChange(status.GetId()).Adds()[0].ID(), ObjectState: catalog.ObjectPresent})
			}
			h.runUntil(10, func() bool { return h.PendingChangeCount() == 0 })
			assert.Equal(t, map[pb.Reason]int{reason: 3}, h.assignedCount)
			h.SetSetting("pause_downloads", "false")
			h.runUntil(80, func() bool { return holders[0].VersionCount() == 0 })
		})
	}
}

func TestPausedRevertLinksCopiesThatAreReportedLater(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(3, 100*chunkSize)
	original := h.addChunks(1, workers)[0]
	correction := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runUntilVisible(15, correction)
	h.SetSetting("pause_downloads", "true")
	for _, worker := range workers {
		h.RunCycle(h.NewOperation(placement.OpRecordAbsent, original, worker))
	}
	revert := h.revertChange(correction)
	h.runCycles(3)
	require.True(t, revert.IsStarted())
	for _, worker := range workers {
		h.RunCycle(h.NewOperation(placement.OpRecordUnknown, original, worker))
	}
	h.runUntilVisible(10, revert)
}

func TestLinkedChangesDoNotOvercommitTheFleet(t *testing.T) {
	for _, intervalCycles := range []int{0, 10} {
		h := newHarness(t)
		originals := h.addChunks(6, h.AddWorkers(3, 10*chunkSize))
		for _, original := range originals {
			h.runUntilVisible(15, h.Put(h.NewChunk(original.Start(), original.End(), 1)))
		}
		var changes []placement.Change
		for _, offset := range []int64{100, 200} {
			var chunks []*pb.ChunkSpec
			for _, original := range originals {
				chunk := original.ToSpec()
				chunk.Start, chunk.End = original.Start()+offset, original.End()+offset
				chunks = append(chunks, chunk)
			}
			changes = append(changes, h.Put(chunks...))
			for _, version := range changes[len(changes)-1].Adds() {
				h.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectPresent})
			}
			h.runCycles(intervalCycles)
		}
		h.runUntilVisible(15, changes[0])
		h.runCycles(10)
		assert.Contains(t, h.getWaitingReason(changes[1]), "no capacity")
		assert.False(t, changes[1].IsStarted())
		h.runUntilVisible(15, h.Put(h.NewChunk(0, 10, chunkSize)))
	}
}
