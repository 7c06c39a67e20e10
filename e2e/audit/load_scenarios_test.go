package audit

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const lightQueriesPerSecond = 30

var (
	queryRate   = flag.Float64("rate", 0, "open-loop queries a second. It enables all load scenarios, and the rules that depend on the machine's speed")
	gatewayCPUs = flag.String("gateway-cpus", "", "the CPU list that taskset gives to all gateways under load. The scenario overload needs it")
)

type loadScenario struct {
	name         string
	injectFaults func(*cluster, *rand.Rand)
	// isDefault runs it without -rate. isOverload means that -rate exceeds the capacity of -gateway-cpus.
	isDefault, isOverload bool
}

var loadScenarios = []loadScenario{
	{name: "silences", isDefault: true, injectFaults: func(c *cluster, _ *rand.Rand) {
		c.repeatOutage(func(duration time.Duration) { c.silenceNodes(duration, c.workers...) })
	}},
	{name: "pauses", injectFaults: func(c *cluster, _ *rand.Rand) {
		c.repeatOutage(func(duration time.Duration) { c.injectFault(faultPause, duration, c.workers...) })
	}},
	{name: "overload", isOverload: true, injectFaults: func(c *cluster, _ *rand.Rand) { sleepFor(c.ctx, 4*loadMaxQuery) }},
}

// repeatOutage injects two outages that a query can outlast. The second meets the backlog of the first.
func (c *cluster) repeatOutage(injectOutage func(time.Duration)) {
	for range 2 {
		sleepFor(c.ctx, 3*time.Second)
		injectOutage(13 * heartbeatInterval)
	}
	sleepFor(c.ctx, 6*time.Second)
}

// The runs are sequential, so that none takes the CPU of another.
func TestPromisesHoldUnderOpenLoopLoad(t *testing.T) {
	prepareBinary(t)
	for _, scenario := range loadScenarios {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(scenario.name, " ", seed), func(t *testing.T) { auditLoad(t, scenario, seed) })
		}
	}
}

func auditLoad(t *testing.T, scenario loadScenario, seed uint64) {
	if *queryRate == 0 && !scenario.isDefault {
		t.Skip("the scenario needs -rate")
	}
	if scenario.isOverload && *gatewayCPUs == "" {
		t.Skip("the scenario needs -gateway-cpus")
	}
	h := recordLoad(t, seed, cmp.Or(*queryRate, lightQueriesPerSecond), scenario.injectFaults)
	saveHistory(t, h)
	t.Log(formatLoadReport(h))
	result := checkHistory(h)
	if *queryRate > 0 {
		result.checkService(scenario.isOverload)
	}
	reportViolations(t, result)
}
