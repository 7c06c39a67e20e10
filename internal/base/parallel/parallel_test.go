package parallel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRangesCoverEachIndexOnce(t *testing.T) {
	for _, length := range []int{0, 1, 19, 20, 21, 1003} {
		visitCounts := make([]int, length)
		RunRanges(length, 10, func(start, end int) {
			assert.GreaterOrEqual(t, end-start, min(length, 10))
			for index := start; index < end; index++ {
				visitCounts[index]++
			}
		})
		assert.Equal(t, slices.Repeat([]int{1}, length), visitCounts)
	}
}
