package intercept

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
)

// idleTrackingConn gives a lower bound on the time at which the bytes of a Read were sent.
// The bound holds however late this process reads them.
type idleTrackingConn struct {
	*net.TCPConn
	pollInterval time.Duration
	// idleAt is the last time at which the socket had been empty for pollInterval. A shorter
	// gap proves nothing, because flow control can hold sent bytes at the other end.
	idleAt time.Time
}

func (c *idleTrackingConn) Read(buffer []byte) (int, error) {
	hasBeenEmpty := false
	for {
		emptyAt, err := c.waitUntilReadable()
		if hasBeenEmpty && !emptyAt.IsZero() {
			c.idleAt = emptyAt
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return c.TCPConn.Read(buffer) // It reports any other error again.
		}
		hasBeenEmpty = !emptyAt.IsZero()
	}
}

// waitUntilReadable waits for at most pollInterval. emptyAt is zero unless it found the socket empty.
func (c *idleTrackingConn) waitUntilReadable() (emptyAt time.Time, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return emptyAt, err
	}
	if err := c.SetReadDeadline(time.Now().Add(c.pollInterval)); err != nil {
		return emptyAt, err
	}
	err = raw.Read(func(descriptor uintptr) (isReadable bool) {
		peekedAt := time.Now()
		_, _, peekErr := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		if !errors.Is(peekErr, syscall.EAGAIN) {
			return true
		}
		emptyAt = peekedAt
		return false
	})
	return emptyAt, errors.Join(err, c.SetReadDeadline(time.Time{}))
}
