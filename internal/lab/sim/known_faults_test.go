package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Each test here is the case of a fault that another system shipped. docs/testing.md
// lists them all. A testCluster checks the promises at every step.

const (
	graceWindow = 4 * time.Second
	retention   = graceWindow + 6*time.Second
)

// startTestCluster runs a scenario, with the settings of mutationHeader, up to its
// measured period.
func startTestCluster(t *testing.T, text string, options Options) *testCluster {
	t.Parallel()
	options.Scale = ScaleSmall
	c := newTestCluster(parseScenario(t, "settle: 10m\n"+text), options)
	require.NoError(t, c.start())
	return c
}

// countOperations returns a counter of the applied operations of one kind.
func (c *testCluster) countOperations(kind pb.OperationKind) *int {
	count := new(int)
	c.commitChecks = append(c.commitChecks, func(commit *schedulercore.Commit) error {
		for _, operation := range commit.Command.GetCycle().GetOperations() {
			if operation.Kind == kind && commit.Err == nil && !slices.Contains(commit.Skipped, operation) {
				*count++
			}
		}
		return nil
	})
	return count
}

// requireFloorsOnDisk checks after each commit that every visible chunk has its
// floor of listed copies that are intact on running workers.
func (c *testCluster) requireFloorsOnDisk() {
	c.commitChecks = append(c.commitChecks, func(*schedulercore.Commit) error {
		for version := range c.getState().Versions() {
			intactCount := 0
			for _, id := range listVisibleReplicas(c.checker.newest, version.ID()) {
				if host := c.checker.workersByID[id]; host.process != nil && host.disk.files.get(version.ID()).isIntact() {
					intactCount++
				}
			}
			// Each part of a split chunk is a visible version with its own floor.
			if version.Phase() == catalog.Visible && len(version.Parts()) == 0 && intactCount < version.Floor() {
				return fmt.Errorf("version %d has %d listed copies on disk, and its floor is %d", version.ID(), intactCount, version.Floor())
			}
		}
		return nil
	})
}

// requireDeletionsWithin checks after each commit that no replica has been retired, or replaced version kept, for longer than timeout.
func (c *testCluster) requireDeletionsWithin(timeout time.Duration) {
	// The worker is zero for the version itself.
	type record struct {
		version uint64
		worker  uint32
	}
	var retiredAt map[record]time.Duration
	c.commitChecks = append(c.commitChecks, func(*schedulercore.Commit) error {
		previous := retiredAt
		retiredAt = map[record]time.Duration{}
		keep := func(key record) { retiredAt[key] = cmp.Or(previous[key], c.now) }
		for version := range c.getState().Versions() {
			if version.Phase() == catalog.Replaced || version.Phase() == catalog.Expired {
				keep(record{version: version.ID()})
			}
			for replica := range version.Replicas() {
				if replica.State() == placement.Retired || replica.State() == placement.Dropping {
					keep(record{version.ID(), replica.Worker().ID()})
				}
			}
		}
		for key, since := range previous {
			if c.now-since > timeout {
				return fmt.Errorf("%+v was kept for %s, expected at most %s", key, c.now-since, timeout)
			}
		}
		return nil
	})
}

func (c *testCluster) getReport() *report.Report { return c.recorder.Finish(0, c.now) }

const continuousMoves = `
duration: 40s
workers: [{count: 8, capacity: 30kB, download_budget: 5kB/s}]
datasets: [{name: history, chunks: 30, chunk_size: 1kB}]
queries: {rate: 50/s, timeout: 5s, long_fraction: 0.05, long_chunks: 10, long_duration: 5s}
events:
  - {at: 0s, action: join_workers, count: 1, every: 4s, times: 10}
  - {at: 1s, action: drain_workers, count: 1, every: 4s, times: 10}
`

// https://github.com/apache/druid/issues/18738
func TestDelayedAndReorderedMessagesOmitNoChunk(t *testing.T) {
	c := startTestCluster(t, continuousMoves+`
  - {at: 0s, action: lag_gateways, count: 1, delay: 2s, duration: 5s, every: 3s, times: 13}
  - {at: 0s, action: lag_workers, count: 2, delay: 600ms, duration: 2s, every: 2s, times: 20}
`, Options{MaxMessageDelay: 45 * time.Millisecond})
	dropCount := c.countOperations(placement.OpDrop)
	require.NoError(t, c.finish())
	assert.Greater(t, *dropCount, 100)
	assert.Greater(t, c.getReport().Queries.Total, int64(300))
	assert.Zero(t, c.getReport().Queries.Failed)
}

