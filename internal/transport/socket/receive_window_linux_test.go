package socket_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

func TestWidenedConnectionHasALargeBufferAndTheDefaultLowWaterMark(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := (&net.Dialer{Control: socket.WidenReceiveWindow}).Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	var bufferBytes, lowWaterMark int
	socket.ControlDescriptor(client, func(descriptor int) {
		bufferBytes, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
		lowWaterMark, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT)
	})
	require.GreaterOrEqual(t, bufferBytes, 1<<20)
	require.Equal(t, 1, lowWaterMark)
}
