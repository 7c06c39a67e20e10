package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedQueueEqualsAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var queue demandQueue
	var expected []demand
	for range 500 {
		for range random.IntN(30) {
			added := demand{task: new(task), batch: random.Uint64N(50)}
			queue.insert(added)
			expected = append(expected, added)
		}
		slices.SortStableFunc(expected, compareDemands)
		var actual []demand
		for entry := range queue.listDemands() {
			actual = append(actual, *entry)
		}
		require.True(t, slices.Equal(expected, actual))
		require.Equal(t, len(expected), queue.length)
		servedCount := min(random.IntN(25), len(expected))
		prefix := queue.extendPrefix(nil, servedCount+random.IntN(2*maxDemandBlockLength))
		queue.restorePrefix(prefix, servedCount)
		expected = expected[servedCount:]
	}
	require.Greater(t, len(expected), 2*maxDemandBlockLength)
}

// BenchmarkDemandQueueStep inserts and serves the demands of one step of a mass repair.
func BenchmarkDemandQueueStep(b *testing.B) {
	const queuedCount = 5_000_000
	random := rand.New(rand.NewPCG(1, 0))
	var queue demandQueue
	for index := range uint64(queuedCount) {
		queue.insert(demand{rank: index})
	}
	for b.Loop() {
		for range maxReviewsPerStep {
			queue.insert(demand{rank: random.Uint64N(queuedCount)})
		}
		queue.restorePrefix(queue.extendPrefix(nil, maxReviewsPerStep), maxReviewsPerStep)
	}
}
