//go:build !linux

package pagecache

import "os"

// Map returns nil, because only Linux is supported.
func Map(*os.File) *Mapping { return nil }

func (*Mapping) isResident(int, int) bool { return false }
