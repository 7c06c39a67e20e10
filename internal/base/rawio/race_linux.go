//go:build race

package rawio

import (
	"runtime"
	"syscall"
	"unsafe"
)

// annotateSend tells the race detector that the kernel reads data. The empty ordinary
// write orders the caller before the receiver, as a net.Conn's Write does.
func annotateSend(fd uintptr, data []byte) {
	runtime.RaceReadRange(unsafe.Pointer(unsafe.SliceData(data)), len(data))
	_, _ = syscall.Write(int(fd), nil)
}

// annotateReceive tells the race detector that the kernel has written data. The empty
// ordinary read orders the caller after the sender.
func annotateReceive(fd uintptr, data []byte) {
	runtime.RaceWriteRange(unsafe.Pointer(unsafe.SliceData(data)), len(data))
	_, _ = syscall.Read(int(fd), nil)
}
