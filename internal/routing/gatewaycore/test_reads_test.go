package gatewaycore_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func buildProvableChunk(replicas ...uint32) *pb.SnapshotDelta {
	return &pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{{Version: 1, Dataset: "events", End: 1, Size: 1, Replicas: replicas, VisibleFrom: 1, Root: bytes.Repeat([]byte{1}, 32)}}}
}

func newTestReadHarness(t *testing.T) *coreHarness {
	fleet, _ := advanceSnapshot(t, buildFleet(t, 3, 0), buildProvableChunk(1, 2, 3))
	return newServingHarness(fleet)
}

// answerTestReads ends each test of worker 1 after latency with getResult, and passes the others.
// It returns the time at which a report first names a worker, or zero.
func (h *coreHarness) answerTestReads(duration, latency time.Duration, getResult func(index int) gatewaycore.TestResult) (reportedAt time.Duration) {
	index, finishAt := 0, timeline.Never
	for end := h.now + duration; h.now < end; h.advanceTime(heartbeatInterval) {
		heartbeat := &pb.Heartbeat{Number: h.Snapshot().Number(), AcknowledgedSequence: h.getLastReport().Sequence, RequestsTestReads: true}
		h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: heartbeat}}, h.now)
		for _, test := range h.testReads {
			if test.Worker.ID == 1 {
				finishAt = h.now + min(latency, test.Timeout)
			} else {
				h.TestReadFinished(test.Worker.ID, gatewaycore.TestPassed, h.now)
			}
		}
		if h.testReads = nil; h.now >= finishAt {
			h.TestReadFinished(1, getResult(index), h.now)
			index, finishAt = index+1, timeline.Never
		}
		if reportedAt == 0 && len(h.getLastReport().FailedTestReads) > 0 {
			reportedAt = h.now
		}
	}
	return reportedAt
}

// failTests fails the first failedCount of every period tests.
func failTests(failedCount, period int) func(int) gatewaycore.TestResult {
	return func(index int) gatewaycore.TestResult {
		if index%period < failedCount {
			return gatewaycore.TestFailed
		}
		return gatewaycore.TestPassed
	}
}

func TestOnlyAWorkerThatFailsMostTestReadsForTheRepairDelayIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		latency    time.Duration
		getResult  func(int) gatewaycore.TestResult
		isReported bool
	}{
		"refuses all":        {0, failTests(1, 1), true},
		"hangs or trickles":  {time.Hour, failTests(1, 1), true},
		"serves one in 40 s": {0, failTests(19, 20), true},
		"serves a third":     {0, failTests(2, 3), true},
		"fails for 100 s":    {0, failTests(50, 1000), false},
		"answers after 40 s": {40 * time.Second, failTests(0, 1), false},
		"is unreachable or busy with the gateway's reads": {0, func(int) gatewaycore.TestResult { return gatewaycore.TestNotMade }, false},
	} {
		reportedAt := newTestReadHarness(t).answerTestReads(10*time.Minute, test.latency, test.getResult)
		if assert.Equal(t, test.isReported, reportedAt > 0, name) && test.isReported {
			assert.InDelta(t, 135, reportedAt.Seconds(), 15, name)
		}
	}
}

func TestWorkerThatFailsHalfOfItsTestReadsIsReported(t *testing.T) {
	assert.Positive(t, newTestReadHarness(t).answerTestReads(time.Hour, 0, failTests(1, 2)), "no report names the worker")
}

func TestReportedWorkerIsTestedUntilItRecovers(t *testing.T) {
	h := newTestReadHarness(t)
	h.answerTestReads(time.Hour, 0, failTests(1, 1))
	require.Len(t, h.getLastReport().FailedTestReads, 1)
	h.answerTestReads(6*heartbeatInterval, 0, failTests(0, 1))
	assert.Empty(t, h.getLastReport().FailedTestReads)
}

func TestUnlistedCopyIsNotTested(t *testing.T) {
	h := newTestReadHarness(t)
	h.answerTestReads(time.Minute, 0, failTests(1, 1))
	_, delta := advanceSnapshot(t, h.Snapshot(), buildProvableChunk(2, 3))
	h.deliver(delta)
	assert.Zero(t, h.answerTestReads(10*time.Minute, 0, failTests(1, 1)))
}
