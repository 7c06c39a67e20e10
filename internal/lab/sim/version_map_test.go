package sim

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionMapEqualsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	actual, expected := newPreloadedMap([]uint32{3, 5, 90}, func(uint64) int { return 1 }), map[uint64]int{3: 1, 5: 1, 90: 1}
	for range 5000 {
		version, value := 1+random.Uint64N(100)+random.Uint64N(2)<<42, random.IntN(3)
		require.Equal(t, expected[version], actual.get(version))
		actual.set(version, value)
		if expected[version] = value; value == 0 {
			delete(expected, version)
		}
		require.True(t, maps.Equal(expected, maps.Collect(actual.all())))
		require.Len(t, expected, actual.length)
	}
}
