package fastpath

import (
	"cmp"
	"io"
	"sync"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// maxBufferedSize is the payload of one TLS record.
const maxBufferedSize = 16 << 10

var outputBuffers = sync.Pool{New: func() any { return new([maxBufferedSize]byte) }}

// outputBuffer replaces fasthttp's, which a streaming handler cannot flush and
// an idle connection would keep.
type outputBuffer struct {
	// unsent is nil or a part of a pooled buffer.
	unsent []byte
	// err is returned by every further call.
	err error
}

func (b *outputBuffer) hasRoom(data []byte) bool { return len(b.unsent)+len(data) <= maxBufferedSize }

func (b *outputBuffer) write(c *connection, data []byte) error {
	if b.err != nil || !b.hasRoom(data) {
		return b.flush(c, data)
	}
	if b.unsent == nil {
		b.unsent = outputBuffers.Get().(*[maxBufferedSize]byte)[:0]
	}
	b.unsent = append(b.unsent, data...)
	return nil
}

// flush sends the buffered bytes and then data. A failure aborts the connection.
func (b *outputBuffer) flush(c *connection, data []byte) error {
	for _, part := range [...][]byte{b.unsent, data} {
		if len(part) > 0 && b.err == nil {
			_, err := c.Conn.Write(part)
			b.recordError(c, err)
		}
	}
	if b.unsent != nil {
		outputBuffers.Put((*[maxBufferedSize]byte)(b.unsent[:maxBufferedSize]))
	}
	b.unsent = nil
	return b.err
}

// writeBatch passes data to body, which writes to b. If b cannot hold it, one system call sends the
// buffered bytes, data, and the framing of both: that of an HTTP chunk and of TLS records.
func (b *outputBuffer) writeBatch(c *connection, body io.Writer, data []byte, isChunked bool) (int, error) {
	needsSeveralWrites := c.tlsState != nil || len(b.unsent) > 0 || isChunked
	if !needsSeveralWrites || b.hasRoom(data) || len(data) > socket.MaxBatchSize {
		return body.Write(data)
	}
	c.socket.BeginBatch()
	byteCount, err := body.Write(data)
	_ = b.flush(c, nil) // It only appends to the batch.
	b.recordError(c, c.socket.EndBatch())
	return byteCount, cmp.Or(err, b.err)
}

// recordError aborts the connection at the first failure.
func (b *outputBuffer) recordError(c *connection, err error) {
	if b.err == nil && err != nil {
		b.err = err
		c.abort()
	}
}
