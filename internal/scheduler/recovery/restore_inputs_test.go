package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSmallChunksUseTheSpaceThatTheLargestLeaves(t *testing.T) {
	assert.EqualValues(t, 200, newSpaceRounder([]int64{100, 100, 100}, 3)(nil, 290))
	for byteCount, expected := range map[int64]int64{20: 0, 90: 90, 120: 100, 160: 160, 199: 190, 300: 300} {
		assert.Equal(t, expected, newSpaceRounder([]int64{100, 30, 30, 100, 30}, 3)(nil, byteCount), "of %d bytes", byteCount)
	}
	getUsableBytes := newSpaceRounder([]int64{100, 100, 30}, 2)
	for _, expected := range []int64{130, 130, 100} {
		assert.Equal(t, expected, getUsableBytes(nil, 190), "a small chunk has only two copies")
	}
	assert.Zero(t, newSpaceRounder(nil, 0)(nil, 0))
}
