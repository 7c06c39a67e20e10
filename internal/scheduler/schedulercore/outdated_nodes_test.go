package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startWithOutdatedHolder has four workers that registered with the last release, and returns a silent holder of version 1.
func startWithOutdatedHolder(t *testing.T) (h *harness, index int) {
	h = newHarness(t, 4)
	for _, worker := range h.workers {
		worker.session, worker.incarnation = 2, 0
		worker.findings.Spec = &pb.WorkerSpec{FeatureLevel: nodeprotocol.FeatureLevel - 1}
	}
	h.runFor(15 * time.Second)
	h.submitChunk(3, nil)
	h.completeChunk()
	for _, worker := range h.workers {
		worker.findings.Complete = nil
	}
	for h.getVersion().FindReplica(h.getRecord(index)).IsZero() {
		index++
	}
	require.Equal(t, placement.Listed, h.getVersion().FindReplica(h.getRecord(index)).State())
	h.workers[index].isSilent = true
	return h, index
}

// runWithRefusals lets the worker call once in each silence timeout.
func (h *harness) runWithRefusals(index int, duration time.Duration, hasNoChunks bool) {
	for end := h.now + duration; h.now < end; h.runFor(h.machine.State().Settings().SilenceTimeout()) {
		hello, name := newHello(0), h.workers[index].name
		hello.FeatureLevel, hello.HasNoChunks = nodeprotocol.FeatureLevel-1, hasNoChunks
		require.ErrorContains(h.t, h.core.OpenWorkerStream(schedulercore.StreamID(index), name, name, hello, h.now), "upgrade it")
	}
}

func TestRefusedWorkerIsDrainedAfterTheRepairDelay(t *testing.T) {
	h, index := startWithOutdatedHolder(t)
	repairDelay := h.machine.State().Settings().RepairDelay
	h.runWithRefusals(index, repairDelay-10*time.Second, false)
	require.False(t, h.getRecord(index).IsDraining())
	assert.Contains(t, h.getStatus().String(), "upgrade it")

	for range 3 {
		h.runWithRefusals(index, repairDelay, false)
		h.core.BecomeLeader(1, h.now)
		h.runFor(5 * time.Second)
		require.Equal(t, placement.Suspect, h.getRecord(index).Liveness())
		require.True(t, h.getRecord(index).IsDraining())
	}
	var reasons []pb.Reason
	for replica := range h.getVersion().Replicas() {
		if replica.State() == placement.Assigned {
			reasons = append(reasons, replica.Reason())
		}
	}
	assert.Equal(t, []pb.Reason{pb.Reason_REASON_DRAIN}, reasons)

	h.runFor(repairDelay + time.Minute)
	assert.Equal(t, placement.Dead, h.getRecord(index).Liveness(), "it has stopped calling")
}

func TestRefusedWorkerWithoutItsCopiesDies(t *testing.T) {
	h, index := startWithOutdatedHolder(t)
	h.runWithRefusals(index, h.machine.State().Settings().RepairDelay+10*time.Second, true)
	assert.Equal(t, placement.Dead, h.getRecord(index).Liveness())
}
