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
		queue.mergeInserted()
		slices.SortStableFunc(expected, compareDemands)
		require.True(t, slices.Equal(expected, queue.demands))
		servedCount := min(random.IntN(25), len(expected))
		expected, queue.demands = expected[servedCount:], queue.demands[servedCount:]
	}
}
