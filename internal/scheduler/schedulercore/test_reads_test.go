package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// repeatGatewayReports sends the reports of gatewayCount gateways for a duration, and passes every audit.
// The first accuserCount of them are copies of accusation.
func (h *harness) repeatGatewayReports(accusation *pb.GatewayReport, accuserCount, gatewayCount int, duration time.Duration) {
	for end := h.now + duration; h.now < end; h.answerAudits(quarantine.AuditPassed, 2*time.Second) {
		batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
		for index := range gatewayCount {
			report := &pb.GatewayReport{Name: fmt.Sprint("gateway-", index), Applied: h.machine.State().Number()}
			if index < accuserCount {
				proto.Merge(report, accusation)
			}
			batch.Gateways = append(batch.Gateways, report)
		}
		h.core.ReceiveBatch(batch, h.now)
	}
}

func TestFailedTestReadsQuarantineOnlyWithMostGateways(t *testing.T) {
	for counts, expected := range map[[2]int]bool{{1, 1}: true, {1, 2}: false, {2, 3}: true, {5, 10}: false, {6, 10}: true} {
		h := newServingHarness(t)
		h.repeatGatewayReports(&pb.GatewayReport{FailedTestReads: h.buildFaults(0)}, counts[0], counts[1], 10*time.Second)
		assert.Equal(t, expected, h.getRecord(0).IsQuarantined(), "%d of %d gateways", counts[0], counts[1])
	}
}

func TestWorkerThatServesOnlyAuditsStaysQuarantined(t *testing.T) {
	h := newServingHarness(t)
	accusation := &pb.GatewayReport{FailedTestReads: h.buildFaults(0)}
	h.repeatGatewayReports(accusation, 2, 2, 3*time.Minute)
	h.restartFromCheckpoint()
	h.answerAudits(quarantine.AuditPassed, 3*time.Second)
	h.repeatGatewayReports(accusation, 2, 2, time.Minute)
	require.Contains(t, h.getRecord(0).QuarantineReason(), "test reads of 2 of 2 gateways")
	require.EqualValues(t, 1, h.getRecord(0).QuarantineCount(), "it was released meanwhile")
	h.repeatGatewayReports(nil, 0, 2, 10*time.Second)
	assert.True(t, h.getRecord(0).IsEligible())
}

func TestFailedTestReadsQuarantineAtMostAThirdOfTheFleet(t *testing.T) {
	h := newServingHarness(t)
	h.repeatGatewayReports(&pb.GatewayReport{FailedTestReads: h.buildFaults(0, 1, 2)}, 2, 2, time.Minute)
	assert.Len(t, h.getStatus().GetFaultyWorkers(), 1)
}

func TestRefusedReadsAndUnheldVersionsQuarantineNoWorker(t *testing.T) {
	h := newServingHarness(t)
	id := h.getRecord(0).ID()
	h.repeatGatewayReports(&pb.GatewayReport{
		WorkerFaults:    []*pb.WorkerFault{{Worker: id, Version: 1, Kind: pb.WorkerFaultKind_WORKER_FAULT_KIND_REFUSAL}},
		UnansweredReads: h.buildFaults(0), FailedTestReads: []*pb.WorkerFault{{Worker: id, Version: 2}},
	}, 2, 2, 25*time.Minute)
	assert.Zero(t, h.getRecord(0).QuarantineCount())
}
