// Package fastpath serves the common request of the data path, an HTTP/1.1 GET or
// HEAD that arrives in one piece, in a loop of its own. That of net/http starts
// a goroutine for each request and allocates all of its state anew.
//
// A connection moves to the http.Server for good, with its unprocessed bytes, at
// the first request of any other kind: with a body, pipelined, incomplete,
// oversized, malformed, or of another protocol version. Both call the same handler.
//
// A handler sees these differences:
//   - its context is the connection's: it ends up to watchInterval after a disconnect, and not when the handler returns;
//   - the Request and both header maps are reused once it has returned;
//   - Date cannot be set, and neither Date nor Content-Length can be omitted;
//   - there are no 1xx responses, trailers or hijacking, and the context has no values.
package fastpath

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// watchInterval is the longest time for which a request runs without a reader
// that would notice the client's disconnect. A shorter one would wake a lightly
// loaded worker about as often as its requests do (journal/data-path.md).
const watchInterval = 500 * time.Millisecond

// Listener serves the connections of another listener, and returns from Accept
// those that the http.Server must take over.
type Listener struct {
	net.Listener
	server    *http.Server
	tlsConfig *tls.Config

	results chan acceptResult
	// closed is closed by Close, and drained once no connection is left after that.
	closed, drained chan struct{}
	// isWatchScheduled is set while a call of watchRequests is due.
	isWatchScheduled atomic.Bool
	watchTimer       *time.Timer

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// NewListener starts to accept from inner. It uses the server's Handler,
// TLSConfig, ReadHeaderTimeout, IdleTimeout, ConnState and ErrorLog, of which only
// TLSConfig may be zero. Pass the result to server.Serve, also for TLS.
func NewListener(inner net.Listener, server *http.Server) *Listener {
	if server.TLSConfig != nil {
		server.TLSConfig.NextProtos = append(server.TLSConfig.NextProtos, "h2", "http/1.1")
	}
	l := &Listener{
		Listener: inner, server: server, tlsConfig: server.TLSConfig.Clone(), results: make(chan acceptResult),
		closed: make(chan struct{}), drained: make(chan struct{}), connections: map[*connection]struct{}{},
	}
	l.watchTimer = time.AfterFunc(watchInterval, l.watchRequests)
	go l.acceptConnections()
	return l
}

// acceptConnections leaves the backoff after an error to the http.Server.
func (l *Listener) acceptConnections() {
	for !l.isClosed() {
		accepted, err := l.Listener.Accept()
		switch {
		case err != nil:
			l.passToServer(acceptResult{err: err})
		case l.tlsConfig != nil && socket.IsClosedByPeer(accepted):
			// After a stall, the accept queue is full of dials that have timed out.
			// None can finish its handshake, and each would cost a key exchange.
			_ = accepted.Close()
		default:
			l.startConnection(newConnection(l, accepted))
		}
	}
}

func (l *Listener) startConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed() {
		c.abort()
		return
	}
	l.connections[c] = struct{}{}
	l.server.ConnState(c.socket, http.StateNew)
	go func() {
		defer l.removeConnection(c)
		remaining := c.serveRequests()
		if remaining == nil {
			_ = c.Close()
		}
		l.server.ConnState(c.socket, http.StateClosed)
		if remaining != nil && !l.passToServer(acceptResult{connection: remaining}) {
			c.abort()
		}
	}()
}

func (l *Listener) removeConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, c)
	if len(l.connections) == 0 && l.isClosed() {
		close(l.drained)
	}
}

func (l *Listener) passToServer(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.closed:
		return false
	}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.connection, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *Listener) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

// scheduleWatch uses one timer for all connections, because each expiry wakes an idle process.
func (l *Listener) scheduleWatch() {
	if !l.isWatchScheduled.Load() && !l.isWatchScheduled.Swap(true) {
		l.watchTimer.Reset(watchInterval)
	}
}

func (l *Listener) watchRequests() {
	l.isWatchScheduled.Store(false)
	l.visitConnections((*connection).watchRequest)
}

func (l *Listener) visitConnections(visit func(*connection)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for c := range l.connections {
		visit(c)
	}
}

// Close stops accepting, and closes each connection as soon as it has no request.
func (l *Listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed() {
		return nil
	}
	close(l.closed)
	if len(l.connections) == 0 {
		close(l.drained)
	}
	for c := range l.connections {
		c.abortIfIdle()
	}
	return l.Listener.Close()
}

// Shutdown calls Close, and waits for the running requests. It aborts them when ctx ends.
func (l *Listener) Shutdown(ctx context.Context) {
	_ = l.Close()
	select {
	case <-l.drained:
	case <-ctx.Done():
		l.visitConnections((*connection).abort)
	}
}
