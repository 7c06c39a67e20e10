package fleet

// The band, as ratios of a worker's fill to the mean fill.
const (
	// Below UnderfilledRatio a worker must not stay for long.
	UnderfilledRatio = 0.9
	// Balance moves fill a worker up to FilledRatio.
	FilledRatio = 0.95
	// Above ShedRatio a worker sheds replicas to idle workers.
	ShedRatio = 1.085
	// The band reaches at least MinBandChunks from the mean. Otherwise most corrections
	// would cause a move in a fleet with few chunks on each worker.
	MinBandChunks = 2
)

// IsAboveCapacity reports whether the worker has lowered its capacity below its replicas.
func (n *Node) IsAboveCapacity() bool { return n.Entry.ActiveBytes > n.Entry.Capacity }

// IsAboveBand reports whether the worker sheds replicas.
func (f *Fleet) IsAboveBand(current *Node) bool {
	return current.Entry.Fill > f.GetBandLimit(current)
}

// GetBandLimit returns the highest fill that the worker keeps.
func (f *Fleet) GetBandLimit(current *Node) float64 {
	meanFill, chunkShare := f.GetMeanFill(), current.GetShare(int64(f.Model.MeanSize))
	// The band is not widened so far that no chunk fits above it.
	widenedFill := min(meanFill+MinBandChunks*chunkShare, 1-chunkShare)
	return max(meanFill*ShedRatio, widenedFill)
}

// IsUnderfilled reports whether the worker is below UnderfilledRatio of the mean fill.
func (f *Fleet) IsUnderfilled(current *Node) bool {
	return current.Entry.Fill < f.GetMeanFill()*UnderfilledRatio
}
