package intercept

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleTimePrecedesTheSendOfEachRead(t *testing.T) {
	const pollInterval = time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	receiver := &idleTrackingConn{TCPConn: socket.(*net.TCPConn), pollInterval: pollInterval}

	// The delay doubles until the receiver has had time for two polls.
	for delay := pollInterval; receiver.idleAt.IsZero(); delay *= 2 {
		require.Less(t, delay, time.Minute, "an idle connection was never detected")
		time.AfterFunc(delay, func() { _, _ = io.WriteString(sender, "ab") })
		_, err = receiver.Read(make([]byte, 1))
		require.NoError(t, err)

		expectedIdleAt := receiver.idleAt
		time.Sleep(5 * pollInterval)
		_, err = receiver.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, expectedIdleAt, receiver.idleAt, "a late read is no evidence of a late send")
	}
}
