package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

const (
	// lingerInterval without input ends a connection whose output has all been acknowledged.
	lingerInterval = 5 * time.Second
	// lingerStallTimeout without progress ends any other.
	lingerStallTimeout = 30 * time.Second
	maxLingerDuration  = 30 * time.Minute
)

// lingeringCloser lets a client receive the end of an HTTP/2 connection. net/http closes one while
// responses are still in the send buffer, which the kernel discards at the client's next WINDOW_UPDATE.
type lingeringCloser struct {
	// ctx aborts all lingering connections.
	ctx context.Context
	// connections maps a net.Conn to its *lingeringConnection.
	connections sync.Map
}

type lingeringConnection struct {
	// duplicate keeps the socket open after net/http has closed it. It may be nil.
	duplicate net.Conn
	closed    chan struct{}
}

// wrapStateHook delays StateClosed, so that a lingering connection still counts toward the limit.
func (l *lingeringCloser) wrapStateHook(next func(net.Conn, http.ConnState)) func(net.Conn, http.ConnState) {
	return func(connection net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			l.finishConnection(connection)
		}
		next(connection, state)
		if state == http.StateNew {
			l.trackConnection(connection)
		}
	}
}

// trackConnection relies on package fastpath, which has completed the handshake.
func (l *lingeringCloser) trackConnection(connection net.Conn) {
	secured, isSecured := connection.(*tls.Conn)
	plain, isWrapped := unwrapConnection(connection).(*socket.Conn)
	if isSecured && isWrapped && secured.ConnectionState().NegotiatedProtocol == "h2" {
		entry := &lingeringConnection{closed: make(chan struct{})}
		l.connections.Store(connection, entry)
		plain.SetBeforeClose(func() { entry.duplicate = socket.Duplicate(plain.Conn) })
	}
}

func (l *lingeringCloser) finishConnection(connection net.Conn) {
	value, found := l.connections.Load(connection)
	if !found {
		return
	}
	entry := value.(*lingeringConnection)
	defer l.connections.Delete(connection)
	defer close(entry.closed)
	// This waits for the hook, which another goroutine may be running.
	_ = unwrapConnection(connection).Close()
	if tcp, ok := entry.duplicate.(*net.TCPConn); ok {
		ctx, cancel := context.WithTimeout(l.ctx, maxLingerDuration)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = tcp.Close() })
		discardInput(tcp)
	}
}

// discardInput returns once the client has closed the connection, or makes no progress.
func discardInput(connection *net.TCPConn) {
	_ = connection.CloseWrite() // The read reports a failure.
	progressAt, previousCount := time.Now(), int64(0)
	for {
		_ = connection.SetReadDeadline(time.Now().Add(lingerInterval))
		receivedCount, err := io.Copy(io.Discard, connection)
		acknowledgedCount, queuedCount := socket.MeasureSendQueue(connection)
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return
		case receivedCount > 0 || queuedCount > 0 && acknowledgedCount > previousCount:
			progressAt, previousCount = time.Now(), acknowledgedCount
		case queuedCount == 0 || time.Since(progressAt) >= lingerStallTimeout:
			return
		}
	}
}

// awaitConnections returns when ctx ends, or all HTTP/2 connections are closed.
func (l *lingeringCloser) awaitConnections(ctx context.Context) {
	for _, value := range l.connections.Range {
		select {
		case <-value.(*lingeringConnection).closed:
		case <-ctx.Done():
		}
	}
}
