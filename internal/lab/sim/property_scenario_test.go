package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const (
	// meanChunkSize is the unit of capacities and budgets. It is small, so that
	// sizes often fit exactly.
	meanChunkSize = 1000
	// maxStallTime is the time within which a cluster must converge or finish a change.
	maxStallTime = 5 * time.Minute
)

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// drawBetween returns a uniform value in [low, high].
func drawBetween[T int | int64 | time.Duration](random *rand.Rand, low, high T) T {
	return low + T(random.Int64N(int64(high-low)+1))
}

// scenarioGenerator writes the text of a random scenario.
type scenarioGenerator struct {
	random *rand.Rand
	text   strings.Builder

	// isSatisfiable selects limits that a healthy replica can always meet: workers
	// have no query capacity, and a scan has time to spare for every failover.
	isSatisfiable bool

	heartbeat, duration    time.Duration
	workerCount, siteCount int
	capacity               int64
	// chunkCounts is a lower bound of each dataset's chunks at the current event.
	chunkCounts []int
}

// drawScenario returns a scenario file and the random part of its message delay.
func drawScenario(random *rand.Rand, seed uint64, isSatisfiable bool) (text string, maxMessageDelay time.Duration) {
	g := &scenarioGenerator{random: random, isSatisfiable: isSatisfiable, heartbeat: drawItem(random, 200*time.Millisecond, 400*time.Millisecond)}
	g.duration = g.drawHeartbeats(15, 50)
	cycle := g.heartbeat / drawItem[time.Duration](random, 1, 2, 2, 4)
	maxQueryDuration := g.drawHeartbeats(4, 10)
	longDuration := maxQueryDuration * 9 / 10
	if isSatisfiable {
		maxQueryDuration += 12 * g.heartbeat
	}
	g.addLine("seed: %d\nduration: %s\nsettle: %s", seed, g.duration, 12*maxStallTime)
	g.addLine("config: {cycle: %s, heartbeat_interval: %s, repair_delay: %s, grace_window: %s, max_query_duration: %s, origin_budget: %dB/s}",
		cycle, g.heartbeat, g.drawHeartbeats(3, 10), g.drawHeartbeats(3, 10), maxQueryDuration,
		drawItem(random, 0, 0, 0, 0, 5, 30)*meanChunkSize)
	g.addNetwork(cycle)
	g.addWorkerClasses()
	g.addDatasets()
	g.addLine("queries: {rate: %d/s, timeout: %s, zipf: %g, newest_first: %t, long_fraction: 0.05, long_chunks: 3, long_duration: %s}",
		drawItem(random, 10, 10, 10, 300), maxQueryDuration, drawItem(random, 0, 1, 2.0), drawItem(random, true, false), longDuration)
	g.addLine("corrections: {rate: %g/s, zipf: %g, changed_fraction: %s}", drawItem(random, 0, 0.5, 2), drawItem(random, 0, 2.0), g.drawChangedFraction())
	if random.IntN(4) == 0 {
		g.addLine("churn: {joins: 0.2/s, crashes: 0.1/s, drains: 0.1/s, restarts: 0.5/s, restart_downtime: %s}", 3*g.heartbeat)
	}
	g.addEvents()
	return g.text.String(), drawItem(random, 0, cycle/20, cycle*2/5)
}

func (g *scenarioGenerator) addLine(format string, arguments ...any) {
	fmt.Fprintf(&g.text, format+"\n", arguments...)
}

func (g *scenarioGenerator) drawHeartbeats(low, high time.Duration) time.Duration {
	return drawBetween(g.random, low, high) * g.heartbeat
}

// addNetwork keeps a request, with its random delays, within one cycle, which the budget rule assumes.
func (g *scenarioGenerator) addNetwork(cycle time.Duration) {
	latency := drawItem(g.random, 0, time.Millisecond, cycle/10)
	g.addLine("network_latency: %s\ngateways: %d", latency, drawBetween(g.random, 1, 3))
	g.siteCount = drawItem(g.random, 0, 0, 2, 3)
	if g.siteCount == 0 {
		g.addLine("origin_first_byte: %s", drawItem(g.random, 0, cycle/5-2*latency))
	}
	g.addLine("sites:")
	for site := range g.siteCount {
		var roundTrips []string
		for otherSite := range site {
			roundTrips = append(roundTrips, fmt.Sprintf("site-%d: %s", otherSite, drawBetween(g.random, cycle/10, cycle/5)))
		}
		g.addLine("  - {name: site-%d, share: %d, round_trip: {%s}}", site, drawBetween(g.random, 1, 3), strings.Join(roundTrips, ", "))
	}
}

