package socket

import (
	"context"
	"net"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
)

// connectInterval bounds the time in which a dial notices that a silent host has
// returned. The kernel retransmits a SYN after 1 s, and later after 2, 4 and 8 s.
const connectInterval = 500 * time.Millisecond

// Connect runs one connect for as long as ctx allows, for a slow link, and
// beside it a new one every connectInterval. The first refusal ends both.
func Connect(ctx context.Context, address string) (net.Conn, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	connection, err := hedge.Race(ctx, 2, connectInterval, func(ctx context.Context, index int, _ func()) (net.Conn, error) {
		for {
			var dialer net.Dialer
			if index > 0 {
				dialer.Deadline = time.Now().Add(connectInterval)
			}
			connection, err := dialer.DialContext(ctx, "tcp", address)
			if err == nil {
				return connection, nil
			}
			if index == 0 || time.Now().Before(dialer.Deadline) {
				fail(err)
				return nil, err
			}
		}
	}, func(unused net.Conn) { _ = unused.Close() })
	if err != nil {
		return nil, context.Cause(ctx)
	}
	return connection, nil
}
