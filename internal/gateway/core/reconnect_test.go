package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

func TestReconnectedWorkerIsRetriedOnceAndAtOnce(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	read := startRead(gatewaycore.NewSelector(fleet), fleet, 0, 0)
	for range 3 {
		read.finishLast(gatewaycore.Unreachable)
	}
	read.RetryWorker(fleet.Worker(2), 0)
	read.RetryWorker(fleet.Worker(2), 0)
	require.Equal(t, []uint32{2}, read.listWorkerIDs()[3:])
	assert.True(t, read.finish(3, gatewaycore.Succeeded))
	read.RetryWorker(fleet.Worker(1), 0)
	assert.Len(t, read.attempts, 4)
}

func TestOnlyUnreachableReplicasAreAwaited(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	for outcome, isPostponed := range map[gatewaycore.Outcome]bool{gatewaycore.Unreachable: true, gatewaycore.Overloaded: false, gatewaycore.Broken: false} {
		read := startRead(gatewaycore.NewSelector(fleet), fleet, 0, 0)
		read.finishLast(outcome)
		read.finishLast(gatewaycore.Unreachable)
		read.finishLast(gatewaycore.Unreachable)
		read.AwaitReconnect(0)
		assert.Equal(t, isPostponed, read.NextDeadline() >= fleet.Settings().HeartbeatInterval/2, "outcome %d", outcome)
	}
}

func TestReadPrefersAConnectedReplicaAndStillTriesAll(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	for seed := range uint64(50) {
		read, request := new(readHarness), newRequest(fleet, seed)
		request.IsConnected = func(worker *snapshot.Worker) bool { return worker.ID == 2 }
		read.Read = gatewaycore.NewSelector(fleet).StartRead(request, read, 0)
		read.runToEnd(func(recordedAttempt) reply { return reply{outcome: gatewaycore.Missing} })
		assert.EqualValues(t, 2, read.listWorkerIDs()[0])
		assert.Len(t, read.attempts, 3)
	}
}

func TestOwnPauseDoesNotShortenTheRetryPeriod(t *testing.T) {
	const pause = 10 * time.Second
	for name, answerCount := range map[string]int{"during an attempt": 2, "during the backoff": 3} {
		fleet := buildFleet(t, 3, 1)
		read := startRead(gatewaycore.NewSelector(fleet), fleet, 0, 0)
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

func TestBypassIsPostponedForAtMostThreeHeartbeats(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet)
	// A backlog has used up the hedge budget.
	for range 100 {
		startRead(selector, fleet, 0, 0).Tick(selector.HedgeDelay())
	}
	read := startRead(selector, fleet, 0, 0)
	startRead(selector, fleet, 0, 0).Tick(selector.HedgeDelay())
	for len(read.attempts) == 1 {
		read.now = read.NextDeadline()
		read.PostponeBypass(read.now)
		read.Tick(read.now)
	}
	assert.Equal(t, 3*fleet.Settings().HeartbeatInterval, read.now)
}
