package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// The 5,000 queries that a mild excess has accumulated are refused together. At the full rate, that takes under 3 s.
func TestBacklogIsRefusedAtTheFullRate(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		queries := new(workload)
		s.sendLoad(queries, capacity*6/5, 40*time.Second)
		s.queries.Wait()
		assert.Less(t, slices.Max(queries.refusalWaits), maxMildDelay+3*time.Second)
	})
}

func TestRatesFollowTheCPUShare(t *testing.T) {
	for name, test := range map[string]struct {
		sleepTime, cpuTime time.Duration
		expectedShare      float64
	}{
		"idle":                {sampleInterval, 0, 1},
		"saturated":           {10 * sampleInterval, 10 * sampleInterval, 1},
		"several processors":  {10 * sampleInterval, 40 * sampleInterval, 1},
		"quota of 5 per cent": {10 * sampleInterval, sampleInterval / 2, 0.05},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const refusalCount = 5000
				gate := NewGate(1, defaultQueueTimeout)
				// A long pause of the process must have no lasting effect.
				gate.backpressure.observeSleep(time.Hour, 0)
				for range 200 {
					gate.backpressure.observeSleep(test.sleepTime, test.cpuTime)
				}
				gate.backpressure.adjustRates(0)
				startedAt := time.Now()
				for range refusalCount {
					gate.AwaitRefusal(t.Context())
				}
				// The buckets hold the tokens of half a second.
				refusalRate := refusalCount / (time.Since(startedAt).Seconds() + 0.5)
				assert.InEpsilon(t, test.expectedShare*(promptRefusalRate+delayedRefusalRate), refusalRate, 0.02)
				assert.EqualValues(t, connectionRate, gate.backpressure.connections.Limit())
			})
		})
	}
}

// One client's flood on persistent connections must not throttle the new connections of the others.
func TestCPUQuotaDoesNotLowerTheRateOfConnections(t *testing.T) {
	const answersPerSecond = 1200
	backpressure := newBackpressure(1)
	for range 200 {
		backpressure.observeSleep(10*sampleInterval, sampleInterval)
	}
	backpressure.adjustRates(answersPerSecond)
	assert.EqualValues(t, connectionRate, backpressure.connections.Limit())
}
