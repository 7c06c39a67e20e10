package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func filterAction(timeline []Event, action Action) []Event {
	return slices.DeleteFunc(slices.Clone(timeline), func(event Event) bool { return event.Action != action })
}

func TestTimelineMergesIndependentSources(t *testing.T) {
	s := mustParse(t, minimalText+`
churn: {restarts: 1/s, restart_downtime: 10s}
corrections: {rate: 2/s}
events: [{at: 1m, action: shift_popularity, every: 10m, times: 3}]`)
	timeline := s.BuildTimeline()
	assert.True(t, slices.IsSortedFunc(timeline, func(a, b Event) int { return cmp.Compare(a.At, b.At) }))
	assert.InEpsilon(t, 7200, len(filterAction(timeline, CorrectChunks)), 0.05)
	shifts := filterAction(timeline, ShiftPopularity)
	require.Len(t, shifts, 3)
	assert.Equal(t, 21*time.Minute, shifts[2].At)
	assert.NotEqual(t, shifts[0].NewRandom().Uint64(), shifts[1].NewRandom().Uint64())
	restarts := filterAction(timeline, CrashWorkers)
	var downtime time.Duration
	for _, restart := range restarts {
		downtime += restart.Duration
	}
	assert.InEpsilon(t, 10, downtime.Seconds()/float64(len(restarts)), 0.1)

	s.Corrections.Rate = 1
	assert.Equal(t, restarts, filterAction(s.BuildTimeline(), CrashWorkers))
	s.Seed++
	assert.NotEqual(t, restarts, filterAction(s.BuildTimeline(), CrashWorkers))
}

func TestDrawChunkFollowsZipf(t *testing.T) {
	for _, exponent := range []float64{0, 0.6, 1, 2} {
		s := mustParse(t, minimalText+fmt.Sprintf("queries: {zipf: %g}", exponent))
		catalog, random := s.NewCatalog(), s.NewRandom("test")
		const drawCount = 100_000
		counts := map[uint64]float64{}
		for range drawCount {
			chunk, _ := catalog.DrawChunk(random)
			counts[chunk.Object]++
		}
		var totalWeight float64
		for rank := range 20 {
			totalWeight += math.Pow(float64(rank+1), -exponent)
		}
		for rank := range 20 {
			chunk, share, _ := catalog.GetChunkByRank(rank)
			expected := math.Pow(float64(rank+1), -exponent) / totalWeight
			assert.InDelta(t, expected, share, 1e-9)
			assert.InDelta(t, expected*drawCount, counts[chunk.Object], 5*math.Sqrt(expected*drawCount), "exponent %g, rank %d", exponent, rank)
		}
	}
}

func TestChunkSizesKeepTheirMeanAndAreClipped(t *testing.T) {
	s := mustParse(t, minimalText)
	s.Datasets[0].Chunks, s.Datasets[0].ChunkSizeSigma = 50_000, 0.5
	var total, largest int64
	for _, chunk := range s.NewCatalog().ListChunks(0) {
		total, largest = total+chunk.Size, max(largest, chunk.Size)
	}
	assert.InEpsilon(t, 1e6, total/50_000, 0.01)
	assert.EqualValues(t, 4e6, largest)
}

func TestChangesReproduceTheCatalog(t *testing.T) {
	s := mustParse(t, minimalText)
	rapid.Check(t, func(t *rapid.T) {
		catalog := s.NewCatalog()
		model := catalog.ListChunks(0)
		for range 20 {
			event := Event{
				Action: rapid.SampledFrom([]Action{CorrectChunks, RepartitionChunks, AppendChunks}).Draw(t, "action"),
				Count:  rapid.IntRange(1, 6).Draw(t, "count"), Into: rapid.IntRange(1, 6).Draw(t, "into"),
				Atomic: rapid.Bool().Draw(t, "atomic"), seed: rapid.Uint64().Draw(t, "seed"),
			}
			changes, err := catalog.ApplyEvent(event)
			if err != nil {
				continue
			}
			for _, change := range changes {
				var growth int64
				for _, removed := range change.Remove {
					index := slices.Index(model, removed)
					require.GreaterOrEqual(t, index, 0)
					model, growth = slices.Delete(model, index, index+1), growth-removed.Size
				}
				for _, added := range change.Add {
					model, growth = append(model, added), growth+added.Size
				}
				require.Equal(t, event.Action == AppendChunks, growth != 0)
			}
		}
		slices.SortFunc(model, func(a, b Chunk) int { return cmp.Compare(a.Start, b.Start) })
		require.Equal(t, model, catalog.ListChunks(0))
		var ranked []Chunk
		var end int64
		for rank, chunk := range model {
			require.Equal(t, end, chunk.Start)
			end = chunk.End
			chunk, _, _ = catalog.GetChunkByRank(rank)
			ranked = append(ranked, chunk)
		}
		require.ElementsMatch(t, model, ranked)
		require.Equal(t, len(model), catalog.CountChunks())
	})
}

