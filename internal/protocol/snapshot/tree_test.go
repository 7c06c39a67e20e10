package snapshot

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The tree grows to three levels and shrinks to nothing. Every earlier clone
// must keep its contents.
func TestTreeMatchesMap(t *testing.T) {
	const keyCount = 4000
	random := rand.New(rand.NewPCG(1, 2))
	var current tree[int64]
	model := map[int64]bool{}
	var clones []tree[int64]
	var expectedKeys [][]int64
	for _, insertShare := range []float64{1, 0.2, 0.9, 0.02, 0.5, 0} {
		for _, keys := range [][]int{random.Perm(keyCount), slices.Sorted(slices.Values(random.Perm(keyCount)))} {
			for batch := range slices.Chunk(keys, 500) {
				owner := new(treeOwner)
				for _, index := range batch {
					key := int64(2*index - keyCount)
					if random.Float64() < insertShare {
						require.Equal(t, !model[key], current.putValue(key, -key, owner))
						model[key] = true
					} else if model[key] {
						current.deleteKey(key, owner)
						delete(model, key)
					}
				}
				clones, expectedKeys = append(clones, current), append(expectedKeys, slices.Sorted(maps.Keys(model)))
			}
		}
	}
	require.Nil(t, current.root)
	for index, clone := range clones {
		var keys []int64
		for key, value := range clone.scanAll {
			require.Equal(t, -key, value)
			keys = append(keys, key)
		}
		require.Equal(t, expectedKeys[index], keys)
		require.Len(t, keys, clone.length)
		for key := int64(-keyCount - 1); key <= keyCount; key += 7 {
			floorCount, _ := slices.BinarySearch(keys, key+1)
			floorKey, value := clone.findFloor(key)
			if (value == nil) != (len(keys) == 0) || value != nil && floorKey != keys[max(floorCount-1, 0)] {
				t.Fatalf("findFloor(%d) of clone %d returned key %d", key, index, floorKey)
			}
		}
	}
}
