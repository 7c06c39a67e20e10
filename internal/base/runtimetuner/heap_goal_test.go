package runtimetuner

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALargeHeapWithoutABurstIsCollectedEarlier(t *testing.T) {
	assert.Equal(t, 100, computeGCPercent(0, 0))
	assert.Equal(t, 100, computeGCPercent(2e8, 4e6))
	assert.Equal(t, 10, computeGCPercent(4e9, 4e6))
	assert.Equal(t, 30, computeGCPercent(4e9, 1.2e9))
	assert.Equal(t, 100, computeGCPercent(4e9, 8e9))
}
