package proxy_test

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
)

// connectToEchoServer returns a proxy to a server that echoes after responseTime, and a connection through it.
func connectToEchoServer(t *testing.T, responseTime time.Duration) (*proxy.Proxy, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		server, err := listener.Accept()
		if err != nil {
			return
		}
		defer server.Close()
		for buffer := make([]byte, 1); ; {
			if _, err := server.Read(buffer); err != nil {
				return
			}
			time.Sleep(responseTime)
			_, _ = server.Write(buffer)
		}
	}()
	link, err := proxy.Start(listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(link.Close)
	client, err := net.Dial("tcp", link.Address())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	measureRoundTrip(t, client)
	return link, client
}

func readByte(client net.Conn, timeout time.Duration) error {
	_ = client.SetReadDeadline(time.Now().Add(timeout))
	_, err := io.ReadFull(client, make([]byte, 1))
	return err
}

func measureRoundTrip(t *testing.T, client net.Conn) time.Duration {
	started := time.Now()
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, readByte(client, time.Minute))
	return time.Since(started)
}

func TestPartitionHoldsBytesUntilItEnds(t *testing.T) {
	link, client := connectToEchoServer(t, 0)
	link.SetConditions(proxy.Conditions{Partitioned: true})
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	require.ErrorIs(t, readByte(client, 100*time.Millisecond), os.ErrDeadlineExceeded)
	link.SetConditions(proxy.Conditions{})
	require.NoError(t, readByte(client, time.Minute))
}

func TestDelayBuildsUpGradually(t *testing.T) {
	link, client := connectToEchoServer(t, 0)
	link.SetConditions(proxy.Conditions{Delay: time.Hour})
	measureRoundTrip(t, client) // A sudden delay would exceed the read timeout.
	time.Sleep(100 * time.Millisecond)
	require.GreaterOrEqual(t, measureRoundTrip(t, client), 100*time.Millisecond)
}

func TestSlowdownMultipliesResponseTime(t *testing.T) {
	link, client := connectToEchoServer(t, 10*time.Millisecond)
	link.SetConditions(proxy.Conditions{Slowdown: 10})
	require.GreaterOrEqual(t, measureRoundTrip(t, client), 100*time.Millisecond)
}

func TestCloseEndsPartitionedConnections(t *testing.T) {
	link, client := connectToEchoServer(t, 0)
	link.SetConditions(proxy.Conditions{Partitioned: true})
	link.Close()
	require.ErrorIs(t, readByte(client, time.Minute), io.EOF)
}
