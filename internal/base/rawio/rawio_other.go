//go:build !linux || !(amd64 || arm64)

package rawio

import (
	"net"
	"os"
)

// ReadCached reads nothing.
func ReadCached(*os.File, []byte, int64) (isComplete bool) { return false }

// WrapConn returns connection unchanged.
func WrapConn(connection net.Conn) net.Conn { return connection }