// https://github.com/apache/druid/issues/18764
func TestHalfFinishedMoveIsNoSurplus(t *testing.T) {
	c := startTestCluster(t, continuousMoves, Options{})
	// Each step of a move takes a round trip, which is now longer than a cycle.
	c.latencies[0][0] = 60 * time.Millisecond
	c.requireFloorsOnDisk()
	retireCount := c.countOperations(placement.OpRetire)
	require.NoError(t, c.finish())
	assert.Greater(t, *retireCount, 100)
}

// https://github.com/grafana/pyroscope/issues/3166
func TestStalledCorrectionKeepsTheOldVersionVisible(t *testing.T) {
	c := startTestCluster(t, `
duration: 40s
workers: [{count: 3, capacity: 10kB, download_budget: 1kB/s}]
datasets: [{name: history, chunks: 1, chunk_size: 1kB}]
queries: {rate: 10/s}
events:
  - {at: 0s, action: slow_workers, count: 1, factor: 0.001, duration: 40s}
  - {at: 1s, action: correct_chunks, count: 1}
  - {at: 20s, action: correct_chunks, count: 1}
`, Options{})
	c.requireFloorsOnDisk()
	original := c.checker.newest.Lookup("history", 0)
	require.NoError(t, c.runFor(39*time.Second))
	assert.Equal(t, original.Version, c.checker.newest.Lookup("history", 0).Version)
	correction := c.getState().Version(original.Version + 1)
	versions := append(correction.Parts(), correction)
	for _, version := range versions {
		assert.Equal(t, 2, version.CountEligible(placement.Confirmed))
	}
	assert.EqualValues(t, 2*len(versions), c.getState().Totals().Count[placement.Confirmed], "the first correction lacks only its third replica, and the second waits for it")
	require.NoError(t, c.finish())
	assert.Greater(t, c.checker.newest.Lookup("history", 0).Version, original.Version+1)
	assert.EqualValues(t, 2, c.getReport().CorrectionSeconds.Count+c.getReport().BurstSeconds.Count)
	assert.Zero(t, c.getReport().Queries.Failed)
}

// https://github.com/apache/pinot/pull/18731
func TestDownloadsThatNeverFinishReleaseNoSource(t *testing.T) {
	c := startTestCluster(t, `
duration: 120s
workers:
  - {name: source, count: 3, capacity: 10kB, download_budget: 5kB/s}
  - {name: destination, count: 0, capacity: 10kB, download_budget: 1kB/s}
datasets: [{name: history, chunks: 6, chunk_size: 1kB}]
events:
  - {at: 0s, action: join_workers, class: destination, count: 9}
  - {at: 1ms, action: slow_workers, class: destination, count: 9, factor: 0.000001, duration: 120s}
  - {at: 1s, action: drain_workers, class: source, count: 3}
`, Options{})
	c.requireFloorsOnDisk()
	assignCount, retireCount := c.countOperations(placement.OpAssign), c.countOperations(placement.OpRetire)
	require.NoError(t, c.runFor(119*time.Second))
	assert.GreaterOrEqual(t, *assignCount, 9)
	assert.Zero(t, *retireCount)
	require.NoError(t, c.finish())
	assert.Len(t, c.listRunningWorkers(), 9)
}

// https://github.com/apache/pinot/issues/19081
func TestLongQueryOnAFrozenGatewayDuringMoves(t *testing.T) {
	for snapshotAge, expectedFailures := range map[time.Duration]int64{graceWindow - 100*time.Millisecond: 0, retention - time.Second: 30} {
		t.Run(snapshotAge.String(), func(t *testing.T) {
			// Every replica moves within half a second of the freeze.
			c := startTestCluster(t, `
duration: 30s
workers:
  - {name: source, count: 3, capacity: 10kB, download_budget: 100kB/s}
  - {name: destination, count: 0, capacity: 10kB, download_budget: 100kB/s}
datasets: [{name: history, chunks: 8, chunk_size: 1kB}]
queries: {long_chunks: 8, long_duration: 5900ms}
events:
  - {at: 0s, action: partition_gateways, count: 3, duration: 30s}
  - {at: 0s, action: join_workers, class: destination, count: 3}
  - {at: 0s, action: drain_workers, class: source, count: 3}
`, Options{})
			require.NoError(t, c.runFor(snapshotAge))
			require.EqualValues(t, 24, c.getState().Totals().Count[placement.Retired])
			for range 30 {
				c.load.startQuery(true)
			}
			require.NoError(t, c.finish())
			queries := c.getReport().Queries
			assert.Equal(t, report.Queries{QueryCounts: report.QueryCounts{Total: 30, Failed: expectedFailures}}, queries)
		})
	}
}

