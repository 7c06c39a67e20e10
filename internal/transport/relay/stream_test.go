package relay

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-yamux/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
)

// delayedConn delivers each write after a delay.
type delayedConn struct {
	net.Conn
	delay time.Duration
	// previous is closed once the last write has been delivered.
	previous chan struct{}
}

func (c *delayedConn) Write(data []byte) (int, error) {
	previous, delivered, copied := c.previous, make(chan struct{}), slices.Clone(data)
	c.previous = delivered
	time.AfterFunc(c.delay, func() {
		defer close(delivered)
		if previous != nil {
			<-previous
		}
		_, _ = c.Conn.Write(copied)
	})
	return len(data), nil
}

func TestWindowGrowsOnALongLink(t *testing.T) {
	const delay, size = 50 * time.Millisecond, 64 << 20
	for _, writeSize := range []int{16406, 50_000, 65524, 132 << 10} {
		synctest.Test(t, func(t *testing.T) {
			node := Node{GetSettings: settings.Default}
			near, far := net.Pipe()
			reader, err := yamux.Client(&delayedConn{Conn: near, delay: delay}, node.newSessionConfig(answerWindow, 0), nil)
			require.NoError(t, err)
			writer, err := yamux.Server(&delayedConn{Conn: far, delay: delay}, node.newSessionConfig(requestWindow, 1), nil)
			require.NoError(t, err)
			defer time.Sleep(time.Minute)
			defer reader.Close()
			defer writer.Close()
			go func() {
				accepted, err := writer.AcceptStream()
				for block := make([]byte, writeSize); err == nil; {
					_, err = accepted.Write(block)
				}
			}()
			opened, err := reader.OpenStream(t.Context())
			require.NoError(t, err)
			connection, err := startStream(t.Context(), &stream{inner: opened}, nil)
			require.NoError(t, err)
			startedAt := time.Now()
			require.NoError(t, connection.SetReadDeadline(startedAt.Add(time.Minute)))
			_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.LimitReader(connection, size), make([]byte, 64<<10))
			require.NoError(t, err, "writes of %d bytes", writeSize)
			assert.Less(t, time.Since(startedAt), 20*2*delay)
		})
	}
}
