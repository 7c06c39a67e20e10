package planner

// The band, as ratios of a worker's fill to the mean fill.
const (
	// Below underfilledRatio a worker must not stay for long.
	underfilledRatio = 0.9
	// Balance moves fill a worker up to filledRatio.
	filledRatio = 0.95
	// Above shedRatio a worker sheds replicas to idle workers.
	shedRatio = 1.085
	// The band reaches at least minBandChunks from the mean. Otherwise most corrections
	// would cause a move in a fleet with few chunks on each worker.
	minBandChunks = 2
)

// isAboveCapacity reports whether the worker has lowered its capacity below its replicas.
func (n *node) isAboveCapacity() bool { return n.entry.activeBytes > n.entry.capacity }

// isAboveBand reports whether the worker sheds replicas.
func (f *fleet) isAboveBand(current *node) bool {
	return current.entry.fill > f.getBandLimit(current)
}

// getBandLimit returns the highest fill that the worker keeps.
func (f *fleet) getBandLimit(current *node) float64 {
	meanFill, chunkShare := f.getMeanFill(), current.getShare(int64(f.model.meanSize))
	// The band is not widened so far that no chunk fits above it.
	widenedFill := min(meanFill+minBandChunks*chunkShare, 1-chunkShare)
	return max(meanFill*shedRatio, widenedFill)
}

func (f *fleet) isUnderfilled(current *node) bool {
	return current.entry.fill < f.getMeanFill()*underfilledRatio
}
