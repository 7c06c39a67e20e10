package worker

import (
	"crypto/tls"
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getMinRoundTrip returns the lowest round trip that the kernel has measured on a TCP
// connection, or zero if it is unknown.
func getMinRoundTrip(connection net.Conn) (roundTrip time.Duration) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	// Control fails only on a closed connection, and so does the request.
	_ = raw.Control(func(descriptor uintptr) {
		const noSample = math.MaxUint32
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Min_rtt != noSample {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}
