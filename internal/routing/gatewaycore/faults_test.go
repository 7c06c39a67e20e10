package gatewaycore_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// runReads returns the faults that are reported after a read every 100 ms for duration.
func (h *coreHarness) runReads(duration time.Duration, isStale bool, outcomes [3]gatewaycore.Outcome) []*pb.WorkerFault {
	for end := h.now + duration; h.now < end; {
		read, request := &readHarness{now: h.now}, newRequest(h.Snapshot(), uint64(h.now))
		request.Stale = isStale
		read.Read = h.Selector().StartRead(request, read, h.now)
		read.runToEnd(func(attempt recordedAttempt) reply { return reply{outcome: outcomes[attempt.worker.ID-1]} })
		h.advanceTime(100 * time.Millisecond)
		h.acknowledge(h.getLastReport().Sequence, h.Snapshot().Number())
	}
	return h.getLastReport().WorkerFaults
}

func TestOnlyPersistentRefusalsOfServedReadsAreFaults(t *testing.T) {
	type outcomes = [3]gatewaycore.Outcome
	fleet, missing := buildFleet(t, 3, 1), gatewaycore.Missing
	assert.Len(t, newServingHarness(fleet).runReads(10*time.Second, false, outcomes{missing}), 1)
	assert.Empty(t, newServingHarness(fleet).runReads(heartbeatInterval, false, outcomes{missing}), "briefly")
	assert.Empty(t, newServingHarness(fleet).runReads(10*time.Second, true, outcomes{missing}), "of a stale gateway")
	assert.Empty(t, newServingHarness(fleet).runReads(10*time.Second, false, outcomes{missing, missing, missing}), "by all replicas")
	assert.Empty(t, newServingHarness(fleet).runReads(10*time.Second, false, outcomes{gatewaycore.Overloaded, gatewaycore.Rejected}), "for valid reasons")
}

func TestWorkerThatIsAlwaysOverloadedIsAudited(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	for len(h.getLastReport().UnansweredReads) == 0 {
		require.Less(t, h.now, time.Minute)
		require.Empty(t, h.runReads(time.Second, false, [3]gatewaycore.Outcome{gatewaycore.Overloaded}))
	}
	assert.EqualValues(t, 1, h.getLastReport().UnansweredReads[0].Worker)
}

func TestCongestedGatewayReportsNoBrokenReadAsAFault(t *testing.T) {
	for throughput, expectedFaultCount := range map[int]int{10e3: 0, 10e6: 2} {
		h := newServingHarness(buildFleet(t, 3, 1))
		read := startRead(h.Selector(), h.Snapshot(), 1, h.now)
		read.finishLast(gatewaycore.Succeeded)
		for range 60 {
			read.ObserveTransfer(throughput, time.Second, 0, h.now)
		}
		for range 60 {
			h.runReads(time.Second, false, [3]gatewaycore.Outcome{gatewaycore.Broken, gatewaycore.Broken})
			h.ProbeFinished(1, true)
			h.ProbeFinished(2, true)
		}
		assert.Len(t, h.getLastReport().WorkerFaults, expectedFaultCount)
	}
}

func TestTricklingWorkerIsAudited(t *testing.T) {
	for throughput, expectedAuditCount := range map[int]int{10: 1, 50e3: 0} {
		h := newServingHarness(buildFleet(t, 3, 1))
		read := startRead(h.Selector(), h.Snapshot(), 1, h.now)
		read.finishLast(gatewaycore.Succeeded)
		read.ObserveTransfer(throughput, time.Second, 1<<20, h.now)
		h.advanceTime(heartbeatInterval)
		assert.Len(t, h.getLastReport().UnansweredReads, expectedAuditCount)
	}
}

func TestFaultOutlastsProbesAndThenExpires(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	require.Len(t, h.runReads(3*time.Second, false, [3]gatewaycore.Outcome{gatewaycore.InvalidProof}), 1)
	h.ProbeFinished(1, true)
	assert.Len(t, h.runReads(50*time.Second, false, [3]gatewaycore.Outcome{}), 1)
	assert.Empty(t, h.runReads(20*time.Second, false, [3]gatewaycore.Outcome{}))
	h.ProbeFinished(1, true)
	assert.Zero(t, h.Selector().EjectedCount())
}

