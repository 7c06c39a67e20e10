//go:build linux

package history

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	// The import makes go test discard cached results when the binary changes.
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	_ "github.com/fathom-archive/chunksched/internal/cli"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

var (
	firstSeed      = flag.Uint64("seed", 1, "the first seed")
	seedCount      = flag.Uint64("seeds", 1, "the number of consecutive seeds; -parallel limits how many clusters run at once")
	roundCount     = flag.Int("rounds", 1, "how often each seed injects every fault of the schedulers")
	faultPattern   = flag.String("faults", "", "a regular expression that selects faults of the schedulers by name")
	holderCount    = flag.Int("holders", 1, "how many holders of a rewritten chunk or part fail at once: 1 or 2")
	binaryFlag     = flag.String("binary", "", "the absolute path of a chunksched to check, instead of building this checkout")
	hasWrongClocks = flag.Bool("wrong-clocks", false, "give each process a wall clock that is up to 11 hours off; this recompiles every package")
)

func buildProgram(t *testing.T) string {
	if *binaryFlag != "" {
		return *binaryFlag
	}
	if *hasWrongClocks {
		return compileProgram(t, "-overlay", writeClockOverlay(t))
	}
	return compileProgram(t)
}

func compileProgram(t *testing.T, flags ...string) string {
	program := filepath.Join(t.TempDir(), "chunksched")
	output, err := exec.Command("go", slices.Concat([]string{"build", "-o", program}, flags, []string{"../../cmd/chunksched"})...).CombinedOutput()
	if strings.Contains(string(output), "beneath GOMODCACHE") {
		testenv.SkipUnlessRequired(t, "a toolchain in the module cache permits no overlay")
	}
	require.NoError(t, err, "%s", output)
	return program
}

func TestHistoryKeepsPromises(t *testing.T) {
	runHistories(t, []string{storeFile, storeS3, storeFile, storeS3, storeFile, storeFile})
}

func TestHistoryOfPartsKeepsPromises(t *testing.T) {
	runHistories(t, []string{storeFile, storeS3, storeFile, storeFile}, enableRewrites)
}

// runHistories distributes each seed's faults among one cluster for each of stores. Every other one has relays, for half or all of its workers, and half of them have slow links.
// A seed fixes the faults and their order, but not the timing.
func runHistories(t *testing.T, stores []string, options ...func(*cluster)) {
	t.Parallel()
	program, pattern := buildProgram(t), regexp.MustCompile(*faultPattern)
	selected := slices.DeleteFunc(slices.Clone(schedulerFaults), func(f schedulerFault) bool { return !pattern.MatchString(f.name) })
	require.NotEmpty(t, selected, "faults that match -faults")
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		faults := shuffleElements(rand.New(rand.NewPCG(seed, 0)), slices.Repeat(selected, *roundCount))
		clusterCount := min(len(faults), len(stores))
		for index := range clusterCount {
			share := faults[index*len(faults)/clusterCount : (index+1)*len(faults)/clusterCount]
			t.Run(fmt.Sprintf("seed-%d-%d-%s", seed, index, stores[index]), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, program, stores[index], append(slices.Clip(options), func(c *cluster) {
					variant := (seed + uint64(index)) % 4
					c.relayedPercent, c.hasSlowLinks = []int{50, 0, 100, 0}[variant], variant < 2
				})...)
				c.recordRun(rand.New(rand.NewPCG(seed, uint64(index+1))), share)
				c.requireValidHistory()
			})
		}
	}
}

// requireValidHistory also writes the record beside the logs, which -artifacts keeps.
func (c *cluster) requireValidHistory() {
	encoded, err := json.Marshal(&c.history)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.logDirectory, "history.json"), encoded, 0o600))
	require.NoError(c.t, c.ctx.Err(), "the run did not finish")
	verdict := checkHistory(&c.history)
	c.t.Logf("checked: %v", verdict.counts)
	for rule, messages := range verdict.violations {
		c.t.Errorf("%d violations of %q:\n%.3000s", len(messages), rule, strings.Join(messages[:min(3, len(messages))], "\n"))
	}
	rules := []string{ruleLostUpdate, ruleLostChange, ruleWrongAnswer, ruleStaleAnswer, ruleRepeatedDownload, ruleWrongFeed, ruleWrongSnapshot, ruleWrongEngineAnswer}
	if *binaryFlag == "" {
		rules = append(rules, ruleWrongMirror, ruleStuckFollower)
	}
	if c.hasRewrites {
		rules = append(rules, ruleWrongRange, ruleWrongParquet, ruleMixedTables, ruleForgedAnswer, ruleFloor, ruleBudget, ruleCapacity, ruleStalledJoin, splitVersionCount, splitEngineReadCount)
		assert.Positive(c.t, c.forgeryCount.Load(), "forged responses")
		c.t.Logf("forged %d responses, %d of them in frames and %d in tunnels; broke %d engine answers; relayed %d bytes to peers",
			c.forgeryCount.Load(), c.forgedFrameCount.Load(), c.forgedTunnelCount.Load(), c.brokenEngineAnswerCount.Load(), c.relayedUploadBytes.Load())
		if c.relayedPercent == 100 {
			assert.Positive(c.t, c.relayedUploadBytes.Load(), "bytes from relayed peers")
		}
	}
	if c.hasSlowLinks {
		assert.Positive(c.t, c.slowLinkBytes.Load(), "bytes on slow links")
	}
	for _, rule := range rules {
		assert.Positive(c.t, verdict.counts[rule], "cases of %q", rule)
	}
}

