package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// runEngineReads starts readCount reads together. It returns the time of each answer, and the number of attempts.
func runEngineReads(t *testing.T, fleet *snapshot.Snapshot, selector *gatewaycore.Selector, readCount int, getComputeTime func(index int, attempt recordedAttempt) time.Duration) (answerTimes []time.Duration, attemptCount int) {
	reads, answerTimes := make([]*readHarness, readCount), make([]time.Duration, readCount)
	for index := range reads {
		request := newRequest(fleet, uint64(index))
		request.Engine, request.Deadline = true, fleet.Settings().MaxQueryDuration
		reads[index] = &readHarness{}
		reads[index].Read = selector.StartRead(request, reads[index], 0)
	}
	for now := time.Duration(0); now <= fleet.Settings().MaxQueryDuration; now += time.Second {
		for index, h := range reads {
			h.now = now
			for number, attempt := range h.attempts {
				if answerTimes[index] == 0 && now >= attempt.startedAt+getComputeTime(index, attempt) && h.finish(number, gatewaycore.Succeeded) {
					h.Complete(now)
					answerTimes[index], attemptCount = now, attemptCount+len(h.attempts)
				}
			}
			h.Tick(now)
			require.NoError(t, h.err)
		}
	}
	return answerTimes, attemptCount
}

func TestSlowEnginesGetDuplicatesOfOneReadForEachWorker(t *testing.T) {
	const readCount, workerCount = 30, 3
	fleet := buildFleet(t, workerCount, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	// The second round shows that the first has released its permits.
	for range 2 {
		_, attemptCount := runEngineReads(t, fleet, selector, readCount, func(int, recordedAttempt) time.Duration { return time.Minute })
		assert.Equal(t, readCount+workerCount*(workerCount-1), attemptCount)
	}
}

func TestOneDuplicateReleasesAllReadsOfHangingEngines(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	for hangingCount := range uint32(3) {
		answerTimes, _ := runEngineReads(t, fleet, gatewaycore.NewSelector(fleet, ""), 300, func(_ int, attempt recordedAttempt) time.Duration {
			if attempt.worker.ID <= hangingCount {
				return time.Hour
			}
			return time.Second
		})
		for _, answerTime := range answerTimes {
			require.LessOrEqual(t, answerTime, time.Second+time.Duration(2*hangingCount)*fleet.Settings().SilenceTimeout(), "hangingCount=%d", hangingCount)
		}
	}
}

func TestLongEngineReadsDelayTheDuplicateOfAnotherByAtMostHalfOfItsTime(t *testing.T) {
	const readCount = 30
	fleet := buildFleet(t, 3, 1)
	maxQueryDuration := fleet.Settings().MaxQueryDuration
	answerTimes, _ := runEngineReads(t, fleet, gatewaycore.NewSelector(fleet, ""), readCount, func(index int, attempt recordedAttempt) time.Duration {
		switch {
		case index < readCount-1:
			return maxQueryDuration * 9 / 10
		case attempt.startedAt == 0:
			return time.Hour
		}
		return time.Second
	})
	assert.LessOrEqual(t, answerTimes[readCount-1], maxQueryDuration/2+fleet.Settings().SilenceTimeout())
}

func TestEngineReadWithoutAnotherReplicaDelaysNoDuplicate(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	for id := range uint32(3) {
		h, request := &readHarness{}, newRequest(fleet, 0)
		request.Engine, request.IsEligible = true, func(worker *snapshot.Worker) bool { return worker.ID == id+1 }
		h.Read = selector.StartRead(request, h, 0)
		h.Tick(h.NextDeadline())
		require.Len(t, h.attempts, 1)
	}
	answerTimes, _ := runEngineReads(t, fleet, selector, 1, func(_ int, attempt recordedAttempt) time.Duration {
		if attempt.startedAt == 0 {
			return time.Hour
		}
		return time.Second
	})
	assert.Equal(t, fleet.Settings().SilenceTimeout()+time.Second, answerTimes[0])
}

// completeRead lets the worker with workerID answer a new read at once.
func completeRead(t *testing.T, fleet *snapshot.Snapshot, selector *gatewaycore.Selector, workerID uint32, isEngine bool, now time.Duration) {
	h, request := &readHarness{now: now}, newRequest(fleet, 0)
	request.Engine, request.IsEligible = isEngine, func(worker *snapshot.Worker) bool { return worker.ID == workerID }
	h.Read = selector.StartRead(request, h, now)
	require.True(t, h.finish(0, gatewaycore.Succeeded))
	h.Complete(now)
}

func TestOtherAnswersOfAWorkerDoNotDelayTheDuplicatesOfItsHangingReads(t *testing.T) {
	for name, isEngine := range map[string]bool{"row reads": false, "engine reads": true} {
		t.Run(name, func(t *testing.T) {
			const hangingID = 1
			fleet := buildFleet(t, 3, 1)
			selector, now := gatewaycore.NewSelector(fleet, ""), fleet.Settings().SilenceTimeout()
			startHangingReads := func(startedAt time.Duration) (reads []*readHarness) {
				for seed := range uint64(30) {
					h, request := &readHarness{}, newRequest(fleet, seed)
					request.Engine, request.Deadline = true, fleet.Settings().MaxQueryDuration
					if h.Read = selector.StartRead(request, h, startedAt); h.attempts[0].worker.ID == hangingID {
						reads = append(reads, h)
					}
				}
				require.Greater(t, len(reads), 2)
				return reads
			}
			countDuplicates := func(reads []*readHarness) (duplicateCount int) {
				for _, h := range reads {
					h.now = h.NextDeadline()
					h.Tick(h.now)
					duplicateCount += len(h.attempts) - 1
				}
				return duplicateCount
			}
			reads, laterReads := startHangingReads(0), startHangingReads(now)
			require.Equal(t, 1, countDuplicates(reads))
			require.True(t, reads[0].finish(1, gatewaycore.Succeeded))
			completeRead(t, fleet, selector, hangingID, isEngine, now)
			assert.Equal(t, len(reads)-1, countDuplicates(reads[1:]))
			// Only an answer of the engine makes its later reads wait for the permit again.
			expectedCount := len(laterReads)
			if isEngine {
				expectedCount = 1
			}
			assert.Equal(t, expectedCount, countDuplicates(laterReads))
		})
	}
}

func TestLongEngineReadsOutlastAHangingEngine(t *testing.T) {
	testenv.ExpectFailure(t, "the query deadline passed")
	fleet := buildFleet(t, 3, 1)
	answerTimes, _ := runEngineReads(t, fleet, gatewaycore.NewSelector(fleet, ""), 30, func(_ int, attempt recordedAttempt) time.Duration {
		if attempt.worker.ID == 1 {
			return time.Hour
		}
		return fleet.Settings().MaxQueryDuration * 6 / 10
	})
	assert.NotContains(t, answerTimes, time.Duration(0))
}