func TestNewestFirstRanksAppendsHighest(t *testing.T) {
	catalog := mustParse(t, minimalText+"queries: {newest_first: true, long_chunks: 5}").NewCatalog()
	changes, err := catalog.ApplyEvent(Event{Action: AppendChunks, Count: 1})
	require.NoError(t, err)
	hottest, _, _ := catalog.GetChunkByRank(0)
	second, _, _ := catalog.GetChunkByRank(1)
	assert.Equal(t, changes[0].Add[0], hottest)
	assert.Equal(t, hottest.Start, second.End)
	from, to := catalog.GetScanRange(hottest)
	assert.Equal(t, []int64{16 * KeysPerChunk, 21 * KeysPerChunk}, []int64{from, to})
}

// fixedObserver has worker 0 down, worker 4 downloading, and every chunk on workers 0, 2 and 3.
type fixedObserver struct{}

func (fixedObserver) IsEligible(worker int) bool    { return worker != 0 }
func (fixedObserver) IsDownloading(worker int) bool { return worker == 4 }
func (fixedObserver) ListHolders(Chunk) []int       { return []int{0, 2, 3} }

func TestSelectWorkers(t *testing.T) {
	s := mustParse(t, minimalText)
	fleet, catalog := s.NewFleet(), s.NewCatalog()
	selectWorkers := func(event Event) []int { return fleet.SelectWorkers(event, catalog, fixedObserver{}) }
	assert.ElementsMatch(t, []int{1, 2, 3, 4, 5}, selectWorkers(Event{Count: 9}))
	assert.Equal(t, []int{2, 3}, selectWorkers(Event{Count: 2, Select: SelectHottest}))
	assert.Equal(t, 4, selectWorkers(Event{Count: 2, Select: SelectDownloading})[0])
	assert.Equal(t, []int{4, 1}, selectWorkers(Event{Operators: 1, Select: SelectDownloading}))
	assert.Empty(t, selectWorkers(Event{Count: 1, Class: "large"}))
}

func TestSelectSchedulers(t *testing.T) {
	isEligible := func(index int) bool { return index != 0 }
	assert.Equal(t, []int{2}, SelectSchedulers(Event{Target: TargetLeader}, 2, isEligible))
	assert.Equal(t, []int{1}, SelectSchedulers(Event{Target: TargetFollower}, 2, isEligible))
	assert.ElementsMatch(t, []int{1, 2}, SelectSchedulers(Event{Target: TargetAll}, 2, isEligible))
	assert.Len(t, SelectSchedulers(Event{Target: TargetLeader}, -1, isEligible), 1)
}

func TestJoinersDrawTheirClassByCount(t *testing.T) {
	s := mustParse(t, minimalText)
	s.Workers = append(s.Workers, WorkerClass{Name: "large", Count: 2})
	operatorCounts := map[string]int{}
	for _, worker := range s.NewFleet().JoinWorkers(Event{Count: 4000}) {
		operatorCounts[worker.Operator]++
	}
	assert.InEpsilon(t, 1000, operatorCounts["operator-3"], 0.1)
	assert.InEpsilon(t, 1000, len(operatorCounts)-3, 0.1, "each large worker is its own operator")
}

