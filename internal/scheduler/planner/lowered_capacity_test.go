package planner_test

import (
	"fmt"
	"testing"
)

func TestWorkerShedsTheReplicasAboveALoweredCapacity(t *testing.T) {
	for _, capacity := range []int64{chunkSize / 2, 3 * chunkSize / 2, 19 * chunkSize / 10} {
		for _, otherCount := range []int64{14, 18} {
			t.Run(fmt.Sprint(capacity, otherCount), func(t *testing.T) {
				h := newHarness(t)
				h.SetFloor(1)
				lowered := h.registerWorker("lowered", "", 20*chunkSize, chunkSize)
				h.fillWorker(lowered, 0, 2)
				h.fillWorker(h.registerWorker("other", "", 20*chunkSize, chunkSize), 2, otherCount)
				h.registerWorker("lowered", "", capacity, chunkSize)
				h.runUntil(300, func() bool { return lowered.Usage().ActiveBytes() <= capacity })
			})
		}
	}
}
