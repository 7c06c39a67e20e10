package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

func (h *harness) setMostWorkersAbsent(isAbsent bool) {
	for _, worker := range h.workers[3:] {
		worker.isSilent, worker.isFrozen = isAbsent, isAbsent
	}
}

// startOutageWithoutMostWorkers fails the archive 25 s after four of seven workers have stopped.
func startOutageWithoutMostWorkers(t *testing.T) *harness {
	h := newHarness(t, 7)
	h.setMostWorkersAbsent(true)
	h.runFor(25 * time.Second)
	h.archiveErr = errors.New("timeout")
	h.runFor(5 * time.Second)
	require.Greater(t, h.machine.State().ExtendedLeaseEnd(), h.machine.State().Elapsed())
	return h
}

func TestPublicationWaitsForNoWorkerThatLeftBeforeTheOutage(t *testing.T) {
	for name, beforeChange := range map[string]func(h *harness){
		"same leader":             func(*harness) {},
		"new term":                func(h *harness) { h.core.BecomeLeader(1, h.now) },
		"restart from checkpoint": (*harness).restartFromCheckpoint,
		"the workers become dead": func(h *harness) { h.runFor(h.machine.State().Settings().RepairDelay + time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			h := startOutageWithoutMostWorkers(t)
			h.archiveErr = nil
			beforeChange(h)
			h.runFor(30 * time.Second)
			h.submitChunk(1, nil)
			h.completeChunk()
			assert.Equal(t, catalog.Visible, h.getVersion().Phase())
			assert.Empty(t, h.getStatus().GetArchive().GetProblem())
		})
	}
}

func TestPublicationWaitsForWorkersThatReturnedBeforeTheOutage(t *testing.T) {
	h := startOutageWithoutMostWorkers(t)
	h.archiveErr = nil
	h.setMostWorkersAbsent(false)
	h.runFor(15 * time.Second)
	h.beginArchiveOutage()
	require.Greater(t, h.workers[6].extendedLeaseExpiresAt, h.now)
	h.setMostWorkersAbsent(true)
	h.runFor(time.Minute)
	h.archiveErr = nil
	h.restartFromCheckpoint()
	h.runFor(time.Minute)
	h.submitChunk(1, nil)
	h.completeChunk()
	require.True(t, h.getChange().GetDecided())
	assert.Equal(t, catalog.Pending, h.getVersion().Phase())
}

func TestPublicationWaitsForNoWorkerThatLeftAfterTheOutage(t *testing.T) {
	for name, replaceLeader := range map[string]func(h *harness){
		"new term":                func(h *harness) { h.core.BecomeLeader(1, h.now) },
		"restart from checkpoint": (*harness).restartFromCheckpoint,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 7)
			h.beginArchiveOutage()
			h.archiveErr = nil
			h.runFor(20 * time.Second)
			h.setMostWorkersAbsent(true)
			replaceLeader(h)
			h.runFor(time.Minute)
			h.submitChunk(1, nil)
			h.completeChunk()
			assert.Equal(t, catalog.Visible, h.getVersion().Phase())
		})
	}
}

func TestPublicationWaitsForNoWorkerThatLeftBetweenTwoOutages(t *testing.T) {
	testenv.ExpectFailure(t, "the change waits for leases that have ended")
	h := newHarness(t, 7)
	h.beginArchiveOutage()
	h.archiveErr = nil
	h.runFor(20 * time.Second)
	h.setMostWorkersAbsent(true)
	h.runFor(25 * time.Second)
	h.archiveErr = errors.New("timeout")
	h.runFor(5 * time.Second)
	h.archiveErr = nil
	h.runFor(time.Minute)
	h.submitChunk(1, nil)
	h.completeChunk()
	require.Equal(t, catalog.Visible, h.getVersion().Phase(), "the change waits for leases that have ended")
}
