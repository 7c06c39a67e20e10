package workerclient

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// setAcknowledgementTimeout makes the kernel close the connection once sent bytes have
// been unacknowledged for timeout. Zero restores the default. It fails only on a
// closed socket, which the next read reports.
func setAcknowledgementTimeout(connection *net.TCPConn, timeout time.Duration) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}
