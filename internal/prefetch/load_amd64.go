package prefetch

// LoadRanges starts to load the ranges, and returns without waiting for them.
//
//go:noescape
func LoadRanges(ranges ...Range)
