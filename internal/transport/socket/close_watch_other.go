//go:build !linux

package socket

import (
	"context"
	"net"
	"time"
)

// CloseWatch exists only on Linux, which has TCP_INFO.
type CloseWatch struct{}

// WatchClose returns nil.
func WatchClose(net.Conn) *CloseWatch { return nil }

// WaitForPeer returns false.
func (*CloseWatch) WaitForPeer(context.Context, time.Duration) bool { return false }

// Release has no effect.
func (*CloseWatch) Release() {}
