package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// ControlDescriptor calls control with the connection's file descriptor, unless it has none or is closed.
func ControlDescriptor(connection net.Conn, control func(descriptor int)) {
	tcp, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
}

// IsClosedByPeer reports whether the peer's FIN or RST has arrived, even behind
// unread bytes. It returns false if that cannot be determined.
func IsClosedByPeer(connection net.Conn) (isClosed bool) {
	ControlDescriptor(connection, func(descriptor int) {
		events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
		_, _ = unix.Poll(events, 0)
		isClosed = events[0].Revents&unix.POLLRDHUP != 0
	})
	return isClosed
}
