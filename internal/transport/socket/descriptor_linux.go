package socket

import (
	"cmp"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ControlDescriptor calls control with the connection's file descriptor, unless it has none or is closed.
func ControlDescriptor(connection any, control func(descriptor int)) {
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

// MeasureSendQueue returns the number of bytes that the peer has acknowledged, and of the written
// ones that it has not. Both are zero if that cannot be determined, or the connection is closed.
func MeasureSendQueue(connection net.Conn) (acknowledgedCount, queuedCount int64) {
	ControlDescriptor(connection, func(descriptor int) {
		// An acknowledgement between the two calls can only increase the sum.
		queueSize, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.State != unix.BPF_TCP_CLOSE {
			acknowledgedCount, queuedCount = int64(info.Bytes_acked), int64(queueSize)
		}
	})
	return acknowledgedCount, queuedCount
}

// Duplicate returns a connection with its own descriptor of the same socket, or nil.
// It avoids TCPConn.File, whose result makes the shared socket blocking for a moment.
func Duplicate(connection net.Conn) (duplicate net.Conn) {
	ControlDescriptor(connection, func(descriptor int) {
		if copied, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			file := os.NewFile(uintptr(copied), "socket")
			defer file.Close()
			duplicate, _ = net.FileConn(file) // It is nil after an error.
		}
	})
	return duplicate
}

// SetAcknowledgementTimeout makes the kernel close the connection once sent bytes have
// been unacknowledged for timeout. Zero restores the default. It fails only on a
// closed socket, which the next read reports.
func SetAcknowledgementTimeout(connection net.Conn, timeout time.Duration) {
	ControlDescriptor(connection, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// LimitUnsentBytes makes a write wait while the kernel holds about size bytes that it has not sent yet.
func LimitUnsentBytes(connection net.Conn, size int) {
	ControlDescriptor(connection, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size) // It fails only on a closed socket.
	})
}

// MeasureMinRoundTrip returns the shortest round trip that the kernel has seen on the connection, or zero.
func MeasureMinRoundTrip(connection net.Conn) (roundTrip time.Duration) {
	ControlDescriptor(connection, func(descriptor int) {
		// Without a sample, all bits are set.
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Min_rtt != ^uint32(0) {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}

// MeasureSendState returns the zero value if the connection is closed, or is no TCP socket.
func MeasureSendState(connection net.Conn) (state SendState) {
	ControlDescriptor(connection, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.State != unix.BPF_TCP_CLOSE {
			state = SendState{
				AcknowledgedSize: int64(info.Bytes_acked), UnsentSize: int64(info.Notsent_bytes),
				IsBusy:            info.Notsent_bytes > 0 || info.Unacked > 0,
				ReaderLimitedTime: time.Duration(info.Rwnd_limited) * time.Microsecond,
			}
		}
	})
	return state
}

// PreferBBR selects BBR for a TCP connection, or for those that a listener accepts, if the kernel permits it. Reno and
// CUBIC restart slowly after each pause, and most connections pause after each answer (journal/lasting-connections.md).
func PreferBBR(connectionOrListener any) {
	ControlDescriptor(connectionOrListener, func(descriptor int) {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") // The default then stays.
	})
}

// WidenReceiveWindow is a net.Dialer.Control that lets the receive window grow as fast as the sender's slow start. With
// the default buffer, it can stay at 64 KiB for several round trips (journal/part-download-phases.md). A high
// SO_RCVLOWAT enlarges the buffer for good. Unlike SO_RCVBUF, it keeps autotuning on, and rmem_max does not limit it.
func WidenReceiveWindow(_, _ string, connection syscall.RawConn) (err error) {
	const windowBytes = 1 << 20
	controlErr := connection.Control(func(descriptor uintptr) {
		if unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, windowBytes) == nil {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		}
	})
	return cmp.Or(controlErr, err)
}
