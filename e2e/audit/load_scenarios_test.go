package audit

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const lightQueriesPerSecond = 30

var (
	queryRate          = flag.Float64("rate", 0, "open-loop queries a second. It enables all load scenarios, and the rules that depend on the machine's speed")
	enforcesSpeedRules = flag.Bool("speed-rules", true, "false only logs violations of the rules that depend on the machine's speed")
	keepsAgreement     = flag.Bool("agreement", false, "engine queries require agreement also in surge, restarts and partitions, and may then fail without two healthy replicas")
	gatewayCPUs        = flag.String("gateway-cpus", "", "the CPU list that taskset gives to all gateways under load. The scenario overload needs it")
)

type loadScenario struct {
	name         string
	injectFaults func(*cluster, *rand.Rand)
	// prepare is optional, and precedes the load.
	prepare func(*cluster)
	// isDefault runs it without -rate.
	isDefault, needsGatewayCPUs bool
}

var loadScenarios = []loadScenario{
	{name: "silences", isDefault: true, injectFaults: func(c *cluster, _ *rand.Rand) {
		c.repeatOutage(func(duration time.Duration) { c.silenceNodes(duration, c.workers...) })
	}},
	{name: "pauses", injectFaults: func(c *cluster, _ *rand.Rand) {
		c.repeatOutage(func(duration time.Duration) { c.injectFault(faultPause, duration, c.workers...) })
	}},
	// -rate must exceed the capacity of -gateway-cpus.
	{name: "overload", needsGatewayCPUs: true, injectFaults: func(c *cluster, _ *rand.Rand) {
		c.recordOverload(func() { sleepFor(c.ctx, 4*loadMaxQuery) })
	}},
	{name: "surge", needsGatewayCPUs: true, prepare: (*cluster).skipAgreement, injectFaults: (*cluster).injectSurge},
	{name: "flood", needsGatewayCPUs: true, injectFaults: (*cluster).injectFlood},
	{name: "downloads", needsGatewayCPUs: true, prepare: (*cluster).publishLargeChunk, injectFaults: (*cluster).injectDownloads},
	{name: "restarts", prepare: (*cluster).skipAgreement, injectFaults: (*cluster).injectRestarts},
	{name: "partitions", prepare: (*cluster).skipAgreement, injectFaults: (*cluster).injectPartitions},
	{name: "stalls", injectFaults: (*cluster).injectStalls},
}

// skipAgreement is for scenarios that demand an answer from a chunk's last healthy replica. Agreement needs two.
func (c *cluster) skipAgreement() { c.skipsAgreement = true }

func (c *cluster) recordOverload(run func()) {
	start := c.getTime()
	run()
	c.updateHistory(func(h *history) { h.Overload = interval{start, c.getTime()} })
}

func (c *cluster) drawWorkers(random *rand.Rand, count int) (workers []*node) {
	for _, index := range random.Perm(len(c.workers))[:count] {
		workers = append(workers, c.workers[index])
	}
	return workers
}

// injectSurge multiplies the load by eight, while two workers and the leader are killed. Refusals must end with the surge.
func (c *cluster) injectSurge(random *rand.Rand) {
	sleepFor(c.ctx, goodputWindow)
	c.recordOverload(func() {
		ctx, cancel := context.WithTimeout(c.ctx, 3*goodputWindow)
		defer cancel()
		queryRandom := forkRandom(random)
		c.readers.Go(func() { c.runOpenLoop(ctx, queryRandom, 7**queryRate, false) })
		sleepFor(ctx, drawDuration(random))
		c.injectFault(faultKill, drawDuration(random), append(c.drawWorkers(random, replicaFloor-1), c.findLeader())...)
		<-ctx.Done()
	})
	sleepFor(c.ctx, loadMaxQuery)
}

