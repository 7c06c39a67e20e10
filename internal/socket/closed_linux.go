package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// IsClosedByPeer reports whether the peer's FIN or RST has arrived, even behind
// unread bytes. It returns false if that cannot be determined.
func IsClosedByPeer(connection net.Conn) (isClosed bool) {
	tcp, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	descriptor, err := tcp.SyscallConn()
	if err != nil {
		return false
	}
	_ = descriptor.Control(func(fd uintptr) { // An error leaves isClosed false.
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		_, _ = unix.Poll(events, 0)
		isClosed = events[0].Revents&unix.POLLRDHUP != 0
	})
	return isClosed
}
