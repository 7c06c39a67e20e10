package pagecache

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxPageCount bounds one read.
const maxPageCount = 64

// Map returns nil if file cannot be mapped. It can block like any other file operation.
func Map(file *os.File) *Mapping {
	var status unix.Stat_t
	descriptor := int(file.Fd())
	// mincore reports every page of another user's file as resident.
	if unix.Fstat(descriptor, &status) != nil || int(status.Uid) != os.Geteuid() {
		return nil
	}
	data, err := unix.Mmap(descriptor, 0, int(status.Size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	// Otherwise a fault on a resident page can start read-ahead, which waits for the disk's queue.
	if unix.Madvise(data, unix.MADV_RANDOM) != nil {
		unmapBytes(data)
		return nil
	}
	return newMapping(data)
}

// isResident uses a raw call, because mincore does not enter the file system.
func (m *Mapping) isResident(offset, length int) bool {
	var states [maxPageCount]byte
	pageSize := os.Getpagesize()
	start := offset / pageSize * pageSize
	pageCount := (offset + length - start + pageSize - 1) / pageSize
	if length == 0 || pageCount > len(states) {
		return false
	}
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&m.data[start])), uintptr(offset+length-start), uintptr(unsafe.Pointer(&states)))
	return errno == 0 && !slices.ContainsFunc(states[:pageCount], func(state byte) bool { return state&1 == 0 })
}
