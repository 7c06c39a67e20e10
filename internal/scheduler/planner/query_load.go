package planner

import "math"

// getReplicaLoad returns the reads per second that one replica should take.
func (f *fleet) getReplicaLoad() float64 {
	total := f.queryCapacity + float64(f.defaultedCount)*f.settings.WorkerQueryCapacity
	return max(replicaLoadShare*total/float64(max(f.members.Len(), 1)), math.SmallestNonzeroFloat32)
}

func (f *fleet) hasQueryHeadroom(candidate *node) bool {
	capacity := candidate.entry.queryCapacity
	if capacity == 0 {
		capacity = f.settings.WorkerQueryCapacity
	}
	return candidate.hotLoad+f.getReplicaLoad() <= hotLoadShare*capacity
}
