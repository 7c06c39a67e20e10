package gatewaycore_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// measureReportedShare returns the share of an hour's reports that name a worker.
func measureReportedShare(t *testing.T, isFailure func(workerID uint32) bool) float64 {
	h := newTestReadHarness(t)
	var reportCount, namingCount float64
	for end := h.now + time.Hour; h.now < end; h.advanceTime(heartbeatInterval) {
		heartbeat := &pb.Heartbeat{Number: h.Snapshot().Number(), AcknowledgedSequence: h.getLastReport().Sequence, RequestsTestReads: true}
		h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: heartbeat}}, h.now)
		for _, test := range h.testReads {
			result := gatewaycore.TestPassed
			if isFailure(test.Worker.ID) {
				result = gatewaycore.TestFailed
			}
			h.TestReadFinished(test.Worker.ID, result, h.now)
		}
		h.testReads, reportCount = nil, reportCount+1
		if len(h.getLastReport().FailedTestReads) > 0 {
			namingCount++
		}
	}
	return namingCount / reportCount
}

func TestWorkerThatFailsARandomHalfOfItsTestReadsStaysReported(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	assert.Greater(t, measureReportedShare(t, func(workerID uint32) bool { return workerID == 1 && random.IntN(2) == 0 }), 0.7)
}

func TestWorkerOnALossyLinkIsNotReported(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	assert.Zero(t, measureReportedShare(t, func(workerID uint32) bool { return workerID == 1 && random.IntN(10) == 0 }))
}

func TestGatewayThatLosesHalfOfAllTestReadsReportsNoWorker(t *testing.T) {
	testCounts := map[uint32]int{}
	assert.Zero(t, measureReportedShare(t, func(workerID uint32) bool {
		testCounts[workerID]++
		return testCounts[workerID]%2 == 1
	}))
}
