//go:build !linux

package pagecache

import "os"

// ReadAt fails, because only Linux is supported.
func ReadAt(*os.File, []byte, int64) (int, error) { return 0, ErrNotCached }
