package workerclient

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// setFilter makes the socket drop the packets for which the classic BPF program returns zero.
func setFilter(t *testing.T, filtered any, program ...unix.SockFilter) {
	raw, err := filtered.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
	}))
}

var dropPacket, acceptPacket = unix.SockFilter{Code: unix.BPF_RET}, unix.SockFilter{Code: unix.BPF_RET, K: 1 << 16}

func TestConnectDoesNotWaitForARetransmission(t *testing.T) {
	t.Parallel()
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Such a socket has no filters.
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	setFilter(t, listener, dropPacket)
	// Linux sends no SYN from 7 s until 11 s or later.
	time.AfterFunc(8*time.Second, func() { setFilter(t, listener, acceptPacket) })
	connection, err := socket.Connect(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		require.NoError(t, err)
		assert.Less(t, info.Total_retrans, uint32(3))
	}))
}

func TestOnlyAnUnacknowledgedRequestIsLost(t *testing.T) {
	t.Parallel()
	checkRequestLoss(t, http.MethodGet, nil)
}

func TestUnacknowledgedRequestWithAShortBodyIsLost(t *testing.T) {
	t.Parallel()
	checkRequestLoss(t, http.MethodPost, make([]byte, 32<<10))
}

func TestUnacknowledgedRequestWithALongBodyIsLost(t *testing.T) {
	t.Parallel()
	checkRequestLoss(t, http.MethodPost, make([]byte, 1<<20))
}

func TestAcknowledgedRequestOutlastsLostKeepaliveProbes(t *testing.T) {
	t.Parallel()
	runExchange, _ := startExchangeServer(t, http.MethodPost, make([]byte, 1<<20))
	for _, path := range []string{"/", "/outage"} {
		_, err := runExchange(path)
		require.NoError(t, err)
	}
}

// startExchangeServer returns a function that sends one request on a pooled connection, and the server's end of that connection.
func startExchangeServer(t *testing.T, method string, body []byte) (func(path string) (mayBeStale bool, err error), <-chan net.Conn) {
	accepted := make(chan net.Conn, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch request.URL.Path {
		case "/slow":
			time.Sleep(acknowledgementTimeout * 3 / 2)
		case "/outage":
			connection := <-accepted
			time.Sleep(acknowledgementTimeout)
			setFilter(t, connection, dropPacket)
			time.Sleep(acknowledgementTimeout * 3 / 2)
			setFilter(t, connection, acceptPacket)
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		accepted <- connection.(interface{ NetConn() net.Conn }).NetConn()
		return ctx
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	pool := NewPool(1, func(target Target) (*Connection, error) { return Dial(t.Context(), target, config) })
	t.Cleanup(pool.Close)
	return func(path string) (mayBeStale bool, err error) {
		connection, err := pool.Acquire(t.Context(), Target{Name: "worker", Address: server.Listener.Addr().String()}, 0)
		require.NoError(t, err)
		defer connection.Release()
		require.NoError(t, connection.plain.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}))
		require.NoError(t, connection.Send(&httpcodec.Request{Method: method, URI: path, Body: body}))
		connection.SetDeadline(time.Now().Add(30 * time.Second))
		if err = connection.AwaitHeaderOrLoss(); err == nil {
			_, err = connection.ReadResponse()
		}
		// Release discards a connection whose writer has not reported yet.
		require.Eventually(t, func() bool { return len(connection.bodySent) == cap(connection.bodySent) }, time.Minute, time.Millisecond)
		return connection.MayBeStale(), err
	}, accepted
}

func checkRequestLoss(t *testing.T, method string, body []byte) {
	runExchange, accepted := startExchangeServer(t, method, body)
	for _, path := range []string{"/", "/slow"} {
		_, err := runExchange(path)
		require.NoError(t, err)
	}
	setFilter(t, <-accepted, dropPacket)
	mayBeStale, err := runExchange("/")
	assert.ErrorIs(t, err, syscall.ETIMEDOUT)
	assert.True(t, mayBeStale)
}
