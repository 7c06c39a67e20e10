package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// Each test here compares the model with a figure that can be computed by hand.

// publicationSeconds is the time from a decision to the gateways in parseThreeSites. The decision and the publication
// each take one write to the archive and one commit. Leadership moves to the archive's site, whose nearest voter is 0.1 s away.
const publicationSeconds = 2 * (0.1 + 0.1)

// parseThreeSites returns an idle fleet with default settings, in which a chunk takes 10 s.
func parseThreeSites(t *testing.T, events string) *scenario.Scenario {
	spec, err := scenario.Parse([]byte(`
duration: 1m
settle: 1m
network_latency: 1ms
sites:
  - {name: a, share: 1, round_trip: {b: 100ms, c: 200ms}}
  - {name: b, share: 1, round_trip: {c: 300ms}}
  - {name: c, share: 1}
gateways: 6
workers: [{count: 30, capacity: 1GB, download_budget: 1MB/s, disk_rate: 5MB/s}]
datasets: [{name: history, chunks: 100, chunk_size: 10MB}]
config: {pause_rebalance: true}
queries: {rate: 20/s}
events: [` + events + `]`))
	require.NoError(t, err)
	return spec
}

func TestEditMovesItsPatchAndItsRevertMovesNothing(t *testing.T) {
	spec := parseThreeSites(t, "{at: 1s, action: correct_chunks, count: 1, atomic: true, changed_fraction: 0.01}, {at: 30s, action: revert_change}")
	result := runScenario(t, spec, Options{Scale: ScaleLarge})
	assertPromisesKept(t, result)
	assert.EqualValues(t, 3*100_000, result.BytesMoved)
	assert.Equal(t, result.BytesMoved, result.OriginBytes)
	assert.InDelta(t, 4+publicationSeconds, result.BurstSeconds.Max, 1, "the build takes 2 s, and the patch two handshakes and three flights")
	assert.InDelta(t, 3+publicationSeconds, result.RevertSeconds.Max, 1, "reading the retained copy takes 2 s")
	assert.Greater(t, slices.Min(result.TimeOverBoundSamples), 1.0)
}

func TestRevertWithinOneSiteTakesOnlyTheReadOfItsCopy(t *testing.T) {
	spec := parseThreeSites(t, "{at: 1s, action: correct_chunks, count: 1, atomic: true}, {at: 30s, action: revert_change}")
	spec.Sites = spec.Sites[:1]
	result := runScenario(t, spec, Options{Scale: ScaleLarge})
	assertPromisesKept(t, result)
	assert.Greater(t, result.RevertSeconds.Max, 2.0, "reading the retained copy takes 2 s")
	assert.Less(t, result.RevertSeconds.Max, 2.3, "the messages take 10 ms, the archive twice 100 ms, and no step waits for a cycle")
}

func TestOriginFirstByteDelaysAnEdit(t *testing.T) {
	spec := parseThreeSites(t, "{at: 1s, action: correct_chunks, count: 1, changed_fraction: 0.001}")
	undelayed := runScenario(t, spec, Options{Scale: ScaleLarge})
	spec.OriginFirstByte = 800 * time.Millisecond
	assert.InDelta(t, 0.8, runScenario(t, spec, Options{Scale: ScaleLarge}).BurstSeconds.Max-undelayed.BurstSeconds.Max, 0.3)
}

func TestCommitTakesTheRoundTripToTheNearestVoter(t *testing.T) {
	c := newTestCluster(parseThreeSites(t, ""), Options{Scale: ScaleSmall})
	require.NoError(t, c.start())
	c.log.leader = c.log.hosts[0].process
	assert.Equal(t, 100*time.Millisecond, c.log.getQuorumRoundTrip(c.log.leader.host))
	c.isolateSite(1, c.now+time.Minute)
	assert.Equal(t, 200*time.Millisecond, c.log.getQuorumRoundTrip(c.log.leader.host))
}

