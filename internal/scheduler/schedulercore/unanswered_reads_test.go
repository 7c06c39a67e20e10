package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWorkerThatServesNoGatewayIsQuarantinedWithoutAFailedAudit(t *testing.T) {
	// Only the worker at index 0 refuses reads.
	type gateway struct {
		isRefused, isOutdated bool
		servingIndexes        []int
		hasSharedName         bool
	}
	refused := gateway{isRefused: true, servingIndexes: []int{1}}
	refusedProcess := gateway{isRefused: true, servingIndexes: []int{1}, hasSharedName: true}
	for name, test := range map[string]struct {
		gateways             []gateway
		auditOutcome         schedulercore.AuditOutcome
		isQuarantineExpected bool
	}{
		"serves only audits":                 {[]gateway{refused, refused, {}}, schedulercore.AuditPassed, true},
		"claims overload to audits":          {[]gateway{refused, refused}, schedulercore.AuditInconclusive, true},
		"refuses the only gateway":           {[]gateway{refused}, schedulercore.AuditPassed, true},
		"refuses two processes of one name":  {[]gateway{refusedProcess, refusedProcess}, schedulercore.AuditPassed, true},
		"is accused by one of two processes": {[]gateway{refusedProcess, {hasSharedName: true}}, schedulercore.AuditPassed, false},
		"is busy with another gateway":       {[]gateway{refused, refused, {servingIndexes: []int{0}}}, schedulercore.AuditPassed, false},
		"may serve an outdated gateway":      {[]gateway{refused, refused, {isOutdated: true}}, schedulercore.AuditPassed, false},
		"is accused by one of two gateways":  {[]gateway{refused, {servingIndexes: []int{1}}}, schedulercore.AuditPassed, false},
		"refuses the only active gateway":    {[]gateway{refused, {}}, schedulercore.AuditPassed, true},
		"is accused by unserved gateways":    {[]gateway{{isRefused: true}, {isRefused: true}}, schedulercore.AuditPassed, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			startedAt, repairDelay := h.now, h.machine.State().Settings().RepairDelay
			for h.now-startedAt < 2*repairDelay && !h.getRecord(0).IsQuarantined() {
				batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
				for index, source := range test.gateways {
					report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", index), Applied: h.machine.State().Number()}
					if source.hasSharedName {
						report.Name, report.Sequence = "shared", uint64(index)<<40
					}
					if source.isRefused {
						report.UnansweredReads = h.buildFaults(0)
					}
					if !source.isOutdated {
						report.ServingWorkers = &pb.ServingWorkers{}
					}
					for _, workerIndex := range source.servingIndexes {
						report.ServingWorkers.Workers = append(report.ServingWorkers.Workers, h.getRecord(workerIndex).ID)
					}
					batch.Gateways = append(batch.Gateways, report)
				}
				h.core.ReceiveBatch(batch, h.now)
				h.answerAudits(test.auditOutcome, 2*time.Second)
			}
			require.Equal(t, test.isQuarantineExpected, h.getRecord(0).IsQuarantined())
			require.GreaterOrEqual(t, h.now-startedAt, repairDelay)
		})
	}
}

// runWithRefusingWorker reports for repairDelayCount repair delays that worker 0 refuses two
// gateways, along with otherReports. It returns whether the worker was quarantined.
func (h *harness) runWithRefusingWorker(repairDelayCount time.Duration, otherReports ...*pb.GatewayReport) bool {
	for end := h.now + repairDelayCount*h.machine.State().Settings().RepairDelay; h.now < end && !h.getRecord(0).IsQuarantined(); {
		h.reportRefusingWorker(otherReports...)
	}
	return h.getRecord(0).IsQuarantined()
}

// reportRefusingWorker sends one batch of those reports, and passes all audits for 2 s.
func (h *harness) reportRefusingWorker(otherReports ...*pb.GatewayReport) {
	batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
	for _, name := range []string{"first", "second"} {
		batch.Gateways = append(batch.Gateways, &pb.GatewayReport{
			Name: name, UnansweredReads: h.buildFaults(0), ServingWorkers: &pb.ServingWorkers{Workers: []uint32{h.getRecord(1).ID}},
		})
	}
	batch.Gateways = append(batch.Gateways, otherReports...)
	for _, report := range batch.Gateways {
		report.Applied = h.machine.State().Number()
	}
	h.core.ReceiveBatch(batch, h.now)
	h.answerAudits(schedulercore.AuditPassed, 2*time.Second)
}

