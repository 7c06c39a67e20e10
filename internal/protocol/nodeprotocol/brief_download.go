package nodeprotocol

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// IsBriefDownload reports whether a whole copy of size bytes fits one cycle of the worker's budget.
// If it is more urgent than a repair, the worker runs it ahead of longer downloads and of parts.
func IsBriefDownload(spec *pb.WorkerSpec, size int64, cycle time.Duration) bool {
	return float64(size) <= spec.GetDownloadBudget()*cycle.Seconds()
}
