//go:build amd64 || arm64

package rawio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCached reads from the page cache alone, and reports whether that has filled data.
// Otherwise the caller makes an ordinary read, which waits for the disk or returns the error.
func ReadCached(file *os.File, data []byte, offset int64) (isComplete bool) {
	descriptor, err := file.SyscallConn()
	if err != nil || len(data) > maxSize {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}
	_ = descriptor.Control(func(fd uintptr) { // A closed file leaves isComplete false.
		count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
		isComplete = errno == 0 && int(count) == len(data)
		annotateReceive(fd, data)
	})
	return isComplete
}
