//go:build !linux

package worker

import (
	"net"
	"time"
)

func getMinRoundTrip(net.Conn) time.Duration { return 0 }
