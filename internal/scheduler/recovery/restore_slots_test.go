package recovery

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRestoreCountsTheCopiesThatFitInEachGap(t *testing.T) {
	buildSpaces := func(workerCount, operatorCount int, byteCount int64) map[string][]workerSpace {
		spaces := map[string][]workerSpace{}
		for index := range workerCount {
			operator := strconv.Itoa(index % operatorCount)
			spaces[operator] = append(spaces[operator], workerSpace{byteCount: byteCount})
		}
		return spaces
	}
	sizes := []int64{100, 100, 100, 100, 175}
	assert.False(t, hasSlotsForCopies(sizes, 3, buildSpaces(14, 14, 188)), "each gap holds one of 15 copies")
	assert.True(t, hasSlotsForCopies(sizes, 3, buildSpaces(15, 15, 188)))
	assert.True(t, hasSlotsForCopies(sizes, 3, buildSpaces(15, 3, 188)))
	assert.False(t, hasSlotsForCopies(sizes, 3, buildSpaces(40, 40, 174)), "no gap holds the largest chunk")
	assert.False(t, hasSlotsForCopies(append([]int64{0, 1}, sizes...), 3, buildSpaces(14, 14, 188)), "a small chunk adds no slot for the others")
	sizes = []int64{70, 70, 70, 70, 175, 175}
	assert.False(t, hasSlotsForCopies(sizes, 3, buildSpaces(11, 11, 188)), "each gap holds one large copy or two small ones")
	assert.True(t, hasSlotsForCopies(sizes, 3, buildSpaces(12, 12, 188)))
	assert.True(t, hasSlotsForCopies(nil, 0, nil))
}
