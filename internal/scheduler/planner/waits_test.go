package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestBriefAppendIsAssignedToWorkersThatAreBusyWithLargeChunks(t *testing.T) {
	h := newHarness(t)
	h.addChunks(100, h.addCurrentWorkers(3, "", 1000*chunkSize, 100))
	h.Put(h.NewChunk(2000, 2001, 100*chunkSize))
	h.runCycles(3)
	appended := h.Put(h.NewChunk(3000, 3001, 10)).Adds()[0]
	h.runCycles(2)
	assert.Equal(t, 3, appended.ReplicaCount())
}

func TestEditOfAJoiningChunkIsAsFastAsARewrite(t *testing.T) {
	var cycleCounts []int
	for _, isEdit := range []bool{false, true} {
		h, _, _ := newPartsHarness(t)
		h.SetSetting("repair_delay", "20s")
		change, base := h.putWithParts(0)
		h.runUntilVisible(20, change)
		require.True(t, base.HasParts())
		if isEdit {
			change = h.putEdits([]placement.Version{base}, partCount)
		} else {
			change, _ = h.putWithParts(0)
		}
		cycleCounts = append(cycleCounts, h.runUntilVisible(30, change))
	}
	assert.LessOrEqual(t, cycleCounts[1], cycleCounts[0])
}

func TestEditDoesNotWaitForAStalledJoinWithoutLimit(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	change, base := h.putWithParts(0)
	h.runUntilVisible(20, change)
	h.retrying = append(h.retrying, base)
	change, _ = h.putEdit(base)
	h.runUntilVisible(40, change)
}

// dropExpiredCopies runs the leader's step for PlanExpiredCopies.
func (h *harness) dropExpiredCopies() {
	h.runCycles(int(h.Settings().SilenceTimeout().Seconds()))
	expiredNumber := h.ExpiredNumber
	if step := h.newStep(); h.collector.PlanExpiredCopies(step) {
		h.ExpiredNumber = step.ExpiredNumber
		h.RunCycle(step.Operations...)
	}
	h.ExpiredNumber = expiredNumber
}

func (h *harness) returnWithCopy(worker placement.Worker, versionID uint64) placement.Version {
	h.SetLiveness(worker, placement.Alive)
	h.RunCycle(&pb.Operation{Kind: placement.OpRecordUnknown, Worker: worker.ID(), Incarnation: worker.Incarnation(), Applied: h.Number(), Version: versionID, Amount: chunkSize})
	h.Connect(worker)
	return h.Version(versionID)
}

func TestReturningWorkerDropsACopyThatHasLeftTheCatalog(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(4, 10*chunkSize)
	replacedID := h.AddVisible(0, 10, chunkSize, workers[:3]...).ID()
	h.runUntilVisible(20, h.Put(h.NewChunk(0, 10, chunkSize)))
	h.SetLiveness(workers[0], placement.Dead)
	h.runUntil(100, func() bool { return h.Version(replacedID).IsZero() })
	unknown := h.returnWithCopy(workers[0], replacedID)
	h.dropExpiredCopies()
	assert.Equal(t, placement.Dropping, placementtest.GetReplicaState(unknown, workers[0]))
}

func TestDrainKeepsARetentionThatEndedWhileItsWorkerWasDead(t *testing.T) {
	for name, expectedState := range map[string]pb.ReplicaState{"unlisted": placement.Dropping, "listed again": placement.Retired} {
		h := newHarness(t)
		workers := h.AddWorkers(4, 10*chunkSize)
		version, leaving := h.AddVisible(0, 10, chunkSize, workers[:3]...), workers[0]
		h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, leaving))
		h.runUntil(30, func() bool { return placementtest.GetReplicaState(version, leaving) == placement.Retired })
		h.SetLiveness(leaving, placement.Dead)
		h.runUntil(100, func() bool { return leaving.VersionCount() == 0 })
		h.returnWithCopy(leaving, version.ID())
		if expectedState == placement.Retired {
			h.RunCycle(h.NewOperation(placement.OpList, version, leaving))
		}
		h.dropExpiredCopies()
		assert.Equal(t, expectedState, placementtest.GetReplicaState(version, leaving), name)
	}
}
