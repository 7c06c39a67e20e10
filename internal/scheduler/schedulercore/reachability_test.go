package schedulercore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWorkerWithARecentReportIsAliveOnceGatewaysReachIt(t *testing.T) {
	for silence, expected := range map[time.Duration]pb.Liveness{time.Second: placement.Alive, 3 * time.Second: placement.Suspect} {
		h := newHarness(t, 4)
		h.reportUnreachable(0, 0, 10*time.Second)
		h.workers[0].isSilent = true
		h.reportUnreachable(0, 0, silence)
		require.Equal(t, placement.Suspect, h.getRecord(0).Liveness())

		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{{Name: "gateway"}}}, h.now)
		h.runFor(1100 * time.Millisecond)
		assert.Equal(t, expected, h.getRecord(0).Liveness(), "last report %s ago", silence)
	}
}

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

func TestRestartedWorkerStaysSuspectWhileGatewaysCannotReachIt(t *testing.T) {
	h := newHarness(t, 4)
	h.reportUnreachable(1, 0, 10*time.Second)
	h.workers[1] = &scriptedWorker{name: "worker-1", session: 2}
	for range 4 {
		h.runFor(time.Second)
		require.Equal(t, placement.Suspect, h.getRecord(1).Liveness())
		h.runFor(time.Second)
		h.reportUnreachable(1, 0, time.Second)
		require.Equal(t, placement.Suspect, h.getRecord(1).Liveness())
	}
	assert.True(t, h.getRecord(1).IsReachable())
}

func TestReturningWorkerIsJudgedOnlyByReportsThatFollowItsReturn(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isSilent = true
	h.reportUnreachable(0, 0, 130*time.Second)
	require.Equal(t, placement.Dead, h.getRecord(0).Liveness())

	h.workers[0] = &scriptedWorker{name: "worker-0", session: 2}
	h.reportUnreachable(0, h.machine.State().Number(), 15*time.Second)
	require.True(t, h.getRecord(0).IsEligible())
	h.reportUnreachable(0, h.machine.State().Number(), 10*time.Second)
	assert.Equal(t, placement.Suspect, h.getRecord(0).Liveness())
}

