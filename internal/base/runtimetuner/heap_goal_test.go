package runtimetuner

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALargeHeapWithoutABurstIsCollectedEarlier(t *testing.T) {
	assert.Equal(t, 100, computeGCPercent(0, 0))
	assert.Equal(t, 100, computeGCPercent(2e8, 1e6))
	assert.Equal(t, 10, computeGCPercent(4e9, 1e6))
	assert.Equal(t, 30, computeGCPercent(4e9, 3e8))
	assert.Equal(t, 100, computeGCPercent(4e9, 2e9))
}
