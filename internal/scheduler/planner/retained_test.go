package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newReplacedVersion returns a version whose retention of 40 cycles has just begun, and its holders.
func newReplacedVersion(t *testing.T) (*harness, placement.Version, []placement.Worker) {
	h := newHarness(t)
	workers := h.AddWorkers(9, 10*chunkSize)
	replaced := h.AddVisible(0, 10, chunkSize, workers[:3]...)
	h.AddVisible(0, 10, chunkSize, workers[3:6]...)
	h.runCycles(1)
	return h, replaced, workers[:3]
}

func (h *harness) setLivenesses(workers []placement.Worker, liveness pb.Liveness) {
	for _, worker := range workers {
		h.SetLiveness(worker, liveness)
	}
}

func TestDeadHoldersStayRoutedDuringTheRetention(t *testing.T) {
	h, replaced, holders := newReplacedVersion(t)
	h.setLivenesses(holders, placement.Dead)
	h.runCycles(15)
	h.changeLeader()
	h.runCycles(15)
	assert.Subset(t, listWorkers(replaced, placement.Retired), holders)
	h.runUntil(60, func() bool { return h.Version(replaced.ID()).IsZero() })
}

func TestDrainOfADeadWorkerEndsAfterTheRetention(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(4, 10*chunkSize)
	version := h.addChunks(1, workers)[0]
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(40)
	assert.Equal(t, workers[:1], listWorkers(version, placement.Retired))
	h.runUntil(30, func() bool { return workers[0].VersionCount() == 0 })
}

func TestReplacedVersionWithoutAResponsiveHolderGetsOneCopy(t *testing.T) {
	h, replaced, holders := newReplacedVersion(t)
	h.setLivenesses(holders[:2], placement.Suspect)
	h.planner.ObserveReads(&pb.GatewayReport{Name: "gateway", UnservedVersions: []uint64{replaced.ID()}}, h.now)
	h.runCycles(3)
	require.Empty(t, h.assignedCount)
	h.SetLiveness(holders[2], placement.Suspect)
	h.runCycles(3)
	h.changeLeader()
	h.runCycles(12)
	assert.Equal(t, 1, replaced.CountEligible(placement.Retired))
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_UNAVAILABLE: 1}, h.assignedCount)
	h.setLivenesses(holders, placement.Alive)
	h.runCycles(60)
	assert.Zero(t, h.Version(replaced.ID()))
	assert.NoError(t, h.planner.CheckSettled())
}

func TestMassFailureRepairsAReplacedVersionOnlyIfItIsRead(t *testing.T) {
	h, replaced, holders := newReplacedVersion(t)
	h.massFailure = true
	h.setLivenesses(holders, placement.Suspect)
	h.runCycles(3)
	require.Empty(t, h.assignedCount)
	h.reportReads(&pb.VersionReads{Version: replaced.ID(), ReadCount: 1})
	h.runUntil(15, func() bool { return replaced.CountEligible(placement.Retired) == 1 })
}

func TestRepairOfAReplacedVersionEndsWithItsNeed(t *testing.T) {
	for name, isReturning := range map[string]bool{"a holder returns": true, "the version expires": false} {
		t.Run(name, func(t *testing.T) {
			h, replaced, holders := newReplacedVersion(t)
			if !isReturning {
				h.runCycles(34)
			}
			h.setLivenesses(holders, placement.Suspect)
			h.reportReads(&pb.VersionReads{Version: replaced.ID(), ReadCount: 1})
			h.runCycles(2)
			require.Equal(t, 1, replaced.CountEligible(placement.Assigned))
			if isReturning {
				h.SetLiveness(holders[0], placement.Alive)
			}
			h.runUntil(8, func() bool { return replaced.ReplicaCount() == len(holders) })
		})
	}
}

func TestUnreadReplacedVersionLeavesTheSpaceToVisibleOnes(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(7, chunkSize)
	h.AddVisible(0, 10, chunkSize, workers[:3]...)
	visible := h.AddVisible(0, 10, chunkSize, workers[3:6]...)
	h.setLivenesses(workers[:3], placement.Suspect)
	h.runCycles(13)
	h.setLivenesses(workers[:3], placement.Alive)
	h.setLivenesses(workers[3:6], placement.Suspect)
	h.runUntil(15, func() bool { return visible.CountEligible(placement.Listed) == 1 })
}

func TestOlderRetiredCopiesStayWhileNoOtherHolderIsAlive(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(8, 10*chunkSize)
	replaced := h.AddVisible(0, 10, chunkSize, workers[:3]...)
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, replaced, workers[6]), h.NewOperation(placement.OpRecordUnknown, replaced, workers[7]))
	h.runCycles(30)
	h.AddVisible(0, 10, chunkSize, workers[3:6]...)
	h.setLivenesses(workers[:3], placement.Suspect)
	h.runCycles(35)
	assert.Equal(t, 2, replaced.CountEligible(placement.Retired))
	h.runUntil(30, func() bool { return replaced.CountEligible(placement.Retired) == 0 })
}