func (g *scenarioGenerator) drawChangedFraction() string {
	return drawItem(g.random, "1", "1", "0.6", "0.01")
}

// addWorkerClasses makes the first class able to hold the initial chunks.
func (g *scenarioGenerator) addWorkerClasses() {
	g.addLine("workers:")
	for index := range drawBetween(g.random, 1, 3) {
		count, operators, chunks := drawBetween(g.random, 1, 3), drawBetween(g.random, 1, 6), drawBetween(g.random, 1, 16)
		if index == 0 {
			count, operators, chunks = drawBetween(g.random, 3, 6), drawBetween(g.random, 3, 6), drawBetween(g.random, 9, 12)
		}
		budget, queryCapacity := drawItem(g.random, 1, 3, 5, 10, 50)*meanChunkSize, fmt.Sprintf(", query_capacity: %d/s", drawItem(g.random, 200, 1000))
		if g.isSatisfiable {
			queryCapacity = ""
		}
		g.addLine("  - {count: %d, capacity: %dB, download_budget: %dB/s, disk_rate: %dB/s, operators: %d%s}",
			count, chunks*meanChunkSize, budget, drawItem(g.random, 2, 20)*budget, operators, queryCapacity)
		g.workerCount, g.capacity = g.workerCount+count, g.capacity+int64(count*chunks*meanChunkSize)
	}
}

// addDatasets starts each dataset with one chunk, and appends the rest as the first
// events, because a nearly full fleet may not hold them all.
func (g *scenarioGenerator) addDatasets() {
	g.addLine("datasets:")
	datasetCount := drawBetween(g.random, 1, 2)
	fill := drawItem(g.random, 0.1, 0.3, 0.5, 0.7, 0.85, 0.97)
	for index := range datasetCount {
		floor := drawItem(g.random, 1, 2, 3, 3)
		g.addLine("  - {name: dataset-%d, chunks: 1, chunk_size: %dB, chunk_size_sigma: %g, replicas: %d}", index, meanChunkSize, drawItem(g.random, 0, 0.3, 1), floor)
		g.chunkCounts = append(g.chunkCounts, max(2, int(fill*float64(g.capacity)/float64(datasetCount*floor*meanChunkSize))))
	}
	g.addLine("  - {name: %s, chunks: 0, chunk_size: %dB, replicas: %d}", editedDataset, meanChunkSize, drawBetween(g.random, 1, 3))
}

var allActions = []scenario.Action{
	scenario.JoinWorkers, scenario.CrashWorkers, scenario.DrainWorkers, scenario.PauseWorkers, scenario.LagWorkers, scenario.SlowWorkers,
	scenario.PartitionWorkers, scenario.CorruptReplicas, scenario.FillDisks, scenario.LagGateways, scenario.PartitionGateways,
	scenario.CrashGateways, scenario.CrashSchedulers, scenario.PauseSchedulers, scenario.PartitionSchedulers, scenario.OriginOutage,
	scenario.CorrectChunks, scenario.RepartitionChunks, scenario.AppendChunks, scenario.SetQueryRate, scenario.ShiftPopularity, scenario.StepClocks,
	scenario.BreakDisks, scenario.DenyOrigin, scenario.ForgeAnswers, scenario.HangSchedulerDisks, scenario.PartitionSite, scenario.RevertChange,
}

// drawSubset returns each item with probability one half, and at least one. A seed
// that has few kinds of event repeats each more often, and reaches deeper states.
func drawSubset[T any](random *rand.Rand, items []T) []T {
	subset := slices.DeleteFunc(slices.Clone(items), func(T) bool { return random.IntN(2) == 0 })
	return append(subset, drawItem(random, items...))
}

func (g *scenarioGenerator) addEvents() {
	g.addLine("events:")
	for index, count := range g.chunkCounts {
		g.addLine("  - {at: 0s, action: append_chunks, dataset: dataset-%d, count: %d}", index, count-1)
	}
	times := make([]time.Duration, drawBetween(g.random, 0, 24))
	for index := range times {
		times[index] = drawBetween(g.random, g.duration/5, g.duration).Truncate(time.Millisecond)
	}
	slices.Sort(times)
	actions := append(drawSubset(g.random, allActions), scenario.CrashWorkers)
	for _, at := range times {
		action := drawItem(g.random, actions...)
		switch {
		case action == scenario.PartitionSite && g.siteCount == 0:
			action = scenario.PartitionWorkers
		case action == scenario.RevertChange && !strings.Contains(g.text.String(), "atomic: true"):
			action = scenario.CorrectChunks
		}
		g.addLine("  - {at: %s, action: %s%s}", at, action, g.drawKeys(action))
	}
}

