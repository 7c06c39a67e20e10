package workerclient

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// startAcknowledgementTimeout applies acknowledgementTimeout until the request is acknowledged, or clearTimeout
// is called. It would otherwise close the connection after one lost keepalive probe, while an engine computes.
func startAcknowledgementTimeout(connection net.Conn) (clearTimeout func()) {
	const pollInterval = acknowledgementTimeout / 4
	socket.SetAcknowledgementTimeout(connection, acknowledgementTimeout)
	var isCleared atomic.Bool
	clearOption := sync.OnceFunc(func() {
		isCleared.Store(true)
		socket.SetAcknowledgementTimeout(connection, 0)
	})
	timer := time.AfterFunc(pollInterval, func() {
		for !isCleared.Load() && hasUnacknowledgedBytes(connection) {
			time.Sleep(pollInterval)
		}
		clearOption()
	})
	return func() {
		timer.Stop()
		clearOption()
	}
}

// hasUnacknowledgedBytes includes unsent bytes. It returns false for a closed socket.
func hasUnacknowledgedBytes(connection net.Conn) bool {
	_, queuedCount := socket.MeasureSendQueue(connection)
	return queuedCount > 0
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
