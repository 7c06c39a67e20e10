package sortedlist

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type number int64

func (n number) Key() int64 { return int64(n) }

func TestListAgreesWithASortedSlice(t *testing.T) {
	var expected []number
	var list List[number]
	for value := range number(2 * maxBlockLength) {
		list.Set(value + 1)
		expected = append(expected, value+1)
	}
	require.Equal(t, NewFromSorted(expected), list)
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 100_000 {
		value := 1 + number(random.IntN(4*maxBlockLength))
		index, found := slices.BinarySearch(expected, value)
		_, isListed := list.Get(value.Key())
		require.Equal(t, found, isListed)
		if step%20 == 0 {
			previous, next := list.FindNeighbors(value.Key())
			require.Equal(t, slices.Concat([]number{0}, expected, []number{0})[index:index+2], []number{previous, next})
			require.True(t, slices.Equal(expected[index:], slices.Collect(list.Ascend(value.Key()))))
			require.Len(t, expected, list.Len())
		}
		if found {
			require.Equal(t, value, list.At(index))
			expected = slices.Delete(expected, index, index+1)
		}
		if isGrowing := step/25_000%2 == 1; isGrowing {
			list.Set(value)
			expected = slices.Insert(expected, index, value)
		} else {
			list.Delete(value.Key())
		}
	}
	require.Equal(t, expected, slices.Collect(list.Values()))
}
