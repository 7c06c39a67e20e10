package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const (
	// sustainedHeartbeats is the length of a run, which exceeds each limit of the P11 check.
	sustainedHeartbeats = 900
	// maxChangeHeartbeats bounds every change and repair of a run. A chunk takes at most
	// five heartbeat intervals, and repair_delay at most ten.
	maxChangeHeartbeats = 150
	// seedsPerSustainedSeed is about the cost of a run in runs of TestRandomClusters.
	seedsPerSustainedSeed = 16
)

// TestProgressDuringFaults checks P11 while partial failures, scheduler faults and
// churn continue until the end of the run. The fleet always has enough healthy
// workers with space, so the bound on changes and repairs holds without a condition.
func TestProgressDuringFaults(t *testing.T) {
	runSeeds(t, (*seedCount+seedsPerSustainedSeed-1)/seedsPerSustainedSeed, runSustainedFaults)
}

// Each seed has faulty workers, and a leader fault about every second. If each leader
// forgets their penalties, a repair or a correction takes 33 to 40 s.
func TestProgressDuringAFailoverInEachSecond(t *testing.T) {
	for _, seed := range []uint64{7378, 8068, 8560} {
		if err := runSustainedFaults(seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func runSustainedFaults(seed uint64) error {
	text, maxMessageDelay := drawSustainedScenario(rand.New(rand.NewPCG(seed, 1)), seed)
	c, err := newRandomCluster(text, maxMessageDelay)
	if err != nil {
		return err
	}
	if err := c.start(); err != nil {
		return err
	}
	if err := c.runFor(c.scenario.Duration); err != nil {
		return err
	}
	result, limit := c.getReport(), maxChangeHeartbeats*c.settings.HeartbeatInterval
	if max(result.CorrectionSeconds.Max, result.BurstSeconds.Max, result.RepairSeconds.Max) > limit.Seconds() {
		return fmt.Errorf("the slowest correction took %.1fs, change of an event %.1fs and repair %.1fs; the limit is %s",
			result.CorrectionSeconds.Max, result.BurstSeconds.Max, result.RepairSeconds.Max, limit)
	}
	return nil
}

func drawSustainedScenario(random *rand.Rand, seed uint64) (text string, maxMessageDelay time.Duration) {
	const heartbeat = 200 * time.Millisecond
	g := &scenarioGenerator{random: random, heartbeat: heartbeat, duration: sustainedHeartbeats * heartbeat}
	cycle := heartbeat / drawItem[time.Duration](random, 1, 2)
	g.addLine("seed: %d\nduration: %s\nsettle: 1m", seed, g.duration)
	g.addLine("config: {cycle: %s, heartbeat_interval: %s, repair_delay: %s, grace_window: %s, max_query_duration: %s}",
		cycle, heartbeat, g.drawHeartbeats(3, 10), g.drawHeartbeats(5, 15), g.drawHeartbeats(20, 30))
	g.addNetwork(cycle)
	g.addLine("workers:")
	for _, class := range []string{"name: healthy, count: 12", "name: faulty, count: 3"} {
		g.addLine("  - {%s, capacity: %dMB, download_budget: %dMB/s, disk_rate: 20MB/s}", class, drawItem(random, 40, 80), drawItem(random, 1, 2, 5))
	}
	g.addLine("datasets: [{name: history, chunks: 24, chunk_size: 1MB}]")
	g.addLine("queries: {rate: 10/s, zipf: 1.0}")
	g.addLine("corrections: {rate: 0.3/s, zipf: 1.0, changed_fraction: %s}", g.drawChangedFraction())
	g.addLine("events:")
	// An event draws its target at random, so a worker may have several faults, or none.
	for range 3 {
		g.addLine("  - {at: 0s, class: faulty, count: %d, duration: %s, action: %s}", drawBetween(random, 1, 3), 2*g.duration, g.drawPartialFailure())
	}
	g.addRepeatedEvent(g.drawHeartbeats(60, 120), "correct_chunks, count: 6, atomic: true, changed_fraction: "+g.drawChangedFraction())
	g.addRepeatedEvent(g.drawHeartbeats(121, 200), "revert_change")
	churnInterval := g.drawHeartbeats(30, 60)
	g.addRepeatedEvent(churnInterval, "join_workers, class: healthy, count: 1")
	g.addRepeatedEvent(churnInterval, drawItem(random, "crash_workers", "drain_workers")+", class: healthy, count: 1, select: downloading")
	schedulerFault := drawItem(random, scenario.CrashSchedulers, scenario.PauseSchedulers, scenario.PartitionSchedulers, scenario.HangSchedulerDisks)
	faultInterval := g.drawHeartbeats(4, 20)
	g.addRepeatedEvent(faultInterval, fmt.Sprintf("%s, target: %s, duration: %s", schedulerFault, drawItem(random, "leader", "follower"), faultInterval*2/5))
	return g.text.String(), drawItem(random, 0, cycle/20)
}

func (g *scenarioGenerator) addRepeatedEvent(interval time.Duration, action string) {
	g.addLine("  - {at: %s, every: %[1]s, times: %d, action: %s}", interval, int(g.duration/interval), action)
}

func (g *scenarioGenerator) drawPartialFailure() string {
	return drawItem(g.random,
		"break_disks, mode: hang", "break_disks, mode: io_error", "break_disks, mode: read_only", "fill_disks", "deny_origin", "forge_answers",
		"slow_workers, factor: 0.01", "lag_workers, delay: 10s",
		"partition_workers, from: origin", "partition_workers, from: gateways", "partition_workers, from: schedulers")
}
