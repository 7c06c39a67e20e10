package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// recordingPlanner is the product's planner, and fills harness.overdueNames.
type recordingPlanner struct {
	*planner.Planner
	harness *harness
}

func (h *harness) newPlanner(current *placement.State, now time.Duration) schedulercore.Planner {
	return recordingPlanner{planner.New(current, now), h}
}

func (p recordingPlanner) ObserveOverdue(worker placement.Worker, isOverdue bool) {
	if isOverdue {
		p.harness.overdueNames = append(p.harness.overdueNames, worker.Name())
	}
	p.Planner.ObserveOverdue(worker, isOverdue)
}

func (h *harness) silenceWorkers(duration time.Duration, workers ...*scriptedWorker) {
	for _, worker := range workers {
		worker.isSilent = true
	}
	h.runFor(duration)
	for _, worker := range workers {
		worker.isSilent = false
	}
}

func TestWorkerIsOverdueAfterOneAndAHalfHeartbeats(t *testing.T) {
	h := newHarness(t, 4)
	h.silenceWorkers(2900*time.Millisecond, h.workers[0])
	assert.Empty(t, h.overdueNames)
	h.silenceWorkers(300*time.Millisecond, h.workers[0])
	assert.Equal(t, []string{"worker-0"}, h.overdueNames)
	assert.Equal(t, placement.Alive, h.getRecord(0).Liveness())
}

func TestOnlyRepeatedlyLateReportsExtendTheOverdueTimeout(t *testing.T) {
	for silence, expectedCount := range map[time.Duration]int{3500 * time.Millisecond: 2, 10500 * time.Millisecond: 10} {
		h := newHarness(t, 4)
		for range 10 {
			h.silenceWorkers(silence, h.workers[0])
			h.runFor(4500 * time.Millisecond)
		}
		assert.Len(t, h.overdueNames, expectedCount, "silence of %s", silence)
	}
}

func TestSchedulerFaultMakesNoWorkerOverdue(t *testing.T) {
	for name, injectFault := range map[string]func(*harness){
		"it loses all its workers": func(h *harness) { h.silenceWorkers(5*time.Second, h.workers...) },
		"it is paused, and then reads one report first": func(h *harness) {
			h.now += 2950 * time.Millisecond
			h.silenceWorkers(500*time.Millisecond, h.workers[1:]...)
		},
		"it is a new leader": func(h *harness) {
			h.core.BecomeLeader(1, h.now)
			h.silenceWorkers(5*time.Second, h.workers[1:]...)
		},
		"it refuses connections": func(h *harness) {
			h.core.ObserveOverload()
			h.silenceWorkers(5*time.Second, h.workers[1:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4)
			injectFault(h)
			h.runFor(10 * time.Second)
			assert.Empty(t, h.overdueNames)
		})
	}
}

// silenceRemoteWorker forwards one report of workers[0] from another scheduler, and
// then only empty batches, for 5 s in which all of workers are silent.
func (h *harness) silenceRemoteWorker(workers ...*scriptedWorker) {
	remote := workers[0]
	reports := []*pb.WorkerReport{{Name: remote.name, Session: remote.session, Sequence: remote.sequence + 1}}
	for sequence := range uint64(5) {
		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2, Sequence: sequence}, Workers: reports}, h.now)
		h.silenceWorkers(time.Second, workers...)
		reports = nil
	}
}

func TestLastWorkerOfASchedulerIsOverdueOnlyInAWidespreadFault(t *testing.T) {
	for silentCount, expected := range map[int][]string{1: nil, 2: {"worker-0", "worker-1"}} {
		h := newHarness(t, 4)
		h.silenceRemoteWorker(h.workers[:silentCount]...)
		assert.ElementsMatch(t, expected, h.overdueNames)
	}
}

func TestFormerlyOverdueWorkersAreNoWidespreadFault(t *testing.T) {
	t.Run("suspect", func(t *testing.T) {
		h := newHarness(t, 4)
		h.silenceWorkers(8*time.Second, h.workers[1])
		h.silenceRemoteWorker(h.workers[0], h.workers[1])
		assert.Equal(t, []string{"worker-1"}, h.overdueNames)
	})
	t.Run("reporting again", func(t *testing.T) {
		h := newHarness(t, 4)
		h.silenceWorkers(4*time.Second, h.workers[1])
		h.silenceRemoteWorker(h.workers[0])
		assert.Equal(t, []string{"worker-1"}, h.overdueNames)
	})
}

func TestWorkerWithJitterDoesNotDelayTheDetectionOfAnother(t *testing.T) {
	h := newHarness(t, 4)
	for range 10 {
		h.silenceWorkers(3500*time.Millisecond, h.workers[0])
		h.runFor(4500 * time.Millisecond)
	}
	h.overdueNames = nil
	h.silenceWorkers(3500*time.Millisecond, h.workers[0], h.workers[1])
	assert.Equal(t, []string{"worker-1"}, h.overdueNames)
}

func TestDownloadingWorkerOfALostSchedulerIsOverdueBeforeItIsSuspect(t *testing.T) {
	h := newHarness(t, 4)
	h.submitChunk(4, nil)
	remote := h.workers[0]
	reports := []*pb.WorkerReport{{Name: remote.name, Session: remote.session, Sequence: remote.sequence + 1}}
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Workers: reports}, h.now)
	h.silenceWorkers(5900*time.Millisecond, remote)
	assert.Empty(t, h.overdueNames)
	h.silenceWorkers(1100*time.Millisecond, remote)
	assert.Equal(t, []string{"worker-0"}, h.overdueNames)
	assert.Equal(t, placement.Alive, h.getRecord(0).Liveness())
}
