package schedulercore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRestartedWorkerIsAliveInTheCommitOfItsProbe(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isSilent = true
	h.runFor(10 * time.Second)
	h.workers[0] = &scriptedWorker{name: "worker-0", session: 2}
	for deadline := h.now + 10*time.Second; h.getRecord(0).Session() != 2 || !h.getRecord(0).IsReachable(); {
		require.Less(t, h.now, deadline)
		require.Equal(t, placement.Suspect, h.getRecord(0).Liveness())
		h.runFor(50 * time.Millisecond)
	}
	assert.Equal(t, placement.Alive, h.getRecord(0).Liveness())
}

// reportFromGateways lets the first reporterCount of gatewayCount gateways report the first workerCount workers as unreachable.
func (h *harness) reportFromGateways(reporterCount, gatewayCount, workerCount int, duration time.Duration) {
	for range duration / time.Second {
		batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
		for gatewayIndex := range gatewayCount {
			report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", gatewayIndex), Applied: h.machine.State().Number()}
			for index := 0; index < workerCount && gatewayIndex < reporterCount; index++ {
				report.ProbeRequests = append(report.ProbeRequests, h.getRecord(index).ID())
			}
			batch.Gateways = append(batch.Gateways, report)
		}
		h.core.ReceiveBatch(batch, h.now)
		h.runFor(time.Second)
	}
}

func TestWorkerThatOneGatewayReportsIsProbedAgain(t *testing.T) {
	h := newHarness(t, 4)
	h.reportFromGateways(1, 2, 1, 10*time.Second)
	require.True(t, h.getRecord(0).IsEligible())

	h.workers[0].isUnreachable = true
	h.reportFromGateways(1, 2, 1, 160*time.Second)
	assert.Contains(t, h.getRecord(0).ProbeError(), "connection refused")
	assert.Equal(t, placement.Dead, h.getRecord(0).Liveness())

	h.workers[0].isUnreachable = false
	h.runFor(10 * time.Second)
	assert.True(t, h.getRecord(0).IsEligible())
}

func TestRestartedWorkerStaysSuspectWhileItFailsItsProbes(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[1].isUnreachable = true
	h.reportUnreachable(1, 0, 12*time.Second)
	h.workers[1] = &scriptedWorker{name: "worker-1", session: 2, isUnreachable: true}
	for range 12 {
		h.reportUnreachable(1, 0, time.Second)
		require.Equal(t, placement.Suspect, h.getRecord(1).Liveness())
	}
}

func TestReturningWorkerIsNotJudgedByReportsFromBeforeItsReturn(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isSilent = true
	h.reportUnreachable(0, 0, 130*time.Second)
	require.Equal(t, placement.Dead, h.getRecord(0).Liveness())

	h.workers[0] = &scriptedWorker{name: "worker-0", session: 2}
	h.reportUnreachable(0, h.machine.State().Number(), 15*time.Second)
	require.True(t, h.getRecord(0).IsEligible())
	assert.Empty(t, h.getStatus().GetFaultyWorkers())
	h.reportUnreachable(0, h.machine.State().Number(), 10*time.Second)
	assert.Len(t, h.getStatus().GetFaultyWorkers(), 1)
}

func TestGatewaysAloneMakeNoWorkerSuspect(t *testing.T) {
	for reporterCount, expectedFaultyCount := range map[int]int{1: 0, 2: 0, 4: 0, 5: 3, 8: 3} {
		h := newServingHarness(t)
		h.addWorkers(9)
		for range 300 {
			h.reportFromGateways(reporterCount, 8, 3, time.Second)
			require.EqualValues(t, 12, h.getStatus().GetAliveWorkers())
		}
		assert.Len(t, h.getStatus().GetDetouringGateways(), reporterCount)
		assert.Len(t, h.getStatus().GetFaultyWorkers(), expectedFaultyCount, "each entry fires ChunkschedWorkerFaulty")
		h.reportFromGateways(0, 8, 0, 5*time.Second)
		assert.Empty(t, h.getStatus().GetDetouringGateways())
	}
}

