package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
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
