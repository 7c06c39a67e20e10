package planner_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestHeldChangeIsPublishedOnceItIsReleased(t *testing.T) {
	for name, releaseChange := range map[string]func(*harness){
		"resumed deletions":  func(h *harness) { h.SetSetting("pause_deletions", "false") },
		"overlapping change": func(h *harness) { h.Put(h.NewChunk(0, 10, chunkSize)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			workers := h.AddWorkers(3, 10*chunkSize)
			changeID := h.Put(h.NewChunk(0, 10, chunkSize)).ID
			var backup bytes.Buffer
			checkpoint := h.BeginCheckpoint()
			require.NoError(t, checkpoint.EncodeBackup(&backup, &sync.Mutex{}))
			checkpoint.Release()
			restored, err := placement.DecodeBackup(&backup, placementtest.New(t, nil).State)
			require.NoError(t, err)
			h.State = restored
			h.changeLeader()
			for _, worker := range workers {
				h.Connect(h.Register(worker.Name, worker.Operator, 10*chunkSize))
			}
			h.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
			change := h.PendingChange(changeID)
			h.runCycles(100)
			require.True(t, change.IsPending(), "the change is published before its cancellation can be repeated")
			require.Contains(t, h.getWaitingReason(change), "resume deletions")
			releaseChange(h)
			h.runUntilVisible(3, change)
		})
	}
}