// drawFaultDuration spans the timeouts, from below a cycle to above the retention.
func (g *scenarioGenerator) drawFaultDuration() time.Duration {
	limit := drawItem[time.Duration](g.random, 1, 4, 12, 30) * g.heartbeat
	return drawBetween(g.random, time.Millisecond, limit).Truncate(time.Millisecond)
}

func (g *scenarioGenerator) drawWorkers() string {
	selection := ", select: " + drawItem(g.random, "random", "hottest", "downloading")
	if g.random.IntN(6) == 0 {
		return selection + ", operators: 1"
	}
	return fmt.Sprint(selection, ", count: ", drawItem(g.random, 1, 1, 1, 2, 2, drawBetween(g.random, 1, g.workerCount)))
}

func (g *scenarioGenerator) drawDisk() string {
	return drawItem(g.random, "", ", disk: empty", fmt.Sprint(", disk: old, disk_age: ", g.drawFaultDuration()))
}

func (g *scenarioGenerator) drawKeys(action scenario.Action) string {
	random := g.random
	duration, delay := fmt.Sprint(", duration: ", g.drawFaultDuration()), fmt.Sprint(", delay: ", g.drawFaultDuration())
	count, target := fmt.Sprint(", count: ", drawBetween(random, 1, 3)), ", target: "+drawItem(random, "leader", "leader", "follower", "all")
	dataset := random.IntN(len(g.chunkCounts))
	chunkCount := drawBetween(random, 1, min(g.chunkCounts[dataset], drawItem(random, 3, 12)))
	chunks := fmt.Sprintf(", dataset: dataset-%d, count: %d", dataset, chunkCount)
	switch action {
	case scenario.JoinWorkers, scenario.CorruptReplicas:
		return count
	case scenario.CrashWorkers:
		if random.IntN(5) == 0 {
			return g.drawWorkers()
		}
		return g.drawWorkers() + duration + g.drawDisk()
	case scenario.DrainWorkers:
		return g.drawWorkers()
	case scenario.PauseWorkers, scenario.FillDisks, scenario.DenyOrigin, scenario.ForgeAnswers:
		return g.drawWorkers() + duration
	case scenario.BreakDisks:
		return g.drawWorkers() + duration + ", mode: " + drawItem(random, "hang", "io_error", "read_only")
	case scenario.PartitionSite:
		return fmt.Sprint(duration, ", site: site-", random.IntN(g.siteCount))
	case scenario.LagWorkers:
		return g.drawWorkers() + duration + delay
	case scenario.SlowWorkers:
		if g.isSatisfiable {
			// At a factor of 0.001, a worker that is up can take longer than any query may.
			return g.drawWorkers() + duration + ", factor: " + drawItem(random, "0.1", "0.5")
		}
		return g.drawWorkers() + duration + ", factor: " + drawItem(random, "0.001", "0.1", "0.5")
	case scenario.PartitionWorkers:
		return g.drawWorkers() + duration + ", from: " + drawItem(random, "schedulers", "gateways", "origin", "all")
	case scenario.LagGateways:
		return count + duration + delay
	case scenario.PartitionGateways, scenario.CrashGateways:
		return count + duration
	case scenario.CrashSchedulers:
		return target + duration + g.drawDisk()
	case scenario.PauseSchedulers, scenario.PartitionSchedulers, scenario.HangSchedulerDisks:
		return target + duration
	case scenario.OriginOutage:
		return duration
	case scenario.CorrectChunks:
		return chunks + ", atomic: " + drawItem(random, "true", "false") + ", changed_fraction: " + g.drawChangedFraction()
	case scenario.RepartitionChunks:
		into := min(drawBetween(random, (chunkCount+2)/3, chunkCount+2), 2*chunkCount)
		g.chunkCounts[dataset] += into - chunkCount
		return fmt.Sprint(chunks, ", into: ", into)
	case scenario.AppendChunks:
		return chunks
	case scenario.SetQueryRate:
		return ", rate: " + drawItem(random, "0/s", "50/s", "300/s", "2000/s")
	case scenario.StepClocks:
		return count + ", role: " + drawItem(random, "worker", "gateway", "scheduler") + ", offset: " + drawItem(random, "-1h", "1h")
	default:
		return ""
	}
}