// https://github.com/kubernetes/kubernetes/issues/59848
func TestRestartedGatewayServesNothingFromALaggingScheduler(t *testing.T) {
	c := startTestCluster(t, `
duration: 30s
workers: [{count: 6, capacity: 30kB, download_budget: 5kB/s}]
datasets: [{name: history, chunks: 10, chunk_size: 1kB}]
corrections: {rate: 2/s}
events:
  - {at: 0s, action: partition_schedulers, target: follower, duration: 30s}
`, Options{})
	require.NoError(t, c.runFor(10*time.Second))
	laggingIndex := slices.IndexFunc(c.log.hosts[:], func(host *schedulerHost) bool { return !c.log.isReachable(host) })
	laggingNumber, gateway := c.log.hosts[laggingIndex].process.state.Number(), c.gateways[0]
	require.Greater(t, gateway.servedNumber, laggingNumber)

	gateway.crash()
	gateway.start()
	end := c.now + 15*time.Second
	require.NoError(t, c.runUntil(func() bool {
		// A client connects to the scheduler that follows its last one.
		gateway.process.schedulerIndex = (laggingIndex + scenario.SchedulerCount - 1) % scenario.SchedulerCount
		return c.now > end
	}))
	assert.Equal(t, laggingNumber, gateway.process.gateway.Snapshot().Number())
	assert.Nil(t, gateway.process.served)
	require.NoError(t, c.finish())
}

// https://github.com/apache/druid/issues/10193
func TestDownloadsThatFinishAfterTheirReassignmentAreCollected(t *testing.T) {
	c := startTestCluster(t, `
duration: 20s
workers: [{count: 12, capacity: 6kB, download_budget: 1kB/s}]
datasets: [{name: history, chunks: 12, chunk_size: 1kB}]
events:
  - {at: 1s, action: correct_chunks, count: 3}
  - {at: 1500ms, action: partition_workers, select: downloading, count: 2, from: schedulers, duration: 2s}
  - {at: 1500ms, action: partition_workers, select: downloading, count: 2, from: schedulers, duration: 10s}
`, Options{})
	cancelCount, unknownCount := c.countOperations(placement.OpCancel), c.countOperations(placement.OpRecordUnknown)
	require.NoError(t, c.finish())
	assert.GreaterOrEqual(t, *cancelCount, 2)
	assert.Positive(t, *unknownCount, "a worker that was dead reports the copy that it finished")
	var diskBytes int64
	for _, host := range c.workers {
		diskBytes += host.disk.usedBytes
	}
	assert.EqualValues(t, 12*3*1000, diskBytes)
}

// https://github.com/apache/pinot/issues/10002
func TestFullDiskAndSmallDisksDelayNoMove(t *testing.T) {
	c := startTestCluster(t, `
duration: 60s
workers:
  - {name: source, count: 3, capacity: 40kB, download_budget: 20kB/s}
  - {name: small, count: 3, capacity: 2500B, download_budget: 20kB/s}
  - {name: large, count: 0, capacity: 40kB, download_budget: 20kB/s}
datasets: [{name: history, chunks: 20, chunk_size: 1kB, chunk_size_sigma: 1}]
events:
  - {at: 0s, action: join_workers, class: large, count: 4}
  - {at: 1ms, action: fill_disks, class: large, count: 1, duration: 60s}
  - {at: 1s, action: drain_workers, class: source, count: 3}
`, Options{})
	c.requireFloorsOnDisk()
	cancelCount := c.countOperations(placement.OpCancel)
	require.NoError(t, c.runFor(3*retention))
	assert.Positive(t, *cancelCount)
	assert.Len(t, c.listRunningWorkers(), 7, "the sources have left while the disk is still full")
	require.NoError(t, c.finish())
}