func TestPlacerKeepsOperatorsDistinctUntilTheFleetIsFull(t *testing.T) {
	s := mustParse(t, `
duration: 1m
workers: [{count: 6, capacity: 10MB, download_budget: 1MB/s, operators: 3}]
datasets: [{name: history, chunks: 21, chunk_size: 1MB}]`)
	fleet, chunks := s.NewFleet(), s.NewCatalog().ListChunks(0)
	placer, replicaCounts := fleet.NewPlacer(), make([]int, 6)
	for _, chunk := range chunks[:20] {
		holders, operators := placer.PlaceChunk(chunk), map[string]bool{}
		require.NoError(t, s.CheckHolders(chunk, holders))
		for _, holder := range holders {
			operators[fleet.Workers[holder].Operator] = true
			replicaCounts[holder]++
		}
		require.Len(t, operators, 3)
	}
	assert.Equal(t, slices.Repeat([]int{10}, 6), replicaCounts)
	assert.ErrorContains(t, s.CheckHolders(chunks[20], placer.PlaceChunk(chunks[20])), "fewer than 3 operators have space")
}

func TestSelectReplicasTakesDistinctCopiesFromEachWorkerInTurn(t *testing.T) {
	listVersions := func(worker int) []uint64 { return map[int][]uint64{4: {1}, 7: {1, 2, 3}, 9: {5}}[worker] }
	replicas := SelectReplicas(Event{Count: 2}, []int{7, 2, 4}, listVersions)
	require.Len(t, replicas, 2)
	assert.Equal(t, []int{7, 4}, []int{replicas[0].Worker, replicas[1].Worker})
	assert.ElementsMatch(t,
		[]Replica{{Worker: 4, Version: 1}, {Worker: 7, Version: 1}, {Worker: 7, Version: 2}, {Worker: 7, Version: 3}},
		SelectReplicas(Event{Count: 9}, []int{7, 2, 4}, listVersions))
}

func TestRevertRestoresOnlyUnchangedChunks(t *testing.T) {
	catalog := mustParse(t, minimalText).NewCatalog()
	original := catalog.ListChunks(0)
	applyEvent := func(event Event) []*Change {
		changes, err := catalog.ApplyEvent(event)
		require.NoError(t, err)
		return changes
	}
	atomic := applyEvent(Event{Action: CorrectChunks, Count: 20, Atomic: true})[0]
	applyEvent(Event{Action: RepartitionChunks, Count: 2, Into: 1})
	revert := applyEvent(Event{Action: RevertChange})[0]
	assert.Same(t, atomic, revert.Reverted)
	require.Len(t, revert.Add, 18)
	for index, restored := range revert.Add {
		assert.Equal(t, original[restored.Start/KeysPerChunk].Content, restored.Content)
		assert.Greater(t, restored.Object, revert.Remove[index].Object)
	}
	assert.Empty(t, applyEvent(Event{Action: RevertChange}))
}

func TestDatasetsHaveTheirOwnRatesAndWriters(t *testing.T) {
	const text = `
duration: 100s
workers: [{count: 3, capacity: 1GB, download_budget: 1MB/s}]
datasets:
  - {name: slow, chunks: 1, chunk_size: 1kB, append_rate: 1/s}
  - {name: head, count: 2, chunks: 4, chunk_size: 1kB, append_rate: 10/s, writer: {depth: 5, reorganization_rate: 2/s}}
`
	spec, err := Parse([]byte(text))
	require.NoError(t, err)
	catalog, counts := spec.NewCatalog(), map[string]int{}
	for _, event := range spec.BuildTimeline() {
		finalizedKey := catalog.GetFinalizedKey(spec.FindDataset(event.Dataset))
		changes, err := catalog.ApplyEvent(event)
		require.NoError(t, err)
		for _, change := range changes {
			counts[change.Dataset+" "+string(change.Action)]++
			require.GreaterOrEqual(t, change.Add[0].Start, finalizedKey)
		}
	}
	for name, expected := range map[string]int{"slow append_chunks": 100, "head-1 append_chunks": 1000, "head-2 reorganize_head": 200} {
		require.InEpsilon(t, expected, counts[name], 0.3, name)
	}
	_, err = Parse([]byte(text + "events: [{at: 1s, action: correct_chunks, dataset: head, count: 1}]"))
	require.ErrorContains(t, err, `correct_chunks cannot name dataset "head-1", which has a writer`)
}