func TestOutdatedGatewayOnlyDelaysTheQuarantineOfARefusingWorker(t *testing.T) {
	h, outdated := newServingHarness(t), &pb.GatewayReport{Name: "outdated"}
	require.False(t, h.runWithRefusingWorker(9, outdated))
	require.True(t, h.runWithRefusingWorker(2, outdated))
}

// newBusyWorkerHarness ends with the last report of the only gateway that worker 0 serves.
func newBusyWorkerHarness(t *testing.T) *harness {
	h := newServingHarness(t)
	require.False(t, h.runWithRefusingWorker(1, &pb.GatewayReport{Name: "served", ServingWorkers: &pb.ServingWorkers{Workers: []uint32{h.getRecord(0).ID}}}))
	return h
}

func TestPartitionedGatewayDelaysTheQuarantineOfItsWorker(t *testing.T) {
	require.False(t, newBusyWorkerHarness(t).runWithRefusingWorker(9))
}

func TestWorkerThatServesAPartitionedGatewayIsNeverQuarantined(t *testing.T) {
	require.False(t, newBusyWorkerHarness(t).runWithRefusingWorker(12), "the busy worker is quarantined")
}

func TestWorkerThatServesOneReadInEachRepairDelayIsQuarantined(t *testing.T) {
	h := newServingHarness(t)
	for range 12 {
		if h.runWithRefusingWorker(1) {
			return
		}
		report := &pb.GatewayReport{Name: "first", Applied: h.machine.State().Number(), ServingWorkers: &pb.ServingWorkers{Workers: []uint32{h.getRecord(0).ID}}}
		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
	}
	require.Fail(t, "the worker still counts toward floors")
}

func TestEjectedWorkerIsQuarantinedOnlyIfItsRefusalsRecur(t *testing.T) {
	for _, isRecurring := range []bool{false, true} {
		h := newServingHarness(t)
		for index := 0; index < 100 && !h.getRecord(0).IsQuarantined(); index++ {
			report := &pb.GatewayReport{
				Name: "gateway", Applied: h.machine.State().Number(), WorkerFaults: h.buildFaults(0),
				ServingWorkers: &pb.ServingWorkers{Workers: []uint32{h.getRecord(1).ID}},
			}
			if index == 0 || isRecurring && index%30 == 0 {
				report.UnansweredReads = h.buildFaults(0)
			}
			h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
			h.answerAudits(schedulercore.AuditPassed, 2*time.Second)
		}
		require.Equal(t, isRecurring, h.getRecord(0).IsQuarantined())
	}
}

func TestOtherActiveGatewayOnlyDelaysTheQuarantineOfARefusingWorker(t *testing.T) {
	h := newServingHarness(t)
	startedAt, repairDelay := h.now, h.machine.State().Settings().RepairDelay
	serving := &pb.ServingWorkers{Workers: []uint32{h.getRecord(1).ID}}
	for !h.getRecord(0).IsQuarantined() {
		require.Less(t, h.now-startedAt, 11*repairDelay)
		applied := h.machine.State().Number()
		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{
			{Name: "local", Applied: applied, ServingWorkers: serving, UnansweredReads: h.buildFaults(0)},
			{Name: "remote", Applied: applied, ServingWorkers: serving},
		}}, h.now)
		h.answerAudits(schedulercore.AuditPassed, 2*time.Second)
	}
	require.GreaterOrEqual(t, h.now-startedAt, 10*repairDelay)
}

func TestWorkerThatServesOnlyAuditsStaysQuarantined(t *testing.T) {
	h := newServingHarness(t)
	require.True(t, h.runWithRefusingWorker(2))
	for end := h.now + 2*h.machine.State().Settings().RepairDelay; h.now < end; {
		h.reportRefusingWorker()
		require.True(t, h.getRecord(0).IsQuarantined(), "a passed audit ended the quarantine")
	}
}

func TestWorkerThatGetsNoReadInItsQuarantineStaysQuarantined(t *testing.T) {
	testenv.ExpectFailure(t, "a passed audit ended the quarantine")
	h := newServingHarness(t)
	require.True(t, h.runWithRefusingWorker(2))
	h.answerAudits(schedulercore.AuditPassed, 2*h.machine.State().Settings().RepairDelay)
	require.True(t, h.getRecord(0).IsQuarantined(), "a passed audit ended the quarantine")
}