// https://github.com/ceph/ceph/pull/19076
func TestLaggingWorkersDoNotHoldBackDeletions(t *testing.T) {
	for _, laggingPercent := range []int{1, 15} {
		t.Run(fmt.Sprint(laggingPercent, "%"), func(t *testing.T) {
			c := startTestCluster(t, fmt.Sprintf(`
duration: 80s
workers: [{count: 100, capacity: 20kB, download_budget: 1kB/s}]
datasets: [{name: history, chunks: 100, chunk_size: 1kB}, {name: %s, chunks: 0, chunk_size: 1kB}]
events:
  - {at: 0s, action: lag_workers, count: %d, delay: 1s, duration: 80s}
  - {at: 0s, action: correct_chunks, count: 2, every: 1s, times: 80}
`, editedDataset, laggingPercent), Options{})
			// Balance moves would retire copies too.
			c.updateSettings(map[string]string{"pause_rebalance": "true"})
			// These include changes that delete chunks.
			random := rand.New(rand.NewPCG(1, 1))
			for range 30 {
				c.runAfter(drawBetween(random, 0, time.Minute), func() { c.propose(c.edits.drawSubmission(random, c.getState())) })
			}
			// The corrections replace 2 kB/s. Each retires three whole copies, and of each part three and at most one spare.
			const deletionTimeout = retention + 3*time.Second
			wholeLimit, partLimit := int64(3*2000*deletionTimeout.Seconds()), int64(4*2000*deletionTimeout.Seconds())
			c.requireDeletionsWithin(deletionTimeout)
			for range 79 {
				require.NoError(t, c.runFor(time.Second))
				usage := c.getState().Totals()
				require.LessOrEqual(t, usage.Bytes[placement.Retired]+usage.Bytes[placement.Dropping]-usage.RetiredPartSize, wholeLimit)
				require.LessOrEqual(t, usage.RetiredPartSize, partLimit)
			}
			assert.Greater(t, c.getState().Totals().RetiredPartSize, partLimit/2, "most corrections are split")
			for change := range c.getState().PendingChanges() {
				assert.NotEqual(t, editedDataset, change.Dataset().Name())
			}
			assert.LessOrEqual(t, c.getState().PendingChangeCount(), 6)
			require.NoError(t, c.finish())
		})
	}
}

// https://github.com/apache/helix/pull/1066
func TestPausedLeaderCannotPublishItsPlan(t *testing.T) {
	c := startTestCluster(t, continuousMoves+"  - {at: 5s, action: pause_schedulers, target: leader, duration: 3s, every: 4s, times: 8}\n", Options{})
	fencedCount := 0
	c.commitChecks = append(c.commitChecks, func(commit *schedulercore.Commit) error {
		if cycle := commit.Command.GetCycle(); cycle != nil && cycle.Term < c.log.term {
			fencedCount++
			if commit.Err == nil || commit.Delta != nil || len(commit.Assignments) > 0 {
				return fmt.Errorf("a cycle of term %d was published in term %d", cycle.Term, c.log.term)
			}
		}
		return nil
	})
	require.NoError(t, c.finish())
	assert.Positive(t, fencedCount)
}

// https://github.com/kubernetes/kubernetes/issues/107457
func TestRecoveryUnderLiveGatewaysMovesForward(t *testing.T) {
	c := startTestCluster(t, `
duration: 40s
workers: [{count: 8, capacity: 60kB, download_budget: 5kB/s}]
datasets: [{name: history, chunks: 20, chunk_size: 1kB}]
queries: {rate: 10/s, long_fraction: 0.05, long_chunks: 10, long_duration: 5s}
corrections: {rate: 1/s}
events:
  - {at: 1s, action: join_workers, count: 2}
  - {at: 19s, action: partition_gateways, count: 1, duration: 4s}
`, Options{})
	require.NoError(t, c.runFor(20*time.Second))
	formerNumber := c.getState().Number()
	c.requestRecovery(recoveryFromArchive)
	require.NoError(t, c.runUntil(func() bool { return c.getState().IsRestoring() }))
	require.Greater(t, c.getState().Catalog().EpochStart(), formerNumber)
	dropCount := c.countOperations(placement.OpDrop)
	require.NoError(t, c.runFor(retention))
	assert.Zero(t, *dropCount)
	for _, gateway := range c.gateways {
		assert.GreaterOrEqual(t, gateway.servedNumber, c.getState().Catalog().EpochStart())
	}
	require.NoError(t, c.finish())
	assert.Positive(t, *dropCount)
}
