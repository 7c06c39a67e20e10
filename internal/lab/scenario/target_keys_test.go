package scenario

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const groupedScenario = `
duration: 10m
sites: [{name: east, share: 1}, {name: west, share: 1}]
providers: [{name: large, share: 3}, {name: small, share: 7}]
workers: [{count: 200, capacity: 1TB, download_budget: 1MB/s, operators: 100, uplink: 2MB/s}]
datasets:
  - {name: history, chunks: 100, chunk_size: 1MB}
  - {name: head, count: 4, chunks: 20, chunk_size: 100kB}
appends: {rate: 1/s, dataset: head}
corrections: {rate: 1/s, dataset: history}
reorganizations: {rate: 1/s, dataset: head-2, depth: 7}
`

func parseGroupedScenario(t *testing.T, keys string) *Scenario {
	s, err := Parse([]byte(groupedScenario + keys))
	require.NoError(t, err)
	return s
}

type eligibleFleet struct{ FleetObserver }

func (eligibleFleet) IsEligible(int) bool { return true }

func TestProviderHasItsShareOfEachSite(t *testing.T) {
	s := parseGroupedScenario(t, "events: [{at: 0s, action: crash_workers, provider: large}]")
	fleet, countsBySite := s.NewFleet(), map[int]int{}
	for _, index := range fleet.SelectWorkers(s.Events[0], nil, eligibleFleet{}) {
		require.Equal(
			t,
			[]string{"--provider", "large", "--upload-limit", "7200MB/h"},
			fleet.Workers[index].ListFlags(),
		)
		countsBySite[fleet.Workers[index].Site]++
	}
	assert.Equal(t, map[int]int{0: 30, 1: 30}, countsBySite)
}

func TestBackgroundChangesStayInTheirDatasets(t *testing.T) {
	s := parseGroupedScenario(t, "")
	catalog, datasets, depths := s.NewCatalog(), map[Action]map[string]bool{}, map[int]bool{}
	for _, event := range s.BuildTimeline() {
		changes, err := catalog.ApplyEvent(event)
		require.NoError(t, err)
		change := changes[0]
		if datasets[event.Action] == nil {
			datasets[event.Action] = map[string]bool{}
		}
		datasets[event.Action][change.Dataset] = true
		if event.Action == ReorganizeHead {
			chunks := catalog.ListChunks(change.Add[0].Dataset)
			assert.Equal(t, chunks[len(chunks)-len(change.Add):], change.Add)
			depths[len(change.Add)] = true
		}
	}
	assert.Equal(t, map[Action]map[string]bool{
		AppendChunks:  {"head-1": true, "head-2": true, "head-3": true, "head-4": true},
		CorrectChunks: {"history": true}, ReorganizeHead: {"head-2": true},
	}, datasets)
	assert.Len(t, depths, 7)
}

func TestQueriesFollowTheirMix(t *testing.T) {
	s := parseGroupedScenario(t, `
queries:
  mix:
    - {share: 70, response_size: 1kB, newest: 3, dataset: head}
    - {share: 30, response_size: 4kB, max_response_size: 4MB}`)
	const drawCount, servedEnd = 100_000, 10 * KeysPerChunk
	catalog, random := s.NewCatalog(), s.NewRandom("test")
	var newestCount, historyCount, historyBytes float64
	for range drawCount {
		query, exists := catalog.DrawQuery(random, func(int) int64 { return servedEnd })
		require.True(t, exists)
		if query.ResponseSize == 1000 {
			newestCount++
			require.True(
				t,
				query.Chunk.Dataset > 0 && query.Chunk.End <= servedEnd &&
					query.Chunk.Start >= servedEnd-3*KeysPerChunk,
			)
		} else if query.Chunk.Dataset == 0 {
			historyCount, historyBytes = historyCount+1, historyBytes+float64(query.ResponseSize)
		}
	}
	assert.InDelta(t, 0.7, newestCount/drawCount, 0.01)
	assert.InEpsilon(t, s.Queries.Mix[1].GetMeanSize(1e6), historyBytes/historyCount, 0.03)
	assert.InDelta(t, 1000, s.Queries.Mix[0].GetMeanSize(math.MaxInt64), 0)
}

func TestUnknownGroupsAndProvidersAreRefused(t *testing.T) {
	for keys, expected := range map[string]string{
		"events: [{at: 0s, action: crash_workers, provider: other}]":               `no provider is named "other"`,
		"events: [{at: 0s, action: crash_workers}]":                                "exactly one of the keys",
		"queries: {mix: [{share: 1, newest: 1, dataset: head-5}]}":                 `no dataset is named "head-5"`,
		"queries: {mix: [{share: 1, dataset: head}]}":                              "needs the key newest",
		"queries: {mix: [{share: 1, response_size: 2kB, max_response_size: 1kB}]}": "max_response_size needs",
	} {
		_, err := Parse([]byte(groupedScenario + keys))
		assert.ErrorContains(t, err, expected)
	}
}
