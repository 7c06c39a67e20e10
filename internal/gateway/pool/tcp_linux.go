package pool

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// setAcknowledgementTimeout makes the kernel close the connection once sent bytes have
// been unacknowledged for timeout. Zero restores the default. It fails only on a
// closed socket, which the next read reports.
func setAcknowledgementTimeout(connection *net.TCPConn, timeout time.Duration) {
	socket.ControlDescriptor(connection, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// getRoundTrip returns the kernel's shortest sample, which excludes the scheduling delays of both processes.
func (c *Connection) getRoundTrip() time.Duration {
	roundTrip := c.handshakeDuration
	socket.ControlDescriptor(c.plain, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			roundTrip = min(roundTrip, time.Duration(info.Min_rtt)*time.Microsecond)
		}
	})
	return roundTrip
}
