package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSmallChunksUseTheSpaceThatTheLargestLeaves(t *testing.T) {
	assert.EqualValues(t, 200, newSpaceRounder([]int64{100, 100, 100})(nil, 290))
	getUsableBytes := newSpaceRounder([]int64{100, 30, 30, 100, 30})
	for byteCount, expected := range map[int64]int64{20: 0, 90: 90, 120: 100, 160: 160, 199: 190, 300: 300} {
		assert.Equal(t, expected, getUsableBytes(nil, byteCount), "of %d bytes", byteCount)
	}
	assert.Zero(t, newSpaceRounder(nil)(nil, 0))
}
