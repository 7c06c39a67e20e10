package socket_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

func connectPair(t *testing.T) (client, server *socket.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return socket.Wrap(dialed), socket.Wrap(accepted)
}

func TestBytesArriveInOrder(t *testing.T) {
	// The content exceeds the socket buffers, so writes are partial and block.
	content := make([]byte, 32<<20)
	_, _ = rand.Read(content)
	for _, readsAhead := range []bool{false, true} {
		client, server := connectPair(t)
		go func() {
			defer client.CloseWrite() //nolint:errcheck // The reader would not finish.
			for remaining, size := content, 1; len(remaining) > 0; size = size*7%300007 + 1 {
				data := remaining[:min(size, len(remaining))]
				remaining = remaining[len(data):]
				client.BeginBatch()
				_, _ = client.Write(data[:len(data)/4])
				_, _ = client.Write(data[len(data)/4 : len(data)/2])
				assert.NoError(t, client.EndBatch())
				_, err := client.Write(data[len(data)/2:])
				assert.NoError(t, err)
			}
		}()
		if readsAhead {
			server.BeginReadAhead()
		}
		received, err := io.ReadAll(server)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(content, received))
	}
}

func TestBatchWithholdsBytesAndDeadlinesApply(t *testing.T) {
	client, server := connectPair(t)
	client.BeginBatch()
	_, _ = client.Write([]byte("x"))
	require.NoError(t, server.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	_, err := server.Read(make([]byte, 1))
	assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
	assert.True(t, os.IsTimeout(err))

	require.NoError(t, client.SetWriteDeadline(time.Unix(1, 0)))
	assert.ErrorIs(t, client.EndBatch(), os.ErrDeadlineExceeded)
	_, err = client.Write([]byte("y"))
	assert.ErrorIs(t, err, net.ErrClosed, "no byte may follow a lost batch")
}
