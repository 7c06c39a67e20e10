package fleet

// A worker reports the rate of its disk only once its process has written a large copy.
// Until then it is assumed to be like the other workers of its pool.

const (
	// defaultDiskRate applies without any report.
	defaultDiskRate = 200e6
	// medianStep is the factor by which one report moves pool.buildRate, so that outliers do not matter.
	medianStep = 1.1
)

// observeBuildRate takes the bytes per second of a report, or zero.
func (n *Node) observeBuildRate(rate int64) {
	n.buildRate = float64(max(rate, 0))
	switch {
	case n.buildRate == 0 || n.pool == nil:
	case n.pool.buildRate == 0:
		n.pool.buildRate = n.buildRate
	default:
		n.pool.buildRate = min(max(n.buildRate, n.pool.buildRate/medianStep), n.pool.buildRate*medianStep)
	}
}

// getBuildRate returns the expected bytes per second of a local build.
func (n *Node) getBuildRate() float64 {
	switch {
	case n.buildRate > 0:
		return n.buildRate
	case n.pool != nil && n.pool.buildRate > 0:
		return n.pool.buildRate
	}
	return defaultDiskRate
}
