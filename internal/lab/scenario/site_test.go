package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const threeSitesText = `
duration: 1h
network_latency: 5ms
gateways: 20
sites:
  - {name: america, share: 45, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 35}
  - {name: asia, share: 20, round_trip: {europe: 220ms}}
workers:
  - {count: 200, capacity: 200MB, download_budget: 1MB/s, operators: 100}
  - {count: 20, capacity: 400MB, download_budget: 1MB/s, operators: 20}
datasets: [{name: history, chunks: 10000, chunk_size: 1MB}]
`

func TestLatencyIsHalfOfTheRoundTripInBothDirections(t *testing.T) {
	s := mustParse(t, threeSitesText)
	require.NoError(t, s.CheckRoundTrips())
	assert.Equal(t, 110*time.Millisecond, s.GetLatency(1, 2))
	assert.Equal(t, 110*time.Millisecond, s.GetLatency(2, 1))
	assert.Equal(t, 5*time.Millisecond, s.GetLatency(2, 2))
	s = mustParse(t, minimalText+"sites: [{name: a, share: 1}, {name: b, share: 1}]")
	assert.ErrorContains(t, s.CheckRoundTrips(), `missing between "a" and "b"`)
}

func TestEachClassAndTheGatewaysFollowTheShares(t *testing.T) {
	s := mustParse(t, threeSitesText)
	var gatewayCounts [3]int
	for _, site := range s.ListGatewaySites() {
		gatewayCounts[site]++
	}
	assert.Equal(t, [3]int{9, 7, 4}, gatewayCounts)
	workerCounts := map[*WorkerClass][]int{&s.Workers[0]: {0, 0, 0}, &s.Workers[1]: {0, 0, 0}}
	for _, worker := range s.NewFleet().Workers {
		workerCounts[worker.Class][worker.Site]++
	}
	assert.Equal(t, []int{90, 70, 40}, workerCounts[&s.Workers[0]])
	assert.Equal(t, []int{9, 7, 4}, workerCounts[&s.Workers[1]])
}

func TestPlacerGivesEachLargeSiteEveryChunk(t *testing.T) {
	s := mustParse(t, threeSitesText)
	fleet := s.NewFleet()
	placer, asiaCount := fleet.NewPlacer(), 0
	for _, chunk := range s.NewCatalog().ListChunks(0) {
		var replicaCounts [3]int
		for _, holder := range placer.PlaceChunk(chunk) {
			replicaCounts[fleet.Workers[holder].Site]++
		}
		require.Contains(t, [][3]int{{1, 1, 1}, {2, 1, 0}, {1, 2, 0}}, replicaCounts)
		asiaCount += replicaCounts[2]
	}
	assert.InDelta(t, 6000, asiaCount, 200)
}
