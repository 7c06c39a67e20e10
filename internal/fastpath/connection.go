package fastpath

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/socket"
)

// maxRequestSize is the longest request header that stays on this path.
const maxRequestSize = 4 << 10

// connection is one client's connection, until the http.Server takes it over.
type connection struct {
	listener *Listener
	socket   *socket.Conn
	// stream is socket, or TLS over it.
	stream        net.Conn
	tlsState      *tls.ConnectionState
	remoteAddress string

	mutex sync.Mutex
	// cancelRequest is not nil while a request is being served.
	cancelRequest context.CancelFunc
	// backgroundRead, if not nil, receives the result of a read that watchRequest has started.
	backgroundRead chan []byte
	// writeDeadline is the handler's. The socket has it only if hasWriteDeadline is set.
	writeDeadline    time.Time
	hasWriteDeadline bool

	buffer [maxRequestSize]byte
}

func newConnection(listener *Listener, accepted net.Conn) *connection {
	c := &connection{listener: listener, socket: socket.Wrap(accepted), remoteAddress: accepted.RemoteAddr().String()}
	c.stream = c.socket
	return c
}

// serveRequests returns the connection for the http.Server, or nil if it must be
// closed. Setting a deadline fails only on a closed socket, which the next read reports.
func (c *connection) serveRequests() net.Conn {
	server := c.listener.server
	if c.listener.tlsConfig != nil {
		secured := tls.Server(c.socket, c.listener.tlsConfig)
		_ = secured.SetDeadline(time.Now().Add(server.ReadHeaderTimeout))
		err := secured.Handshake()
		_ = secured.SetDeadline(time.Time{})
		c.stream, c.tlsState = secured, new(secured.ConnectionState())
		// The server's own Handshake call returns the same error, which it then reports.
		if err != nil || c.tlsState.NegotiatedProtocol == "h2" {
			return secured
		}
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(server.ReadHeaderTimeout))
	for received := c.readOnce(); len(received) > 0; received = c.awaitRequest() {
		isServed, isReusable := c.serveRequest(received)
		if !isServed {
			return c.prependBytes(received)
		}
		if !isReusable {
			break
		}
	}
	return nil
}

// readOnce returns no bytes at the end of the connection, which also ends its request.
func (c *connection) readOnce() []byte {
	// An error that comes with bytes is repeated by the next read.
	count, _ := c.stream.Read(c.buffer[:])
	return c.buffer[:count]
}

// awaitRequest returns the next bytes from the client.
func (c *connection) awaitRequest() []byte {
	if c.listener.isClosed() {
		return nil
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(c.listener.server.IdleTimeout))
	// watchRequest sets backgroundRead only during a request.
	if c.backgroundRead == nil {
		return c.readOnce()
	}
	received := <-c.backgroundRead
	c.backgroundRead = nil
	return received
}

// serveRequest calls the handler, unless received is not a request for this path.
func (c *connection) serveRequest(received []byte) (isServed, isReusable bool) {
	current := exchanges.Get().(*exchange)
	defer exchanges.Put(current)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	request := current.parser.parseRequest(ctx, received)
	if request == nil {
		return false, false
	}
	request.RemoteAddr, request.TLS = c.remoteAddress, c.tlsState
	c.setRequest(cancel)
	defer c.setRequest(nil)
	c.listener.scheduleWatch()
	current.response.reset(c, request.Method == http.MethodHead)
	return true, c.callHandler(&current.response, request) && current.response.finish()
}

// exchange is the state that a connection needs only during a request.
type exchange struct {
	parser   requestParser
	response response
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func (c *connection) callHandler(writer http.ResponseWriter, request *http.Request) (hasReturned bool) {
	defer func() {
		if value := recover(); value != nil && value != http.ErrAbortHandler { //nolint:errorlint // net/http compares likewise.
			c.listener.server.ErrorLog.Printf("http: panic serving %s: %v\n%s", c.remoteAddress, value, debug.Stack())
		}
	}()
	c.listener.server.Handler.ServeHTTP(writer, request)
	return true
}

func (c *connection) setRequest(cancel context.CancelFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelRequest, c.writeDeadline = cancel, time.Time{}
	if c.hasWriteDeadline {
		c.applyWriteDeadline()
	}
}

// setWriteDeadline leaves a distant deadline to watchRequest, so that a short request needs no timer.
func (c *connection) setWriteDeadline(deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeDeadline = deadline; c.hasWriteDeadline || c.backgroundRead != nil || time.Until(deadline) < watchInterval {
		c.applyWriteDeadline()
	}
}

func (c *connection) applyWriteDeadline() {
	_ = c.socket.SetWriteDeadline(c.writeDeadline)
	c.hasWriteDeadline = !c.writeDeadline.IsZero()
}

// watchRequest starts the connection's next read early and applies the write deadline, if a request is running.
func (c *connection) watchRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelRequest == nil || c.backgroundRead != nil {
		return
	}
	result, cancel := make(chan []byte, 1), c.cancelRequest
	c.backgroundRead = result
	c.applyWriteDeadline()
	_ = c.socket.SetReadDeadline(time.Time{})
	go func() {
		received := c.readOnce()
		if len(received) == 0 {
			cancel()
		}
		result <- received
	}()
}

// abort ends the request and all blocked calls.
func (c *connection) abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelRequest != nil {
		c.cancelRequest()
	}
	_ = c.socket.Close()
}

func (c *connection) abortIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelRequest == nil {
		_ = c.socket.Close()
	}
}
