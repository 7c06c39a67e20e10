package gatewaycore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestBudgetLimitsEarlyRoundsButNoFailover(t *testing.T) {
	const readCount = 1000
	fleet := buildFleet(t, 3, 1)
	selector, earlyCount := gatewaycore.NewSelector(fleet, ""), 0
	for seed := range uint64(readCount) {
		read := startRead(selector, fleet, seed, 0)
		for range 3 {
			read.finishLast(gatewaycore.Unreachable)
		}
		require.ElementsMatch(t, []uint32{1, 2, 3}, read.listWorkerIDs())
		read.advanceTo(heartbeatInterval / 8)
		if len(read.attempts) > 3 {
			earlyCount++
		}
		require.GreaterOrEqual(t, read.runToEnd(func(recordedAttempt) reply { return reply{} }), 3)
	}
	assert.InDelta(t, 32+readCount*9/100, earlyCount, 40)
}

func TestReadPrefersAConnectedReplicaAndStillTriesAll(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	for seed := range uint64(50) {
		read, request := new(readHarness), newRequest(fleet, seed)
		request.IsConnected = func(worker *snapshot.Worker) bool { return worker.ID == 2 }
		read.Read = gatewaycore.NewSelector(fleet, "").StartRead(request, read, 0)
		read.runToEnd(func(recordedAttempt) reply { return reply{outcome: gatewaycore.Missing} })
		assert.EqualValues(t, 2, read.listWorkerIDs()[0])
		assert.Len(t, read.attempts, 3)
	}
}

func TestOwnPauseDoesNotShortenTheRetryPeriod(t *testing.T) {
	const pause = 10 * time.Second
	for name, answerCount := range map[string]int{"during an attempt": 2, "during the backoff": 3} {
		fleet := buildFleet(t, 3, 1)
		read := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, 0)
		for range answerCount {
			read.finishLast(gatewaycore.Overloaded)
		}
		read.now = pause
		read.finishLast(gatewaycore.Overloaded)
		read.Tick(read.now)
		read.runToEnd(func(recordedAttempt) reply { return reply{outcome: gatewaycore.Overloaded} })
		require.ErrorIs(t, read.err, gatewaycore.ErrNoReplica, name)
		assert.InDelta(t, pause+3*fleet.Settings().HeartbeatInterval, read.now, float64(time.Second), name)
	}
}

func TestReadAheadDoesNotShortenTheRetryPeriod(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	read := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, 0)
	read.finishLast(gatewaycore.Overloaded)
	read.finishLast(gatewaycore.Overloaded)
	read.finishLast(gatewaycore.Succeeded)
	read.now = time.Minute
	read.StartTransfer(read.now)
	read.FailTransfer(gatewaycore.Broken, false, read.now)
	assert.Equal(t, 3, read.runToEnd(func(recordedAttempt) reply { return reply{} }))
}

func TestStallingWorkerDoesNotShortenTheRetryPeriod(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	read, overloadCount := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, 0), 0
	// Workers 1 and 2 send a header and stall. Worker 3 is overloaded ten times.
	chooseReply := func(attempt recordedAttempt) reply {
		if attempt.worker.ID == 3 && overloadCount < 10 {
			overloadCount++
			return reply{outcome: gatewaycore.Overloaded}
		}
		return reply{}
	}
	for {
		winner := read.runToEnd(chooseReply)
		require.NoError(t, read.err)
		if read.attempts[winner].worker.ID == 3 {
			break
		}
		read.now += read.StallTimeout()
		read.FailTransfer(gatewaycore.Broken, false, read.now)
	}
	assert.Less(t, read.now, 9*heartbeatInterval)
}

func TestSlowFailuresDoNotShortenTheRetryPeriod(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	read := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, 0)
	read.runToEnd(func(recordedAttempt) reply { return reply{gatewaycore.Overloaded, 90 * time.Millisecond} })
	require.ErrorIs(t, read.err, gatewaycore.ErrNoReplica)
	assert.GreaterOrEqual(t, read.now-time.Duration(len(read.attempts))*90*time.Millisecond, 3*heartbeatInterval)
}

// runWithOnlyWorker finishes the read while every worker but id is unreachable.
func (h *readHarness) runWithOnlyWorker(id uint32) {
	h.runToEnd(func(attempt recordedAttempt) reply {
		if attempt.worker.ID == id {
			return reply{}
		}
		return reply{outcome: gatewaycore.Unreachable}
	})
}

func TestProgressEndsEveryExclusionButThatOfAForger(t *testing.T) {
	for outcome, expectedErr := range map[gatewaycore.Outcome]error{gatewaycore.Missing: nil, gatewaycore.Rejected: nil, gatewaycore.InvalidProof: gatewaycore.ErrNoReplica} {
		fleet := buildFleet(t, 3, 1)
		read := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, 0)
		read.finishLast(outcome)
		read.finishLast(gatewaycore.Succeeded)
		read.FailTransfer(gatewaycore.Broken, true, read.now)
		read.runWithOnlyWorker(read.attempts[0].worker.ID)
		assert.ErrorIs(t, read.err, expectedErr, "outcome %d", outcome)
	}
}

func TestWaitingReadUsesAnExcludedWorkerThatIsListedAgain(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	read := startRead(selector, fleet, 0, 0)
	read.finishLast(gatewaycore.Missing)
	read.finishLast(gatewaycore.Unreachable)
	read.finishLast(gatewaycore.Unreachable)
	ids := read.listWorkerIDs()
	for _, replicas := range [][]uint32{ids[1:], ids} {
		chunk := &pb.RoutingChunk{Version: 1, Dataset: "events", End: 1, Replicas: slices.Sorted(slices.Values(replicas)), VisibleFrom: 1}
		fleet, _ = advanceSnapshot(t, fleet, &pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{chunk}})
		selector.SetSnapshot(fleet)
		read.ObserveSnapshot(read.now)
	}
	read.runWithOnlyWorker(ids[0])
	assert.NoError(t, read.err)
}
