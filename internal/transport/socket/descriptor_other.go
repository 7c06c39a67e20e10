//go:build !linux

package socket

import (
	"net"
	"syscall"
	"time"
)

// IsClosedByPeer returns false, because only Linux has POLLRDHUP.
func IsClosedByPeer(net.Conn) bool { return false }

// MeasureSendQueue returns zeros, because only Linux has SIOCOUTQ.
func MeasureSendQueue(net.Conn) (acknowledgedCount, queuedCount int64) { return 0, 0 }

// Duplicate returns nil, because only Linux is supported.
func Duplicate(net.Conn) net.Conn { return nil }

// SetAcknowledgementTimeout has no effect, because only Linux has TCP_USER_TIMEOUT.
func SetAcknowledgementTimeout(net.Conn, time.Duration) {}

// LimitUnsentBytes has no effect, because only Linux is supported.
func LimitUnsentBytes(net.Conn, int) {}

// MeasureMinRoundTrip returns zero, because only Linux has TCP_INFO.
func MeasureMinRoundTrip(net.Conn) time.Duration { return 0 }

// MeasureSendState returns the zero value, because only Linux has TCP_INFO.
func MeasureSendState(net.Conn) SendState { return SendState{} }

// PreferBBR has no effect, because only Linux is supported.
func PreferBBR(any) {}

// WidenReceiveWindow has no effect, because only Linux is supported.
func WidenReceiveWindow(_, _ string, _ syscall.RawConn) error { return nil }
