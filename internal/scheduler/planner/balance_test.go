package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) addWorkersOfOperator(operator string, count int, capacity int64) (workers []placement.Worker) {
	for range count {
		name := fmt.Sprint(operator, "-", h.Number())
		workers = append(workers, h.Connect(h.Register(name, operator, capacity)))
	}
	return workers
}

func TestBalanceContinuesIfTheFullestWorkersCannotShed(t *testing.T) {
	for _, smallCount := range []int{4, 50} {
		t.Run(fmt.Sprint(smallCount), func(t *testing.T) {
			h := newHarness(t)
			h.SetFloor(2)
			source := h.addWorkersOfOperator("a", 1, 140*chunkSize)[0]
			small := h.addWorkersOfOperator("b", smallCount, int64(100/smallCount)*chunkSize)
			for key := range int64(100) {
				h.AddVisible(key, key+1, chunkSize, source, small[int(key)%smallCount])
			}
			h.addWorkersOfOperator("a", 3, 140*chunkSize)
			// The mean fill is 200/660, so the band ends at 46 chunks.
			h.runUntil(200, func() bool { return source.Usage().ActiveBytes() <= 46*chunkSize })
			h.runCycles(200)
			assert.LessOrEqual(t, h.assignedCount[pb.Reason_REASON_BALANCE], 75)
			assert.NoError(t, h.planner.CheckSettled())
		})
	}
}

func TestBalanceContinuesIfTheEmptiestWorkersCannotReceive(t *testing.T) {
	for _, operatorCount := range []int{1, 30} {
		t.Run(fmt.Sprint(operatorCount), func(t *testing.T) {
			h := newHarness(t)
			h.SetFloor(1)
			workers := h.addWorkersOfOperator("0", 2, 100*chunkSize)
			h.fillWorker(workers[0], 0, 39)
			h.fillWorker(workers[1], 39, 1)
			for index := range 30 {
				h.addWorkersOfOperator(fmt.Sprint(index%operatorCount), 1, chunkSize/2)
			}
			h.runUntil(400, func() bool { return workers[0].Usage().ActiveBytes() <= 21*chunkSize })
		})
	}
}
