package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
)

// measureDownload returns the seconds from a worker's first request until it has a chunk of size bytes.
func measureDownload(t *testing.T, size, roundTrip, firstByte, linkRate string, options Options) float64 {
	spec := parseText(t, fmt.Sprintf(`
duration: 1s
settle: 80s
origin_first_byte: %s
sites: [{name: origin, share: 0, round_trip: {fleet: %s}}, {name: fleet, share: 1}]
workers: [{count: 1, capacity: 2GB, download_budget: 50GB/h, link_rate: %s}]
datasets: [{name: history, chunks: 1, chunk_size: %s, replicas: 1}]
events: [{at: 0s, action: correct_chunks, count: 1}]`, firstByte, roundTrip, linkRate, size))
	var startedAt, finishedAt time.Duration
	options.Scale, options.AfterStep = ScaleLarge, func(cluster Inspector) error {
		host := cluster.s.workers[0]
		if startedAt == 0 && len(host.process.transfers) > 0 {
			startedAt = cluster.Now()
		}
		if finishedAt == 0 && cluster.HasCopy(host.Name, 2) {
			finishedAt = cluster.Now()
		}
		return nil
	}
	assert.Empty(t, runScenario(t, spec, options).ViolationExamples)
	return (finishedAt - startedAt).Seconds()
}

// The expected times are those of BenchmarkDistantDownload, with a real worker and the kernel's TCP.
func TestDownloadsTakeTheirMeasuredTime(t *testing.T) {
	for _, test := range []struct {
		roundTrip, firstByte, linkRate string
		expectedSeconds                float64
	}{
		{"2ms", "50ms", "125MB/s", 38.7}, {"90ms", "50ms", "125MB/s", 42.4}, {"180ms", "50ms", "125MB/s", 46.7},
		{"2ms", "50ms", "75GB/h", 41.2}, {"90ms", "50ms", "75GB/h", 45.4}, {"180ms", "50ms", "75GB/h", 50.5},
		{"2ms", "200ms", "125MB/s", 44.2}, {"180ms", "200ms", "125MB/s", 52.1},
	} {
		seconds := measureDownload(t, "500MB", test.roundTrip, test.firstByte, test.linkRate, Options{})
		t.Logf("%+v: %.1f s", test, seconds)
		assert.InEpsilon(t, test.expectedSeconds, seconds, 0.07, "%+v", test)
	}
}

func TestColdDownloadWaitsForHandshakesAndSlowStart(t *testing.T) {
	// Each of 16 connections carries 812 kB, which is six flights from a window of 14.6 kB.
	const expectedSeconds = (handshakeRoundTrips+6)*0.18 + 0.05
	useRealRanges := func(_ string, config *workercore.Config) { config.ConnectionWindow = minConnectionShare }
	for _, options := range []Options{{}, {ConfigureWorker: useRealRanges}} {
		assert.InDelta(t, expectedSeconds+0.1, measureDownload(t, "13MB", "180ms", "50ms", "125MB/s", options), 0.1)
	}
}

func TestLinkBelowTheBudgetLimitsADownload(t *testing.T) {
	assert.InDelta(t, 50, measureDownload(t, "500MB", "2ms", "0s", "10MB/s", Options{}), 1)
}

func TestSchedulersHashThroughTheirLinksUnlessTheOriginAttests(t *testing.T) {
	spec := parseText(t, `
duration: 1s
settle: 1m
allow_shrink: true
workers: [{count: 60, capacity: 10GB, download_budget: 5GB/h}]
datasets: [{name: history, chunks: 4, chunk_size: 500MB}]
events: [{at: 0s, action: correct_chunks, count: 4, atomic: true, changed_fraction: 0.001}]`)
	attested := runScenario(t, spec, Options{Scale: ScaleLarge})
	assert.Zero(t, attested.OriginCheckBytes)
	assert.Less(t, attested.BurstSeconds.Max, 5.0)
	spec.OriginChecksums = scenario.ChecksumsNone
	hashed := runScenario(t, spec, Options{Scale: ScaleLarge})
	assert.EqualValues(t, 2e9, hashed.OriginCheckBytes)
	assert.InDelta(t, 2e9/(scenario.SchedulerCount*schedulerLinkRate), hashed.BurstSeconds.Max, 1)
}

func TestFullSnapshotsShareTheSchedulersLinks(t *testing.T) {
	spec := parseText(t, `
duration: 1s
settle: 3s
config: {cycle: 100ms, heartbeat_interval: 100ms}
gateways: 300
workers: [{count: 10, capacity: 10GB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 15000, chunk_size: 1MB}]
events: [{at: 0s, action: crash_gateways, count: 300, duration: 1ms}]`)
	var downtime time.Duration
	runScenario(t, spec, Options{AfterStep: func(cluster Inspector) error {
		if slices.ContainsFunc(cluster.s.gateways, func(host *gatewayHost) bool { return host.isRestarting }) {
			downtime = cluster.Now() - cluster.s.measuredFrom
		}
		return nil
	}})
	assert.InDelta(t, 1.2, downtime.Seconds(), 0.25, "each scheduler sends about 100 snapshots of 1.2 MB, and none twice")
}

