package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestBriefChangeOvertakesALargeChunk(t *testing.T) {
	for name, partCount := range map[string]uint64{"whole": 1, "in parts": 20} {
		h := startIdleWorker(t)
		for index := range partCount {
			order := newOrder(10+index, 40*testRate/int64(partCount), reasonChange)
			if partCount > 1 {
				order.ObjectSize = 40 * testRate
			}
			h.assignOrder(10+index, order)
		}
		h.advanceTime(2 * h.settings.Cycle)
		assert.Less(t, h.measureDownload(100, newOrder(100, testRate/100, reasonChange)), 3*time.Second, name)
	}
}
