package fleet

import (
	"math"
)

const (
	// replicaLoadShare is the share of a worker's query capacity that one replica
	// should take, and hotLoadShare the share for all of its hot replicas.
	replicaLoadShare = 0.3
	hotLoadShare     = 0.5
)

// GetReplicaLoad returns the reads per second that one replica should take.
func (f *Fleet) GetReplicaLoad() float64 {
	total := f.queryCapacity + float64(f.defaultedCount)*f.Settings.WorkerQueryCapacity
	return max(replicaLoadShare*total/float64(max(f.Members.Len(), 1)), math.SmallestNonzeroFloat32)
}

// HasQueryHeadroom reports whether the candidate can take the reads of one more hot replica.
func (f *Fleet) HasQueryHeadroom(candidate *Node) bool {
	capacity := candidate.Entry.queryCapacity
	if capacity == 0 {
		capacity = f.Settings.WorkerQueryCapacity
	}
	return candidate.HotLoad+f.GetReplicaLoad() <= hotLoadShare*capacity
}
