//go:build !linux || !(amd64 || arm64)

package rawio

import "net"

// WrapConn returns connection unchanged.
func WrapConn(connection net.Conn) net.Conn { return connection }
