package fastpath

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// maxBufferedSize is the payload of one TLS record.
const maxBufferedSize = 16 << 10

var outputBuffers = sync.Pool{New: func() any { return new([maxBufferedSize]byte) }}

// formattedDate is the value of the field Date during one second.
type formattedDate struct {
	unixTime int64
	text     string
}

var latestDate atomic.Pointer[formattedDate]

func formatDate(now time.Time) string {
	date := latestDate.Load()
	if date == nil || date.unixTime != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		latestDate.Store(date)
	}
	return date.text
}

// outputBuffer replaces a bufio.Writer, whose memory an idle connection would keep.
type outputBuffer struct {
	// unsent is nil, or starts as a part of pooled.
	pooled *[maxBufferedSize]byte
	unsent []byte
	// err is the first failure, after which nothing is sent.
	err error
}

func (b *outputBuffer) getUnsent() []byte {
	if b.pooled == nil {
		b.pooled = outputBuffers.Get().(*[maxBufferedSize]byte)
		b.unsent = b.pooled[:0]
	}
	return b.unsent
}

func (b *outputBuffer) appendText(parts ...string) {
	unsent := b.getUnsent()
	for _, part := range parts {
		unsent = append(unsent, part...)
	}
	b.unsent = unsent
}

func (b *outputBuffer) appendNumber(prefix string, number int64, base int, suffix string) {
	b.unsent = append(strconv.AppendInt(append(b.getUnsent(), prefix...), number, base), suffix...)
}

// appendStatusLine includes the field Date.
func (b *outputBuffer) appendStatusLine(status int) {
	b.appendNumber("HTTP/1.1 ", int64(status), 10, " ")
	b.appendText(http.StatusText(status), "\r\nDate: ", formatDate(time.Now()), "\r\n")
}

// writeBody buffers data if it fits. Otherwise one system call sends the buffered
// bytes, data, and the framing of both: that of an HTTP chunk and of TLS records.
func (b *outputBuffer) writeBody(c *connection, data []byte, isChunked bool) {
	if isChunked {
		b.appendNumber("", int64(len(data)), 16, "\r\n")
	}
	isBuffered := len(b.unsent)+len(data) <= maxBufferedSize
	plain, canWritePair := c.socket.Conn.(interface {
		TryWritePair(first, second []byte) int
	})
	if canWritePair && !isBuffered && !isChunked && c.tlsState == nil && b.err == nil {
		// This saves the batch's copy.
		sentCount := plain.TryWritePair(b.unsent, data)
		data = data[max(sentCount-len(b.unsent), 0):]
		b.unsent = b.unsent[min(sentCount, len(b.unsent)):]
	} else if !isBuffered && (c.tlsState != nil || len(b.unsent) > 0) && len(data) <= socket.MaxBatchSize {
		c.socket.BeginBatch()
		defer func() { b.recordError(c, c.socket.EndBatch()) }()
	}
	if isBuffered {
		b.unsent = append(b.getUnsent(), data...)
	} else {
		_ = b.flush(c, data) // b.err keeps the error.
	}
	if isChunked {
		b.appendText("\r\n")
	}
	if !isBuffered {
		_ = b.flush(c, nil)
	}
}

// flush sends the buffered bytes and then data. A failure aborts the connection.
func (b *outputBuffer) flush(c *connection, data []byte) error {
	for _, part := range [...][]byte{b.unsent, data} {
		if len(part) > 0 && b.err == nil {
			_, err := c.Write(part)
			b.recordError(c, err)
		}
	}
	if b.pooled != nil {
		outputBuffers.Put(b.pooled)
	}
	b.pooled, b.unsent = nil, nil
	return b.err
}

// recordError aborts the connection at the first failure.
func (b *outputBuffer) recordError(c *connection, err error) {
	if b.err == nil && err != nil {
		b.err = err
		c.abort()
	}
}