// reportFromGateways lets the first reporterCount of gatewayCount gateways report the first workerCount workers as unreachable.
func (h *harness) reportFromGateways(reporterCount, gatewayCount, workerCount int, duration time.Duration) {
	for range duration / time.Second {
		batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
		for gatewayIndex := range gatewayCount {
			report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", gatewayIndex), Applied: h.machine.State().Number()}
			for index := 0; index < workerCount && gatewayIndex < reporterCount; index++ {
				report.UnreachableWorkers = append(report.UnreachableWorkers, h.getRecord(index).ID())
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

func TestPartitionOfAMinorityOfGatewaysLeavesWorkersAlive(t *testing.T) {
	h := newHarness(t, 12)
	for range 300 {
		h.reportFromGateways(2, 8, 3, time.Second)
		require.EqualValues(t, 12, h.getStatus().GetAliveWorkers())
	}
	require.Len(t, h.getStatus().GetFaultyWorkers(), 3)
	assert.Contains(t, h.getStatus().GetFaultyWorkers()[0].GetReason(), "2 of 8 gateways cannot reach it")

	h.reportFromGateways(5, 8, 3, 10*time.Second)
	assert.EqualValues(t, 3, h.getStatus().GetSuspectWorkers(), "most gateways report three workers")
	h.reportFromGateways(2, 8, 1, 15*time.Second)
	assert.EqualValues(t, 1, h.getStatus().GetSuspectWorkers(), "a minority reports one worker")
}

func TestGatewaysAreAskedToProbeADisputedWorker(t *testing.T) {
	h := newHarness(t, 9)
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "idle", newHello(0), h.now))
	getDisputedWorkers := func() (workerIDs []uint32) {
		for _, update := range h.gatewayUpdates {
			if heartbeat := update.GetHeartbeat(); heartbeat != nil {
				workerIDs = heartbeat.GetDisputedWorkers()
			}
		}
		return workerIDs
	}
	h.workers[2].isUnreachable = true
	h.reportFromGateways(1, 4, 3, 10*time.Second)
	assert.ElementsMatch(t, []uint32{h.getRecord(0).ID(), h.getRecord(1).ID()}, getDisputedWorkers())
	h.reportFromGateways(0, 4, 0, 5*time.Second)
	assert.Empty(t, getDisputedWorkers())
}

func TestReportOfMostWorkersCountsOnlyWhereTheSchedulersProbeFails(t *testing.T) {
	for _, isProbeRequest := range []bool{false, true} {
		h := newHarness(t, 12)
		var workerIDs []uint32
		for index, worker := range h.workers {
			worker.isUnreachable = index < 9
			workerIDs = append(workerIDs, h.getRecord(index).ID())
		}
		for range 15 {
			report := &pb.GatewayReport{Name: "gateway", Applied: h.machine.State().Number(), UnreachableWorkers: workerIDs}
			if isProbeRequest {
				report.UnreachableWorkers, report.ProbeRequests = nil, workerIDs
			}
			h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
			h.runFor(time.Second)
		}
		for index, worker := range h.workers {
			assert.Equal(t, worker.isUnreachable, h.getRecord(index).Liveness() == placement.Suspect, "%s, isProbeRequest=%t", worker.name, isProbeRequest)
		}
	}
}

func TestGatewayNameReportsAWorkerOnlyIfMostOfItsProcessesDo(t *testing.T) {
	for reporterCount, expected := range map[int]pb.Liveness{1: placement.Alive, 2: placement.Alive, 3: placement.Suspect} {
		h := newHarness(t, 4)
		for range 15 {
			batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
			for index := range 4 {
				report := &pb.GatewayReport{Name: "gateway", Sequence: uint64(index) << 40, Applied: h.machine.State().Number()}
				if index < reporterCount {
					report.UnreachableWorkers = []uint32{h.getRecord(0).ID()}
				}
				batch.Gateways = append(batch.Gateways, report)
			}
			h.core.ReceiveBatch(batch, h.now)
			h.runFor(time.Second)
		}
		assert.Equal(t, expected, h.getRecord(0).Liveness(), "%d of 4 processes report the worker", reporterCount)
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

// reportProbeRequests reports for 20 s that reporterCount of four gateways, at reporterSite, reach no holder of version 1.
func (h *harness) reportProbeRequests(reporterCount int, reporterSite string, isServed bool) {
	for range 20 {
		batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
		for index := range 4 {
			report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", index), Applied: h.machine.State().Number(), ServingWorkers: &pb.ServingWorkers{}}
			if index < reporterCount {
				report.ProbeRequests, report.UnservedVersions = []uint32{h.getRecord(0).ID(), h.getRecord(1).ID(), h.getRecord(2).ID()}, []uint64{1}
				report.Site = reporterSite
			}
			if isServed {
				report.ServingWorkers.Workers = []uint32{h.getRecord(3).ID()}
			}
			batch.Gateways = append(batch.Gateways, report)
		}
		h.core.ReceiveBatch(batch, h.now)
		h.runFor(time.Second)
	}
}

func TestProbeRequestsCauseAnExtraReplicaOnlyFromMostGatewaysThatAWorkerServes(t *testing.T) {
	for name, test := range map[string]struct {
		reporterCount      int
		isServed           bool
		expectedExtraCount int
	}{
		"most gateways":        {3, true, 1},
		"half of the gateways": {2, true, 0},
		"no worker is reached": {4, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			h.addWorkers(2)
			h.reportProbeRequests(test.reporterCount, "", test.isServed)
			assert.EqualValues(t, test.expectedExtraCount, h.machine.State().Version(1).ExtraReplicas())
			assert.EqualValues(t, 5, h.getStatus().GetAliveWorkers())
		})
	}
}

func TestSiteWithAMinorityOfGatewaysGetsAnExtraReplica(t *testing.T) {
	h := newServingHarness(t)
	h.addWorkers(2)
	h.reportProbeRequests(1, "remote", true)
	assert.EqualValues(t, 1, h.machine.State().Version(1).ExtraReplicas(), "the site's gateways reach no replica")
}

func TestSiteIsPartitionedOnlyIfMostOfItsGatewaysFailAndOneIsServed(t *testing.T) {
	for name, test := range map[string]struct {
		reporterCount      int
		isServed           bool
		expectedExtraCount int
	}{
		"both gateways":               {2, true, 1},
		"one of two gateways":         {1, true, 0},
		"only other sites are served": {2, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			h.addWorkers(2)
			for range 20 {
				batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
				for index, site := range []string{"remote", "remote", "local", "local", "local"} {
					report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", index), Site: site, Applied: h.machine.State().Number(), ServingWorkers: &pb.ServingWorkers{}}
					if index < test.reporterCount {
						report.ProbeRequests, report.UnservedVersions = []uint32{h.getRecord(0).ID(), h.getRecord(1).ID(), h.getRecord(2).ID()}, []uint64{1}
					}
					if test.isServed || site == "local" {
						report.ServingWorkers.Workers = []uint32{h.getRecord(3).ID()}
					}
					batch.Gateways = append(batch.Gateways, report)
				}
				h.core.ReceiveBatch(batch, h.now)
				h.runFor(time.Second)
			}
			assert.EqualValues(t, test.expectedExtraCount, h.machine.State().Version(1).ExtraReplicas())
			assert.Empty(t, h.getStatus().GetFaultyWorkers())
			assert.EqualValues(t, 5, h.getStatus().GetAliveWorkers())
		})
	}
}

func TestOnlyGatewayOfASiteMarksNoWorkerAsFaulty(t *testing.T) {
	h := newServingHarness(t)
	h.addWorkers(2)
	h.reportProbeRequests(1, "remote", false)
	assert.Empty(t, h.getStatus().GetFaultyWorkers(), "each entry fires ChunkschedWorkerFaulty")
}

func TestMinoritySiteKeepsAWorkerThatServesIt(t *testing.T) {
	testenv.ExpectFailure(t, "no worker that the site reaches is alive")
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
				report.UnreachableWorkers, report.ServingWorkers = workerIDs[:4], &pb.ServingWorkers{Workers: workerIDs[4:]}
			} else {
				report.ProbeRequests, report.ServingWorkers = workerIDs[4:], &pb.ServingWorkers{Workers: workerIDs[:4]}
			}
			batch.Gateways = append(batch.Gateways, report)
		}
		h.core.ReceiveBatch(batch, h.now)
		h.runFor(time.Second)
	}
	isAlive := func(index int) bool { return h.getRecord(index).Liveness() == placement.Alive }
	assert.True(t, slices.ContainsFunc([]int{0, 1, 2, 3}, isAlive), "no worker that the site reaches is alive")
}
