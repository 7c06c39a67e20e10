package gctuner

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPercentFallsOnlyForALargeHeap(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 200 << 20: 100, 400 << 20: 50, 4 << 30: 30} {
		assert.Equal(t, expected, selectPercent(liveBytes, GatewayHeadroomBytes), "%d live bytes", liveBytes)
	}
}

func TestPercentRisesForASmallHeap(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{1 << 20: 400, 12 << 20: 200, 24 << 20: 100} {
		assert.Equal(t, expected, selectPercent(liveBytes, GatewayHeadroomBytes), "%d live bytes", liveBytes)
	}
}
