//go:build !linux

package pool

import (
	"net"
	"time"
)

// setAcknowledgementTimeout has no effect without TCP_USER_TIMEOUT.
func setAcknowledgementTimeout(*net.TCPConn, time.Duration) {}

// getRoundTrip returns an upper bound.
func (c *Connection) getRoundTrip() time.Duration { return c.handshakeDuration }
