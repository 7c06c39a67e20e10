package cachedmap_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cachedmap"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	const keyCount = 4
	var actual cachedmap.Map[int, int]
	expected, random := map[int]int{}, rand.New(rand.NewPCG(1, 2))
	for step := range 10_000 {
		switch key := random.IntN(keyCount); random.IntN(5) {
		case 0:
			actual.Delete(key)
			delete(expected, key)
		case 1:
			for visitedKey, value := range actual.All() {
				require.Equal(t, expected[visitedKey], value)
				actual.Set(visitedKey, value+1)
				expected[visitedKey]++
			}
		default:
			actual.Set(key, step)
			expected[key] = step
		}
		for key := range keyCount {
			_, expectedFound := expected[key]
			_, found := actual.Lookup(key)
			require.Equal(t, expectedFound, found)
			require.Equal(t, expected[key], actual.Get(key))
		}
		require.Equal(t, expected, maps.Collect(actual.All()))
		require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(actual.Keys()))
		require.Equal(t, len(expected), actual.Len())
	}
}