// newTaskStarter returns a function that runs a task in group, with a generator of its own.
func newTaskStarter(ctx context.Context, group *sync.WaitGroup, random *rand.Rand) func(func(context.Context, *rand.Rand)) {
	return func(task func(context.Context, *rand.Rand)) {
		forked := rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() { task(ctx, forked) })
	}
}

// startReaders starts the clients of the gateways. The result stops them, and waits for that.
func (c *cluster) startReaders(random *rand.Rand) (stop func()) {
	var readers sync.WaitGroup
	ctx, cancel := context.WithCancel(c.ctx)
	startReader := newTaskStarter(ctx, &readers, random)
	for _, gateway := range c.gateways {
		for _, allowStale := range []bool{false, true} {
			startReader(func(ctx context.Context, random *rand.Rand) { c.runReader(ctx, random, gateway, allowStale) })
			startReader(func(ctx context.Context, random *rand.Rand) { c.runEngineReader(ctx, random, gateway, allowStale) })
		}
	}
	startReader(c.runVersionReader)
	startReader(c.runFeedReader)
	startReader(c.runSnapshotReader)
	startReader(c.runFollower)
	if bytes.Contains(c.requireCommand("query --help").stdout, []byte("--follow")) {
		for index := range streamFollowerCount {
			readers.Go(func() { c.runStreamFollower(ctx, index) })
		}
	}
	if c.hasRewrites {
		startReader(c.runParquetReader)
		startReader(c.runTableReader)
		for _, gateway := range c.gateways {
			startReader(func(ctx context.Context, random *rand.Rand) { c.runRangeReader(ctx, random, gateway) })
		}
	}
	return func() { cancel(); readers.Wait() }
}

// startScanners is startReaders for the observers that read no chunk through a gateway.
func (c *cluster) startScanners() (stop func()) {
	var scanners sync.WaitGroup
	ctx, cancel := context.WithCancel(c.ctx)
	for _, gateway := range c.gateways {
		scanners.Go(func() { c.runHolderScanner(ctx, gateway) })
	}
	scanners.Go(func() { c.runObserver(ctx) })
	if c.hasRewrites {
		scanners.Go(func() { c.runFloorScanner(ctx) })
		scanners.Go(func() { c.runWholeCopyScanner(ctx) })
		scanners.Go(func() { c.runSpaceScanner(ctx) })
	}
	return func() { cancel(); scanners.Wait() }
}

func (c *cluster) recordRun(random *rand.Rand, faults []schedulerFault) {
	c.publishPinnedChunk()
	if c.upgradeProgram != "" {
		c.publishCorrection()
		c.waitForGateways()
		c.upgradeNodes(random)
	}
	c.publishCorrection()
	if c.hasRewrites {
		// A separate generator keeps the faults of each seed.
		c.queryChunkInParts(rand.New(rand.NewPCG(0, 0)))
	}
	for _, worker := range c.workers {
		c.scanDisk(worker)
	}
	stopScanners, stopReaders := c.startScanners(), c.startReaders(random)
	var writers sync.WaitGroup
	writeContext, stopWriters := context.WithCancel(c.ctx)
	startWriter := newTaskStarter(writeContext, &writers, random)
	publishers := []func(context.Context, *rand.Rand){c.runPublisher, c.runPublisher, c.runPublisher}
	if c.hasRewrites {
		publishers = append(publishers[:0], c.runRewriter,
			func(ctx context.Context, random *rand.Rand) { c.runFileRewriter(ctx, random, fileDatasets...) },
			func(ctx context.Context, random *rand.Rand) { c.runFileRewriter(ctx, random, editedDataset) })
	}
	for _, publish := range publishers {
		startWriter(publish)
	}
	startWriter(c.runAdministrator)
	startWriter(func(ctx context.Context, random *rand.Rand) { c.runNodeFaults(ctx, random, c.workers) })
	// The last gateway never fails, so it must answer every query that allows stale data.
	startWriter(func(ctx context.Context, random *rand.Rand) {
		c.runNodeFaults(ctx, random, c.gateways[:gatewayCount-1])
	})
	for _, f := range faults {
		sleepFor(c.ctx, 2*time.Second)
		c.injectSchedulerFault(random, f)
	}
	sleepFor(c.ctx, 2*time.Second)
	stopWriters()
	writers.Wait()
	if c.hasPreconditions {
		c.requireCommand("pause rebalance")
		c.waitUntilIdle()
		stopReaders()
		c.recordIdleDownloads()
		stopReaders = c.startReaders(random)
		c.recordIdleRecovery()
	}
	c.waitForGateways()
	if c.hasRewrites {
		c.recordRemainingParts()
		c.logPatchedCopies()
	}
	if c.relayedPercent > 0 {
		c.requireRelayedBytes()
	}
	stopReaders()
	stopScanners()
	c.readSetting()
	c.recordInvitations()
	c.probeRevocations(c.revokedNames)
	c.waitUntil("no change is pending", func() bool {
		c.history.FinalChanges = c.parseChanges(c.requireCommand("change list events --limit 0 --json"))
		return !slices.ContainsFunc(c.history.FinalChanges, func(report changeReport) bool { return report.State == statePending })
	})
}