func TestIsolatedSiteServesItsOwnReads(t *testing.T) {
	spec := parseThreeSites(t, "{at: 1s, action: partition_site, site: a, duration: 50s}, {at: 2s, action: correct_chunks, count: 1}")
	result := runScenario(t, spec, Options{Scale: ScaleLarge})
	assertPromisesKept(t, result)
	assert.Zero(t, result.Queries.Failed)
	assert.Less(t, result.RemoteReadFraction, 0.01)
	assert.Greater(t, result.BurstSeconds.Max, 49.0, "the publisher is at the isolated site")
}

func TestSmallSiteReadsRemotely(t *testing.T) {
	spec := parseThreeSites(t, "")
	spec.Sites[0].Share, spec.Sites[1].Share = 3, 2
	result := runScenario(t, spec, Options{Scale: ScaleLarge})
	assert.InDelta(t, 1.0/12, result.RemoteReadFraction, 0.03, "a sixth of the gateways lack half of the chunks")
	assert.InDelta(t, 0.25, result.Queries.LatencySeconds.P99, 0.06)
}

func TestRepairComesFromPeers(t *testing.T) {
	spec := parseThreeSites(t, "{at: 1s, action: crash_workers, count: 1}")
	spec.Settle = 3 * time.Minute
	result := runScenario(t, spec, Options{Scale: ScaleLarge})
	assertPromisesKept(t, result)
	assert.Less(t, result.OriginBytes, result.BytesMoved/4)
}

func TestGatewaysShareSnapshotsAndSchedulersFreeClosedStreams(t *testing.T) {
	s := newSimulation(parseThreeSites(t, "{at: 1s, action: pause_schedulers, target: leader, duration: 9s}, {at: 20s, action: correct_chunks, count: 5}"), Options{Scale: ScaleLarge})
	_, err := s.run(t.Context())
	require.NoError(t, err)
	for _, gateway := range s.gateways {
		assert.Same(t, s.checker.newest, gateway.process.served, gateway.name)
	}
	var streams []*stream
	for _, host := range s.log.hosts {
		streams = append(streams, host.process.streams...)
	}
	nodeCount := len(s.workers) + len(s.gateways)
	assert.Greater(t, len(streams), nodeCount)
	assert.Len(t, slices.DeleteFunc(streams, func(st *stream) bool { return st == nil }), nodeCount)
}

func TestTransferBound(t *testing.T) {
	var workers []*workerHost
	for index, budget := range []float64{100, 100, 10, 5, 5} {
		operator := []string{"a", "a", "b", "c", "d"}[index]
		workers = append(workers, &workerHost{Worker: scenario.Worker{Operator: operator, Class: &scenario.WorkerClass{DownloadBudget: budget}}})
	}
	rates := measureOperatorRates(workers)
	assert.InDelta(t, 100.0/5, rates.computeTransferSeconds(100, 100, 3), 1e-9, "one chunk waits for the third fastest operator")
	assert.InDelta(t, 2*1000.0/20, rates.computeTransferSeconds(1000, 1, 3), 1e-9, "operator a takes only one replica")
	assert.InDelta(t, 1100.0/220, rates.computeTransferSeconds(1100, 1, 1), 1e-9, "single replicas use every budget")
}

func TestZipfTailMatchesTheCatalog(t *testing.T) {
	const drawCount = 200_000
	for _, exponent := range []float64{0, 0.8, 1, 2} {
		spec, random := parseThreeSites(t, ""), rand.New(rand.NewPCG(1, 1))
		spec.Queries.Zipf = exponent
		catalog, tail := spec.NewCatalog(), newZipfTail(exponent, headRankCount, 100)
		var tailShare, weightedRanks, drawnRanks float64
		for rank := headRankCount; rank < 100; rank++ {
			_, share, _ := catalog.GetChunkByRank(rank)
			tailShare += share
			weightedRanks += share * float64(rank)
		}
		for range drawCount {
			drawnRanks += float64(tail.drawRank(random))
		}
		assert.InDelta(t, weightedRanks/tailShare, drawnRanks/drawCount, 0.2, "exponent %g", exponent)
	}
}