// injectFlood sends 15 times the load from a second address, for longer than a gateway treats as a burst.
func (c *cluster) injectFlood(random *rand.Rand) {
	c.updateHistory(func(h *history) { h.HasFlood = true })
	c.recordOverload(func() {
		ctx, cancel := context.WithTimeout(c.ctx, 4*loadMaxQuery)
		defer cancel()
		c.readers.Go(func() { c.runOpenLoop(ctx, random, 15**queryRate, true) })
		<-ctx.Done()
	})
}

// injectRestarts kills or silences fewer workers than the floor, so that no query may fail. Then it kills all of them twice.
func (c *cluster) injectRestarts(random *rand.Rand) {
	for _, kind := range shuffleKinds(random, faultKill, faultKill, faultKill, faultKill, faultPause, faultDrop, faultEmptyDisk) {
		sleepFor(c.ctx, 2*recoveryTime)
		switch workers := c.drawWorkers(random, replicaFloor-1); kind {
		case faultDrop:
			c.silenceNodes(drawDuration(random), workers...)
		case faultEmptyDisk:
			c.injectFault(kind, drawDuration(random)/10, workers...)
		default:
			c.injectFault(kind, drawDuration(random)>>random.IntN(6), append(workers, c.findLeader())...)
		}
	}
	for range 2 {
		sleepFor(c.ctx, 2*recoveryTime)
		c.injectFault(faultKill, drawDuration(random)/2, c.workers...)
	}
	sleepFor(c.ctx, 3*recoveryTime)
}

// injectPartitions silences half of the workers at a time. Queries that wait for them must not fail those of other chunks.
func (c *cluster) injectPartitions(random *rand.Rand) {
	for _, kind := range shuffleKinds(random, faultPause, faultPause, faultDrop, faultDrop) {
		sleepFor(c.ctx, 2*recoveryTime)
		if workers, duration := c.drawWorkers(random, loadWorkerCount/2), 2*time.Second+drawDuration(random); kind == faultDrop {
			c.silenceNodes(duration, workers...)
		} else {
			c.injectFault(kind, duration, workers...)
		}
	}
	sleepFor(c.ctx, 3*recoveryTime)
}

// injectStalls delays queries without a lack of CPU: clients stop reading, and gateways are paused. Neither is a reason to refuse later queries.
func (c *cluster) injectStalls(random *rand.Rand) {
	const slowReadCount, pauseCount = 600, 8
	for range slowReadCount {
		r := &read{Gateway: c.gateways[0].Name, To: datasetKeys}
		c.readers.Go(func() { c.readRows(r, loadMaxQuery*6/10) })
		sleepFor(c.ctx, 20*time.Millisecond)
	}
	for range pauseCount {
		sleepFor(c.ctx, 2*recoveryTime)
		c.injectFault(faultPause, drawDuration(random)>>(1+random.IntN(4)), c.gateways[1+random.IntN(gatewayCount-1)])
	}
	sleepFor(c.ctx, 2*recoveryTime)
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
	if scenario.needsGatewayCPUs && *gatewayCPUs == "" {
		t.Skip("the scenario needs -gateway-cpus")
	}
	h := recordLoad(t, seed, cmp.Or(*queryRate, lightQueriesPerSecond), scenario)
	encoded := saveHistory(t, h)
	t.Log(formatLoadReport(h))
	result := checkHistory(h)
	if !*enforcesSpeedRules {
		logSpeedViolations(t, h)
	} else if *queryRate > 0 {
		result.checkLoadRules()
	}
	reportViolations(t, result)
	if !t.Failed() {
		requireLoadMutationsAreDetected(t, encoded)
	}
}

func logSpeedViolations(t *testing.T, h *history) {
	result := checkHistory(h)
	clear(result.violations)
	result.checkLoadRules()
	for rule, messages := range result.violations {
		// .ci/open-loop searches for the prefix.
		t.Logf("speed rule: %d violations of %q, the first: %.1500s", len(messages), rule, messages[0])
	}
}
