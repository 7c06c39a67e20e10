package fleet

import (
	"math"
)

// replicaLoadShare is the share of a worker's query capacity that one replica should take.
const replicaLoadShare = 0.3

// GetReplicaLoad returns the reads per second that one replica should take.
func (f *Fleet) GetReplicaLoad() float64 {
	total := f.queryCapacity + float64(f.defaultedCount)*f.Settings.WorkerQueryCapacity
	return max(replicaLoadShare*total/float64(max(f.Members.Len(), 1)), math.SmallestNonzeroFloat32)
}
