// Package httpcodec encodes requests and decodes responses for HTTP/1.1 clients
// that do their own I/O. Unlike http.ReadResponse alone, it can resume the wait for a header after a timeout.
package httpcodec

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// maxHeaderSize limits a response header, and is the size of a Codec's buffer.
const maxHeaderSize = 16 << 10

// Request is a GET or a POST.
type Request struct {
	Method string
	// URI is the escaped path and query.
	URI    string
	Fields []Field
	Body   []byte
}

// Field is a header field. One with an empty Value is not sent.
type Field struct{ Name, Value string }

// Response is the header of a response.
type Response struct {
	StatusCode int
	// ContentLength is negative if it is unknown. Unless IsChunked is set, the body
	// then ends with the connection.
	ContentLength int64
	IsChunked     bool
	ContentType   string
}

// Codec holds one exchange at a time, which Reset starts.
type Codec struct {
	reader  *bufio.Reader
	encoded bytes.Buffer

	// parsed is nil until DecodeHeader has succeeded.
	parsed   *http.Response
	response Response
	// isComplete is set once the response has been read to its end.
	isComplete bool
}

// Reset starts an exchange whose response comes from source.
func (c *Codec) Reset(source io.Reader) {
	if c.reader == nil {
		c.reader = bufio.NewReaderSize(nil, maxHeaderSize)
	}
	c.reader.Reset(source)
	c.parsed, c.response, c.isComplete = nil, Response{}, false
}

// EncodeHeader returns bytes that are valid until the next call.
func (c *Codec) EncodeHeader(host string, request *Request) []byte {
	c.encoded.Reset()
	fmt.Fprintf(&c.encoded, "%s %s HTTP/1.1\r\nHost: %s\r\n", request.Method, request.URI, host)
	for _, field := range request.Fields {
		if field.Value != "" {
			// This replaces line breaks, and a bytes.Buffer does not fail.
			_ = http.Header{field.Name: {field.Value}}.Write(&c.encoded)
		}
	}
	if request.Method == http.MethodPost {
		fmt.Fprintf(&c.encoded, "Content-Length: %d\r\n", len(request.Body))
	}
	c.encoded.WriteString("\r\n")
	return c.encoded.Bytes()
}

// AwaitHeader waits until the whole response header is buffered. It consumes
// nothing, so it can be called again after os.ErrDeadlineExceeded.
func (c *Codec) AwaitHeader() error {
	for {
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		if bytes.Contains(buffered, []byte("\r\n\r\n")) {
			return nil
		}
		_, err := c.reader.Peek(len(buffered) + 1)
		if errors.Is(err, bufio.ErrBufferFull) {
			return fmt.Errorf("the response header exceeds %d bytes", maxHeaderSize)
		} else if err != nil {
			return err
		}
	}
}

// DecodeHeader parses the header that AwaitHeader has buffered. The result is valid until Reset.
func (c *Codec) DecodeHeader() (*Response, error) {
	parsed, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // Close would read the rest, and the caller owns the connection.
	if err != nil {
		return nil, err
	}
	c.parsed, c.isComplete = parsed, parsed.Body == http.NoBody
	c.response = Response{StatusCode: parsed.StatusCode, ContentType: c.GetField("Content-Type")}
	if !c.isComplete {
		c.response.ContentLength, c.response.IsChunked = parsed.ContentLength, len(parsed.TransferEncoding) > 0
	}
	return &c.response, nil
}

// GetField returns a field of the header that DecodeHeader has parsed, or "".
func (c *Codec) GetField(name string) string { return c.parsed.Header.Get(name) }

// HasBufferedBytes reports whether received bytes are waiting to be decoded.
func (c *Codec) HasBufferedBytes() bool { return c.reader.Buffered() > 0 }

// HasBufferedBody reports whether the next Read is certain not to block.
func (c *Codec) HasBufferedBody() bool {
	return c.isComplete || c.response.ContentLength >= 0 && c.HasBufferedBytes()
}

// GetContentLength returns Response.ContentLength.
func (c *Codec) GetContentLength() int64 { return c.response.ContentLength }

// Read reads the body. It returns io.EOF only at the regular end of the body.
func (c *Codec) Read(buffer []byte) (count int, err error) {
	count, err = c.parsed.Body.Read(buffer)
	c.isComplete = err == io.EOF
	return count, err
}

// IsReusable reports whether the connection is ready for another request.
func (c *Codec) IsReusable() bool {
	return c.isComplete && !c.parsed.Close && c.response.StatusCode >= http.StatusOK && c.reader.Buffered() == 0
}