// newGuardedWorkerHarness is newBusyWorkerHarness for a worker of this release without an upload limit or a query capacity.
func newGuardedWorkerHarness(t *testing.T) *harness {
	h := newServingHarness(t)
	h.workers[0].findings.Spec, h.workers[0].incarnation = &pb.WorkerSpec{AdmitsStarvedGateways: true}, 0
	h.workers[0].session++
	h.runFor(5 * time.Second)
	require.False(t, h.runWithRefusingWorker(1, &pb.GatewayReport{Name: "served", ServingWorkers: &pb.ServingWorkers{Workers: []uint32{h.getRecord(0).ID}}}))
	return h
}

// runWithRareReads is runWithRefusingWorker for 12 repair delays, in which a gateway lists worker 0 as serving once per interval.
func (h *harness) runWithRareReads(interval time.Duration) bool {
	for elapsed := time.Duration(0); elapsed < 12*h.machine.State().Settings().RepairDelay && !h.getRecord(0).IsQuarantined(); elapsed += 2 * time.Second {
		report := &pb.GatewayReport{Name: "starved", ServingWorkers: &pb.ServingWorkers{}}
		if elapsed%interval == 0 {
			report.ServingWorkers.Workers = []uint32{h.getRecord(0).ID}
		}
		h.reportRefusingWorker(report)
	}
	return h.getRecord(0).IsQuarantined()
}

func TestWorkerThatLastServedAStoppedGatewayIsQuarantined(t *testing.T) {
	h := newGuardedWorkerHarness(t)
	require.False(t, h.runWithRefusingWorker(9))
	require.True(t, h.runWithRefusingWorker(3), "the worker still counts toward floors")
}

func TestWorkerThatServesOnlyExemptReadsBesideAPartitionedGatewayIsNeverQuarantined(t *testing.T) {
	require.False(t, newGuardedWorkerHarness(t).runWithRareReads(40*time.Second), "the busy worker is quarantined")
}

func TestWorkerThatSendsSomeBytesEveryFortySecondsIsQuarantined(t *testing.T) {
	testenv.ExpectFailure(t, "the worker still counts toward floors")
	require.True(t, newServingHarness(t).runWithRareReads(40*time.Second), "the worker still counts toward floors")
}

func TestWorkerThatClaimsStarvationByAStoppedGatewayIsQuarantined(t *testing.T) {
	testenv.ExpectFailure(t, "the worker still counts toward floors")
	require.True(t, newBusyWorkerHarness(t).runWithRefusingWorker(12), "the worker still counts toward floors")
}

func TestReturningGatewayNoLongerExcusesAWorker(t *testing.T) {
	h := newBusyWorkerHarness(t)
	require.False(t, h.runWithRefusingWorker(12))
	require.True(t, h.runWithRefusingWorker(2, &pb.GatewayReport{Name: "served", ServingWorkers: &pb.ServingWorkers{}}))
}

func TestQuarantinedWorkerThatIsBusyWithAGatewayIsReleased(t *testing.T) {
	h := newServingHarness(t)
	require.True(t, h.runWithRefusingWorker(2))
	for range 20 {
		h.reportRefusingWorker(&pb.GatewayReport{Name: "served", ServingWorkers: &pb.ServingWorkers{Workers: []uint32{h.getRecord(0).ID}}})
	}
	require.False(t, h.getRecord(0).IsQuarantined())
}

func TestWorkerThatIsOnEveryThirdListIsNotQuarantined(t *testing.T) {
	h := newServingHarness(t)
	for index := range 900 {
		report := &pb.GatewayReport{Name: "served", ServingWorkers: &pb.ServingWorkers{}}
		if index%15 == 0 {
			report.ServingWorkers.Workers = []uint32{h.getRecord(0).ID}
		}
		h.reportRefusingWorker(report)
		require.False(t, h.getRecord(0).IsQuarantined())
	}
}

func TestReleasedWorkerThatAPartitionedGatewaySaturatesLaterIsNeverQuarantined(t *testing.T) {
	testenv.ExpectFailure(t, "the busy worker is quarantined")
	h := newServingHarness(t)
	h.workers[0].findings.Spec, h.workers[0].incarnation = &pb.WorkerSpec{FeatureLevel: 1}, 0
	h.workers[0].session++
	h.runFor(5 * time.Second)
	h.reportRefusingWorker(&pb.GatewayReport{Name: "partitioned", ServingWorkers: &pb.ServingWorkers{}})
	require.False(t, h.runWithRefusingWorker(12), "the busy worker is quarantined")
}
