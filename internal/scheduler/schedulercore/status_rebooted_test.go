package schedulercore_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestFencedLeaderCountsTheCopiesOfRebootedWorkers(t *testing.T) {
	h := newServingHarness(t)
	h.archiveErr = errors.New("timeout")
	h.setWorkersSilent(true)
	h.runFor(15 * time.Second)
	h.restartWithCopies(0, 3, h.getVersion().ID())
	h.runFor(20 * time.Second)
	status := h.getStatus()
	assert.EqualValues(t, 3, status.GetAliveWorkers())
	assert.Zero(t, status.GetUnavailableChunks(), "a served chunk counts as unavailable")
	assert.Zero(t, status.GetChunksBelowFloor())
	assert.True(t, status.GetCountingChunks(), "no report shows that the workers have kept their copies")
}

func TestFencedLeaderReportsAnOutageOfRebootedWorkers(t *testing.T) {
	type counts struct {
		alive, belowFloor, unavailable int64
		isCounting                     bool
	}
	for name, test := range map[string]struct {
		// injectFault is called once a second.
		injectFault func(h *harness)
		expected    counts
	}{
		"two stop again": {func(h *harness) { h.workers[0].isSilent, h.workers[1].isSilent = true, true }, counts{1, 1, 0, true}},
		"all stop again": {func(h *harness) { h.setWorkersSilent(true) }, counts{0, 1, 1, false}},
		"disk errors": {func(h *harness) {
			for _, worker := range h.workers {
				worker.findings.DiskError = "input/output error"
			}
		}, counts{0, 1, 1, false}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			h.archiveErr = errors.New("timeout")
			h.setWorkersSilent(true)
			h.runFor(15 * time.Second)
			h.restartWithCopies(0, 3)
			h.runFor(20 * time.Second)
			require.EqualValues(t, 3, h.getStatus().GetAliveWorkers())
			for range 20 {
				test.injectFault(h)
				h.runFor(time.Second)
			}
			status := h.getStatus()
			assert.Equal(t, test.expected, counts{int64(status.GetAliveWorkers()), status.GetChunksBelowFloor(), status.GetUnavailableChunks(), status.GetCountingChunks()})
		})
	}
}

func TestNewFencedLeaderKeepsReportingUnavailableChunks(t *testing.T) {
	h := newServingHarness(t)
	h.archiveErr = errors.New("timeout")
	h.setWorkersSilent(true)
	h.runFor(time.Minute)
	require.EqualValues(t, 1, h.getStatus().GetUnavailableChunks())
	h.core.BecomeLeader(2, h.now)
	for range 40 {
		h.runFor(500 * time.Millisecond)
		status := h.getStatus()
		require.True(t, status.GetCountingChunks() || status.GetUnavailableChunks() == 1, "the new leader reports no unavailable chunk")
	}
}

func TestFencedLeaderKeepsOneReportOfAnUnregisteredWorker(t *testing.T) {
	h := newServingHarness(t)
	h.archiveErr = errors.New("timeout")
	h.setWorkersSilent(true)
	h.runFor(15 * time.Second)
	var specs []weak.Pointer[pb.WorkerSpec]
	for sequence := range uint64(20) {
		report := &pb.WorkerReport{Name: "new", Session: 1, Sequence: sequence + 1, Spec: &pb.WorkerSpec{Address: "new:1", Capacity: 1000, DownloadBudget: 100}}
		specs = append(specs, weak.Make(report.GetSpec()))
		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Workers: []*pb.WorkerReport{report}}, h.now)
		h.runFor(time.Second)
	}
	runtime.GC()
	assert.Len(t, slices.DeleteFunc(specs, func(spec weak.Pointer[pb.WorkerSpec]) bool { return spec.Value() == nil }), 1, "retained reports")
	require.True(t, h.machine.State().WorkerByName("new").IsZero(), "the leader is not fenced")
}
