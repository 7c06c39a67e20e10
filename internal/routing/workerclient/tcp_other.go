//go:build !linux

package workerclient

import (
	"net"
	"time"
)

// startAcknowledgementTimeout has no effect without TCP_USER_TIMEOUT.
func startAcknowledgementTimeout(net.Conn) (clearTimeout func()) { return func() {} }

// getRoundTrip returns an upper bound.
func (c *Connection) getRoundTrip() time.Duration { return c.handshakeDuration }
