// Package socket wraps a TCP connection below crypto/tls and net/http, which
// make one system call for each TLS record and for each 4 KiB of a short response.
package socket

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/base/rawio"
)

const (
	// MaxBatchSize is the payload that a batch holds without an allocation: 128 KiB and its proof.
	MaxBatchSize = 132 << 10
	// bufferSize leaves room for an HTTP header and the overhead of TLS.
	bufferSize = MaxBatchSize + 8<<10
)

// Buffers are attached to a connection only during a transfer.
var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// Conn can merge writes, and read ahead. It does neither until it is asked to.
// Neither Read nor Write may be called concurrently with itself.
type Conn struct {
	net.Conn

	// mutex guards batch, and is not held during a system call.
	mutex sync.Mutex
	// batch is not nil between BeginBatch and the end of EndBatch.
	batch []byte

	// unread is the part of readBuffer that Read has not returned.
	readBuffer *[bufferSize]byte
	unread     []byte

	beforeClose atomic.Pointer[func()]
}

// Wrap takes ownership of connection.
func Wrap(connection net.Conn) *Conn { return &Conn{Conn: rawio.WrapConn(connection)} }

// BeginBatch makes Write buffer its bytes until EndBatch. Only one goroutine may use batches.
func (c *Conn) BeginBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = buffers.Get().(*[bufferSize]byte)[:0]
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if c.batch == nil {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	c.batch = append(c.batch, data...)
	return len(data), nil
}

// EndBatch sends the batch, including what crypto/tls adds meanwhile from
// another goroutine. An error closes the connection, because the writers have
// already been told that their bytes were sent.
func (c *Conn) EndBatch() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for sentCount := 0; sentCount < len(c.batch) && err == nil; {
		pending := c.batch[sentCount:]
		c.mutex.Unlock()
		_, err = c.Conn.Write(pending)
		c.mutex.Lock()
		sentCount += len(pending)
	}
	if cap(c.batch) == bufferSize {
		buffers.Put((*[bufferSize]byte)(c.batch[:bufferSize]))
	}
	c.batch = nil
	if err != nil {
		c.Close()
	}
	return err
}

// BeginReadAhead makes Read fetch more than MaxBatchSize bytes at once. It, Read,
// Buffered and EndReadAhead must not be called concurrently.
func (c *Conn) BeginReadAhead() {
	if c.readBuffer == nil {
		c.readBuffer = buffers.Get().(*[bufferSize]byte)
	}
}

// Buffered returns the number of bytes that Read can return without a system call.
func (c *Conn) Buffered() int { return len(c.unread) }

// EndReadAhead releases the buffer, and discards the bytes that Buffered counts.
func (c *Conn) EndReadAhead() {
	if c.readBuffer != nil {
		buffers.Put(c.readBuffer)
	}
	c.readBuffer, c.unread = nil, nil
}

// Read implements net.Conn.
func (c *Conn) Read(destination []byte) (int, error) {
	if c.readBuffer == nil {
		return c.Conn.Read(destination)
	}
	if len(c.unread) == 0 {
		// A TCP connection returns either bytes or an error.
		count, err := c.Conn.Read(c.readBuffer[:])
		if count == 0 {
			return 0, err
		}
		c.unread = c.readBuffer[:count]
	}
	count := copy(destination, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// CloseWrite lets net/http deliver its last response before it closes the connection.
func (c *Conn) CloseWrite() error {
	if connection, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return connection.CloseWrite()
	}
	return nil
}

// SetBeforeClose makes the first Close call hook while the connection is still open. Other calls wait for it.
func (c *Conn) SetBeforeClose(hook func()) { c.beforeClose.Store(new(sync.OnceFunc(hook))) }

// Close implements net.Conn.
func (c *Conn) Close() error {
	if hook := c.beforeClose.Load(); hook != nil {
		(*hook)()
	}
	return c.Conn.Close()
}

// CloseWithReset discards the bytes that the kernel has not yet delivered.
func (c *Conn) CloseWithReset() {
	if connection, ok := c.Conn.(interface{ SetLinger(seconds int) error }); ok {
		_ = connection.SetLinger(0) // It fails only on a closed socket.
	}
	_ = c.Conn.Close()
}
