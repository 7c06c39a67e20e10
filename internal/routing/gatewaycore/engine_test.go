package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

func TestEngineReadOutlastsARollingRestart(t *testing.T) {
	const computeTime = 50 * time.Second
	outages := []struct{ start, end time.Duration }{{7 * time.Second, 42 * time.Second}, {44 * time.Second, 46 * time.Second}, {48 * time.Second, 50 * time.Second}}
	fleet := buildFleet(t, 3, 1)
	for name, outcome := range map[string]gatewaycore.Outcome{"workers": gatewaycore.Unreachable, "engines": gatewaycore.Missing} {
		for seed := range uint64(10) {
			h, request := &readHarness{}, newRequest(fleet, seed)
			request.Engine = true
			h.Read = gatewaycore.NewSelector(fleet, "").StartRead(request, h, 0)
			h.runToEnd(func(attempt recordedAttempt) reply {
				if outage := outages[attempt.worker.ID-1]; attempt.startedAt < outage.end {
					return reply{outcome, max(outage.start-attempt.startedAt, 0)}
				}
				return reply{gatewaycore.Succeeded, computeTime}
			})
			assert.NoError(t, h.err, "restart of the %s, seed %d", name, seed)
		}
	}
}

func TestEngineReadOutlastsRestartsAtEqualIntervals(t *testing.T) {
	const computeTime = 50 * time.Second
	fleet := buildFleet(t, 3, 1)
	for restartInterval := time.Second; restartInterval <= 15*time.Second; restartInterval += time.Second {
		h, request := &readHarness{}, newRequest(fleet, 0)
		request.Engine = true
		h.Read = gatewaycore.NewSelector(fleet, "").StartRead(request, h, 0)
		// Each engine restarts once, in the order of the attempts, and is available again at once.
		hasRestarted := map[uint32]bool{}
		h.runToEnd(func(attempt recordedAttempt) reply {
			if hasRestarted[attempt.worker.ID] {
				return reply{gatewaycore.Succeeded, computeTime}
			}
			hasRestarted[attempt.worker.ID] = true
			return reply{gatewaycore.Missing, time.Duration(len(hasRestarted))*restartInterval - attempt.startedAt}
		})
		assert.NoError(t, h.err, "no restarted engine was retried: restartInterval %s", restartInterval)
	}
}

func TestSilentEngineDoesNotPreventTheRetryOfOthers(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	for _, outcome := range []gatewaycore.Outcome{gatewaycore.Missing, gatewaycore.Unreachable} {
		for _, outageEnd := range []time.Duration{time.Second, 20 * time.Second, 2 * time.Minute} {
			for seed := range uint64(10) {
				h, request := &readHarness{}, newRequest(fleet, seed)
				request.Engine, request.Deadline = true, 30*time.Minute
				h.Read = gatewaycore.NewSelector(fleet, "").StartRead(request, h, 0)
				hasFailed := map[uint32]bool{}
				h.runToEnd(func(attempt recordedAttempt) reply {
					if attempt.worker.ID == 1 {
						return reply{gatewaycore.Succeeded, time.Hour}
					}
					if hasFailed[attempt.worker.ID] && attempt.startedAt >= outageEnd {
						return reply{gatewaycore.Succeeded, time.Second}
					}
					hasFailed[attempt.worker.ID] = true
					return reply{outcome, time.Second}
				})
				assert.NoError(t, h.err, "outcome %v, outageEnd %s, seed %d", outcome, outageEnd, seed)
				assert.Less(t, h.now, 2*outageEnd+30*time.Second)
			}
		}
	}
}

func TestAttemptsOfAQueryThatCrashesEnginesAreBounded(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	for crashTime := time.Second; crashTime <= time.Minute; crashTime += time.Second {
		for _, hasSilentEngine := range []bool{false, true} {
			h, request := &readHarness{}, newRequest(fleet, 0)
			request.Engine, request.Deadline = true, 30*time.Minute
			h.Read = gatewaycore.NewSelector(fleet, "").StartRead(request, h, 0)
			h.runToEnd(func(attempt recordedAttempt) reply {
				if hasSilentEngine && attempt.worker.ID == 1 {
					return reply{gatewaycore.Succeeded, time.Hour}
				}
				return reply{gatewaycore.Missing, crashTime}
			})
			if hasSilentEngine {
				assert.ErrorIs(t, h.err, gatewaycore.ErrDeadline)
				assert.LessOrEqual(t, len(h.attempts), 21, crashTime)
			} else {
				assert.ErrorIs(t, h.err, gatewaycore.ErrNoReplica)
				assert.Len(t, h.attempts, 6, crashTime)
			}
		}
	}
}