func TestEndOfDeathOrQuarantineDiscardsEvidence(t *testing.T) {
	quarantined := newWorker(1, pb.Liveness_LIVENESS_ALIVE)
	quarantined.Quarantined = true
	for _, excluded := range []*pb.RoutingWorker{quarantined, newWorker(1, pb.Liveness_LIVENESS_DEAD)} {
		h := newServingHarness(buildFleet(t, 3, 1))
		h.runReads(3*time.Second, false, [3]gatewaycore.Outcome{gatewaycore.InvalidProof})
		for _, worker := range []*pb.RoutingWorker{excluded, newWorker(1, pb.Liveness_LIVENESS_ALIVE)} {
			require.Equal(t, 1, h.Selector().EjectedCount())
			_, delta := advanceSnapshot(t, h.Snapshot(), &pb.SnapshotDelta{Workers: []*pb.RoutingWorker{worker}})
			h.deliver(delta)
		}
		assert.Zero(t, h.Selector().EjectedCount())
	}
}

// buildSites puts worker N, one of the three replicas, at site-N.
func buildSites(t *testing.T, firstLiveness pb.Liveness) *snapshot.Snapshot {
	workers := []*pb.RoutingWorker{newWorker(1, firstLiveness), newWorker(2, pb.Liveness_LIVENESS_ALIVE), newWorker(3, pb.Liveness_LIVENESS_ALIVE)}
	for _, worker := range workers {
		worker.Site = fmt.Sprint("site-", worker.Id)
	}
	fleet, _ := advanceSnapshot(t, buildFleet(t, 3, 1), &pb.SnapshotDelta{Workers: workers})
	return fleet
}

// countRemoteAttempts runs 10,000 reads at site-1, with a long-tailed local latency.
func countRemoteAttempts(t *testing.T, fleet *snapshot.Snapshot, remoteDelay time.Duration) (remoteCount int) {
	random, selector := rand.New(rand.NewPCG(7, 7)), gatewaycore.NewSelector(fleet, "site-1")
	for index := range 10000 {
		read := startRead(selector, fleet, random.Uint64(), time.Duration(index)*10*time.Millisecond)
		read.runToEnd(func(attempt recordedAttempt) reply {
			if attempt.worker.ID == 1 {
				return reply{delay: time.Duration(float64(3*time.Millisecond) * math.Exp(random.NormFloat64()))}
			}
			remoteCount++
			return reply{delay: remoteDelay}
		})
		require.NoError(t, read.err)
	}
	t.Logf("%d remote attempts", remoteCount)
	return remoteCount
}

func TestFewRequestsLeaveTheSite(t *testing.T) {
	assert.Less(t, countRemoteAttempts(t, buildSites(t, pb.Liveness_LIVENESS_ALIVE), 90*time.Millisecond), 50)
}

func TestCutOffSiteReadsFromItsSuspectWorker(t *testing.T) {
	assert.Less(t, countRemoteAttempts(t, buildSites(t, pb.Liveness_LIVENESS_SUSPECT), timeline.Never), 50)
}

func TestWorkerThatLacksEveryCopyIsReported(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	isReported := false
	for range 20 {
		for seed := range uint64(20) {
			read := startRead(h.Selector(), h.Snapshot(), seed, h.now)
			if read.listWorkerIDs()[0] == 1 {
				read.finishLast(gatewaycore.Missing)
			}
			read.finishLast(gatewaycore.Succeeded)
			read.Complete(h.now)
		}
		h.acknowledge(h.getLastReport().Sequence, 1)
		h.advanceTime(heartbeatInterval)
		isReported = isReported || len(h.getLastReport().GetUnansweredReads()) > 0
	}
	assert.True(t, isReported)
}
