//go:build !amd64

package prefetch

// LoadRanges does nothing on this architecture.
func LoadRanges(...Range) {}
