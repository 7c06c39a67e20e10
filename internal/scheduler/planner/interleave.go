package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxInterleavingWindow bounds the cost of moving a task within its queue.
const maxInterleavingWindow = 2048

// canInterleave reports whether the version's next replica can wait without delaying
// its change, because the rest of the queue takes longer than its transfer.
func (q *demandQueues) canInterleave(version placement.Version, reason pb.Reason, freeSeconds float64) bool {
	return priority.IsLongChange(reason) && float64(version.Size())/q.fleet.GetMeanRate() < freeSeconds
}

// interleaveDemand moves demands[0], which has just got a replica and needs more, to a
// pseudorandom index. Otherwise workers that finish together, as those on one link do,
// would keep getting the same chunks. The window is half the number of parallel downloads.
func (q *demandQueues) interleaveDemand(demands []demand) {
	parallelCount := float64(q.fleet.Usable.Len())
	if budget := q.Settings.OriginBudget; budget > 0 {
		parallelCount = min(parallelCount, parallelCount*budget/q.fleet.GetTotalRate())
	}
	moved, current := demands[0], demands[0].task
	window := min(int(parallelCount/2)+1, len(demands), maxInterleavingWindow)
	seed := fleet.GetRank(uint32(current.version.ID())) + current.planned[len(current.planned)-1].ID()
	index := fleet.GetRank(seed) % uint32(window)
	copy(demands, demands[1:index+1])
	demands[index] = moved
}
