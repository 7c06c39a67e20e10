// Package pagecache reads the bytes of a file that are in memory, without waiting for its disk.
//
// A file system can block in spite of that, for example to update the access time. So the read is an ordinary
// system call, which then stops only its goroutine. A raw call, or a copy from a mapping, is cheaper, but
// would stop the process at its next garbage collection (journal/cached-reads.md).
package pagecache

import "errors"

// ErrNotCached means that the caller must use an ordinary read, which also reports any error of the file.
var ErrNotCached = errors.New("the bytes are not in the page cache")
