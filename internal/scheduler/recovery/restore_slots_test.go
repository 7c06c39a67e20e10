package recovery

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
)

func buildSpaces(workerCount, operatorCount int, byteCount int64) (operators []*operatorSpace) {
	for index := range workerCount {
		if index < operatorCount {
			operators = append(operators, &operatorSpace{name: strconv.Itoa(index)})
		}
		operators[index%operatorCount].addWorker(nil, byteCount)
	}
	return operators
}

func TestSmallChunksUseTheSpaceThatTheLargestLeaves(t *testing.T) {
	assert.False(t, canPackCopies([]int64{100, 100, 100}, 3, buildSpaces(4, 4, 290)), "each gap holds two of 9 copies")
	assert.True(t, canPackCopies([]int64{100, 30, 30, 100, 30}, 3, buildSpaces(6, 6, 160)))
	assert.False(t, canPackCopies([]int64{100, 30, 30, 100, 30}, 3, buildSpaces(6, 6, 159)))
	assert.False(t, canPackCopies([]int64{100, 100, 30}, 2, buildSpaces(3, 3, 190)), "a small chunk has only two copies")
	assert.False(t, canPackCopies([]int64{1}, 3, buildSpaces(9, 2, 1000)), "an operator holds one copy")
}

func TestRestoreCountsTheCopiesThatFitInEachGap(t *testing.T) {
	sizes := []int64{100, 100, 100, 100, 175}
	assert.False(t, canPackCopies(sizes, 3, buildSpaces(14, 14, 188)), "each gap holds one of 15 copies")
	assert.True(t, canPackCopies(sizes, 3, buildSpaces(15, 15, 188)))
	assert.True(t, canPackCopies(sizes, 3, buildSpaces(15, 3, 188)))
	assert.False(t, canPackCopies(sizes, 3, buildSpaces(40, 40, 174)), "no gap holds the largest chunk")
	assert.False(t, canPackCopies(append([]int64{0, 1}, sizes...), 3, buildSpaces(14, 14, 188)), "a small chunk adds no slot for the others")
	sizes = []int64{70, 70, 70, 70, 175, 175}
	assert.False(t, canPackCopies(sizes, 3, buildSpaces(11, 11, 188)), "each gap holds one large copy or two small ones")
	assert.True(t, canPackCopies(sizes, 3, buildSpaces(12, 12, 188)))
	assert.True(t, canPackCopies(nil, 0, nil))
}
