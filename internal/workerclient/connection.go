package workerclient

import (
	"bufio"
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/socket"
)

const (
	// maxHeaderSize limits a response header, and is the size of a reader's buffer.
	maxHeaderSize = 16 << 10
	// maxRecordSize is the largest TLS 1.3 record on the wire.
	maxRecordSize = 5 + 16<<10 + 256
	// readAheadSize is the body size from which the socket is read in large units.
	readAheadSize = 64 << 10
)

var (
	readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHeaderSize) }}
	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 1<<10) }}
)

// Connection carries one request at a time: Send, AwaitHeader, ReadResponse,
// Read and Release, in that order. Only Abort may be called concurrently.
type Connection struct {
	socket  *socket.Conn
	secured *tls.Conn

	pool        *Pool
	target      Target
	idleSince   time.Time
	idleElement *list.Element
	mayBeClosed bool

	reader   *bufio.Reader
	response *http.Response
	// bodySent, if not nil, receives the result of writing a request with a body.
	bodySent chan error
	// stopWatching, if not nil, undoes AbortOnCancel.
	stopWatching func() bool
	hasDeadline  bool
	// isComplete is set once the response has been read to its end.
	isComplete bool
}

// Dial connects and completes the handshake.
func Dial(ctx context.Context, address string, config *tls.Config) (*Connection, error) {
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &Connection{socket: socket.Wrap(plain)}
	c.secured = tls.Client(c.socket, config)
	if err := c.secured.HandshakeContext(ctx); err != nil {
		c.Abort()
		return nil, err
	}
	return c, nil
}

// DidResume reports whether the handshake resumed a TLS session.
func (c *Connection) DidResume() bool { return c.secured.ConnectionState().DidResume }

// MayBeStale reports whether a failure can mean that the worker closed the
// connection while it was idle, so that the request should be repeated.
func (c *Connection) MayBeStale() bool { return c.mayBeClosed && c.reader.Buffered() == 0 }

// Send writes the request. It does not block: a request without a body fits the
// empty socket buffer, and a body is written concurrently, because a worker can
// answer without reading it.
func (c *Connection) Send(request *http.Request) error {
	c.reader = readers.Get().(*bufio.Reader)
	c.reader.Reset(c.secured)
	if request.Body == nil {
		return c.writeRequest(request)
	}
	bodySent := make(chan error, 1)
	c.bodySent = bodySent
	go func() { bodySent <- c.writeRequest(request) }()
	return nil
}

func (c *Connection) writeRequest(request *http.Request) error {
	writer := writers.Get().(*bufio.Writer)
	defer writers.Put(writer)
	writer.Reset(c.secured)
	defer writer.Reset(nil)
	if err := request.Write(writer); err != nil {
		return err
	}
	return writer.Flush()
}

// SetDeadline limits AwaitHeader and Read. The zero time removes the limit.
func (c *Connection) SetDeadline(deadline time.Time) {
	if c.hasDeadline || !deadline.IsZero() {
		// It fails only on a closed socket, which the next read reports.
		_ = c.socket.SetReadDeadline(deadline)
	}
	c.hasDeadline = !deadline.IsZero()
}

// AbortOnCancel calls Abort when ctx ends, until Release or the next StopWatching.
// It has no effect while another context is being watched.
func (c *Connection) AbortOnCancel(ctx context.Context) {
	if c.stopWatching == nil {
		c.stopWatching = context.AfterFunc(ctx, c.Abort)
	}
}

// StopWatching undoes AbortOnCancel, and returns false if that has come too late.
func (c *Connection) StopWatching() bool {
	if c.stopWatching != nil && !c.stopWatching() {
		return false
	}
	c.stopWatching = nil
	return true
}

// AwaitHeader waits until the whole response header is buffered. It consumes
// nothing, so it can be called again after os.ErrDeadlineExceeded.
func (c *Connection) AwaitHeader() error {
	for {
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		if bytes.Contains(buffered, []byte("\r\n\r\n")) {
			return nil
		}
		if _, err := c.reader.Peek(len(buffered) + 1); errors.Is(err, bufio.ErrBufferFull) {
			return fmt.Errorf("the response header exceeds %d bytes", maxHeaderSize)
		} else if err != nil {
			return err
		}
	}
}

// ReadResponse parses the header without blocking. The body is read with Read.
func (c *Connection) ReadResponse() (*http.Response, error) {
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, err
	}
	c.response, c.isComplete = response, response.Body == http.NoBody
	return response, nil
}

// HasBufferedBody reports whether the next Read is certain not to block.
func (c *Connection) HasBufferedBody() bool {
	return c.isComplete || c.response.ContentLength >= 0 && c.reader.Buffered() > 0
}

// Read reads the response's body. It blocks once at most, and then takes all the
// TLS records that have arrived.
func (c *Connection) Read(buffer []byte) (byteCount int, err error) {
	if c.response.ContentLength >= readAheadSize {
		c.socket.BeginReadAhead()
	}
	for {
		count, err := c.response.Body.Read(buffer[byteCount:])
		byteCount += count
		c.isComplete = err == io.EOF
		if err != nil || byteCount == len(buffer) || c.socket.Buffered() < maxRecordSize {
			return byteCount, err
		}
	}
}

// Abort closes the socket, which ends any blocked call.
func (c *Connection) Abort() { _ = c.socket.Close() }

// Release returns the connection to its pool if the exchange is complete, and
// otherwise closes it.
func (c *Connection) Release() {
	isReusable := c.StopWatching() && c.isComplete && !c.response.Close && c.response.StatusCode >= http.StatusOK &&
		c.reader.Buffered() == 0 && c.socket.Buffered() == 0
	if c.bodySent != nil {
		isReusable = isReusable && len(c.bodySent) > 0 && <-c.bodySent == nil
	}
	c.socket.EndReadAhead()
	if c.reader != nil {
		c.reader.Reset(nil)
		readers.Put(c.reader)
	}
	c.reader, c.response, c.bodySent, c.isComplete = nil, nil, nil, false
	if !isReusable {
		c.Abort()
		return
	}
	c.SetDeadline(time.Time{})
	c.mayBeClosed = true
	c.pool.put(c)
}
