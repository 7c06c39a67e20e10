package fastpath

import (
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

func (b *outputBuffer) write(c *connection, data []byte) error {
	if b.err != nil || len(b.unsent)+len(data) > maxBufferedSize {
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
	if b.err == nil {
		b.err = sendParts(c, b.unsent, data)
		if b.err != nil {
			c.abort()
		}
	}
	if b.unsent != nil {
		outputBuffers.Put((*[maxBufferedSize]byte)(b.unsent[:maxBufferedSize]))
	}
	b.unsent = nil
	return b.err
}

// sendParts makes one system call for both parts and their TLS records.
func sendParts(c *connection, prefix, data []byte) (err error) {
	needsSeveralWrites := c.tlsState != nil || len(prefix) > 0
	if needsSeveralWrites && len(data) > 0 && len(data) <= socket.MaxBatchSize {
		c.socket.BeginBatch()
		defer func() {
			batchErr := c.socket.EndBatch()
			if err == nil {
				err = batchErr
			}
		}()
	}
	for _, part := range [...][]byte{prefix, data} {
		if len(part) > 0 && err == nil {
			_, err = c.Conn.Write(part)
		}
	}
	return err
}
