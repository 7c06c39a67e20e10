//go:build !linux

package socket

import "net"

// IsClosedByPeer returns false, because only Linux has POLLRDHUP.
func IsClosedByPeer(net.Conn) bool { return false }