// measureChanges returns the seconds from each change's first attempt until every gateway serves it, in
// ascending order. It uses the first seed that elects a leader at the origin's site.
func measureChanges(t *testing.T, spec *scenario.Scenario) map[scenario.Action][]float64 {
	// The measured release had no parts and counted no rows, and its file origin attested each SHA-256.
	spec.Parts, spec.AllowShrink, spec.OriginChecksums = false, true, scenario.ChecksumsSHA256
	errOtherLeader := errors.New("the leader is not at the origin's site")
	for ; ; spec.Seed++ {
		submittedAt, isUnserved := map[*trackedChange]time.Duration{}, map[*trackedChange]bool{}
		seconds := map[scenario.Action][]float64{}
		_, err := Run(t.Context(), spec, Options{MaxQueries: 1000, AfterStep: func(cluster Inspector) error {
			s := cluster.s
			if s.log.getLeaderIndex() > 0 {
				return errOtherLeader
			}
			for _, change := range s.checker.unserved {
				isUnserved[change] = true
			}
			if call := s.publisher.call; call != nil && s.isLoaded {
				for _, change := range call.changes {
					submittedAt[change] = cmp.Or(submittedAt[change], s.now)
				}
			}
			for change := range isUnserved {
				if !slices.Contains(s.checker.unserved, change) {
					seconds[change.Action] = append(seconds[change.Action], (s.now - submittedAt[change]).Seconds())
					slices.Sort(seconds[change.Action])
					delete(isUnserved, change)
				}
			}
			return nil
		}})
		if !errors.Is(err, errOtherLeader) {
			require.NoError(t, err)
			return seconds
		}
	}
}

// The expected times are those of journal/three-sites.md, on separate machines.
func TestSimulatorPredictsTheThreeSiteRun(t *testing.T) {
	// Gateways now get a publication after its PUT to the archive.
	checkThreeSiteTimes(t, scenario.DefaultArchiveWriteTime/2)
}

// The expected times are those of journal/small-changes.md, from `testbed append`.
func TestSimulatorPredictsASmallAppendOnThreeSites(t *testing.T) {
	seconds := measureChanges(t, parseText(t, `
warmup: 10s
duration: 40s
settle: 5s
network_latency: 1ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
gateways: 3
workers: [{count: 30, capacity: 20GB, download_budget: 50GB/h}]
datasets: [{name: head, chunks: 1, chunk_size: 50kB, replicas: 3}]
events: [{at: 0s, action: append_chunks, count: 1, every: 2s, times: 20}]`))[scenario.AppendChunks]
	// The longest is the dataset's first chunk, which waits for the cluster's start.
	require.Len(t, seconds, 21)
	seconds = seconds[:20]
	median, worst := seconds[len(seconds)/2], slices.Max(seconds)
	t.Logf("median %.2f s, worst %.2f s of %d", median, worst, len(seconds))
	assert.InEpsilon(t, 0.91, median, 0.2)
	assert.InEpsilon(t, 0.94, worst, 0.2)
}

func checkThreeSiteTimes(t *testing.T, addedTime time.Duration) {
	const tolerance = 0.2
	editSpec := loadScenario(t, "sites/edits")
	// A real edit first spent this time in `chunk put`.
	editSpec.Events[0].At += 1500 * time.Millisecond
	rewrites, edits := measureChanges(t, loadScenario(t, "sites/rewrites")), measureChanges(t, editSpec)
	for name, test := range map[string]struct {
		seconds       []float64
		median, worst float64
	}{
		"rewrite": {rewrites[scenario.CorrectChunks], 40.4, 41.4},
		"edit":    {edits[scenario.CorrectChunks], 2.3, 3.4},
	} {
		median, worst := test.seconds[len(test.seconds)/2], slices.Max(test.seconds)
		t.Logf("%s: median %.2f s, worst %.2f s of %d", name, median, worst, len(test.seconds))
		assert.InEpsilon(t, test.median+addedTime.Seconds(), median, tolerance, name)
		assert.InEpsilon(t, test.worst+addedTime.Seconds(), worst, tolerance, name)
	}
}

func TestLargeDeltaSharesTheLinkWithAssignments(t *testing.T) {
	t.Parallel()
	// Each scheduler needs about three seconds for 100 copies of the delta, and the silence timeout is 1.5 s.
	spec := parseText(t, `
duration: 1s
settle: 20s
config: {cycle: 100ms, heartbeat_interval: 500ms}
gateways: 300
workers: [{count: 10, capacity: 10GB, download_budget: 1GB/s, disk_rate: 10GB/s}]
datasets: [{name: history, chunks: 20000, chunk_size: 1kB, replicas: 1}]
events: [{at: 0s, action: correct_chunks, count: 20000, atomic: true}]`)
	var maxQueueTime, sendingTime time.Duration
	s := newSimulation(spec, Options{AfterStep: func(cluster Inspector) error {
		if s := cluster.s; s.isLoaded && len(s.checker.unserved) > 0 {
			maxQueueTime = max(maxQueueTime, s.log.leader.uplink.messages.busyUntil-s.now)
			sendingTime = s.checker.commitTimes.GetAgeAbove(s.checker.unserved[0].number-1, s.now)
		}
		return nil
	}})
	result, err := s.run(t.Context())
	require.NoError(t, err)
	assert.Zero(t, result.UnfinishedChanges)
	assert.Greater(t, sendingTime, s.settings.SilenceTimeout())
	assert.Less(t, maxQueueTime, 200*time.Millisecond)
	for _, host := range s.gateways {
		assert.Less(t, host.process.stream.openedAt, s.measuredFrom, "%s has reconnected", host.name)
	}
}