func TestGatewayNameReportsAWorkerOnlyIfMostOfItsProcessesDo(t *testing.T) {
	for reporterCount, expectedFaultyCount := range map[int]int{1: 0, 2: 0, 3: 1} {
		h := newHarness(t, 4)
		for range 15 {
			batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
			for index := range 4 {
				report := &pb.GatewayReport{Name: "gateway", Sequence: uint64(index) << 40, Applied: h.machine.State().Number()}
				if index < reporterCount {
					report.ProbeRequests = []uint32{h.getRecord(0).ID()}
				}
				batch.Gateways = append(batch.Gateways, report)
			}
			h.core.ReceiveBatch(batch, h.now)
			h.runFor(time.Second)
		}
		assert.Len(t, h.getStatus().GetFaultyWorkers(), expectedFaultyCount, "%d of 4 processes report the worker", reporterCount)
	}
}

func TestReportOfMostWorkersCountsOnlyWhereTheSchedulersProbeFails(t *testing.T) {
	h := newHarness(t, 12)
	var workerIDs []uint32
	for index, worker := range h.workers {
		worker.isUnreachable = index < 9
		workerIDs = append(workerIDs, h.getRecord(index).ID())
	}
	for range 15 {
		report := &pb.GatewayReport{Name: "gateway", Applied: h.machine.State().Number(), ProbeRequests: workerIDs}
		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
		h.runFor(time.Second)
	}
	for index, worker := range h.workers {
		assert.Equal(t, worker.isUnreachable, h.getRecord(index).Liveness() == placement.Suspect, worker.name)
	}
}

func TestStatusNamesAMajorityOfWorkersThatNoGatewayReaches(t *testing.T) {
	h := newHarness(t, 12)
	h.reportFromGateways(4, 4, 7, 2*h.machine.State().Settings().RepairDelay)
	status := h.getStatus()
	assert.True(t, status.GetAliveWorkers() == 5 || len(status.GetFaultyWorkers()) == 7, "status shows every worker as healthy")
}

func TestStatusNamesAWorkerForWhichMostGatewaysRequestProbes(t *testing.T) {
	for reporterCount, expectedCount := range map[int]int{2: 0, 3: 1} {
		h := newHarness(t, 12)
		for range 10 {
			batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
			for index := range 4 {
				report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", index), Applied: h.machine.State().Number()}
				if index < reporterCount {
					report.ProbeRequests = []uint32{h.getRecord(0).ID()}
				}
				batch.Gateways = append(batch.Gateways, report)
			}
			h.core.ReceiveBatch(batch, h.now)
			h.runFor(time.Second)
		}
		assert.Len(t, h.getStatus().GetFaultyWorkers(), expectedCount)
		assert.EqualValues(t, 12, h.getStatus().GetAliveWorkers())
		h.reportFromGateways(0, 4, 0, 5*time.Second)
		assert.Empty(t, h.getStatus().GetFaultyWorkers())
	}
}

func TestMinoritySiteKeepsAWorkerThatServesIt(t *testing.T) {
	h := newHarness(t, 12)
	var workerIDs []uint32
	for index := range h.workers {
		workerIDs = append(workerIDs, h.getRecord(index).ID())
	}
	for range 3 * int(h.machine.State().Settings().RepairDelay.Seconds()) {
		batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
		for index, site := range []string{"east", "east", "east", "west", "west"} {
			report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", index), Site: site, Applied: h.machine.State().Number()}
			if site == "east" {
				report.ProbeRequests = workerIDs[:4]
			} else {
				report.ProbeRequests = workerIDs[4:]
			}
			batch.Gateways = append(batch.Gateways, report)
		}
		h.core.ReceiveBatch(batch, h.now)
		h.runFor(time.Second)
	}
	isAlive := func(index int) bool { return h.getRecord(index).Liveness() == placement.Alive }
	assert.True(t, slices.ContainsFunc([]int{0, 1, 2, 3}, isAlive), "no worker that the site reaches is alive")
}
