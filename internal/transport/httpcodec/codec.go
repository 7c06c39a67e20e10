// Package httpcodec encodes requests and decodes responses for HTTP/1.1 clients
// that do their own I/O. fasthttp processes the headers, almost without allocation.
package httpcodec

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"

	"github.com/valyala/fasthttp"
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
	ContentLength             int64
	IsChunked                 bool
	ContentType, ContentRange string
}

// Codec holds one exchange at a time, which Reset starts.
type Codec struct {
	reader         *bufio.Reader
	requestHeader  fasthttp.RequestHeader
	responseHeader fasthttp.ResponseHeader

	response Response
	// remaining counts the unread bytes of a body with a Content-Length.
	remaining int64
	// chunks is nil unless the body is chunked.
	chunks io.Reader
	// isComplete is set once the response has been read to its end.
	isComplete bool
}

// Reset starts an exchange whose response comes from source.
func (c *Codec) Reset(source io.Reader) {
	if c.reader == nil {
		c.reader = bufio.NewReaderSize(nil, maxHeaderSize)
	}
	c.reader.Reset(source)
	c.response, c.chunks, c.isComplete = Response{}, nil, false
}

// EncodeHeader returns bytes that are valid until the next call.
func (c *Codec) EncodeHeader(host string, request *Request) []byte {
	header := &c.requestHeader
	header.Reset()
	header.SetNoDefaultContentType(true)
	header.SetMethod(request.Method)
	header.SetRequestURI(request.URI)
	header.SetHost(host)
	for _, field := range request.Fields {
		if field.Value != "" {
			header.Set(field.Name, field.Value)
		}
	}
	if request.Method == http.MethodPost {
		header.SetContentLength(len(request.Body))
	}
	return header.Header()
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
	header := &c.responseHeader
	header.SetNoDefaultContentType(true)
	if err := header.Read(c.reader); err != nil {
		return nil, err
	}
	const chunkedLength = -1
	c.response = Response{
		StatusCode: header.StatusCode(), ContentLength: int64(header.ContentLength()), IsChunked: header.ContentLength() == chunkedLength,
		ContentType: string(header.ContentType()),
	}
	switch status := c.response.StatusCode; {
	case status == http.StatusPartialContent:
		c.response.ContentRange = string(header.Peek("Content-Range"))
	case status < http.StatusOK || status == http.StatusNoContent || status == http.StatusNotModified:
		c.response.ContentLength, c.response.IsChunked = 0, false
	}
	if c.response.IsChunked {
		c.chunks = httputil.NewChunkedReader(c.reader)
	}
	c.remaining, c.isComplete = c.response.ContentLength, c.response.ContentLength == 0
	return &c.response, nil
}

// GetField returns a field of the response header. The bytes are valid until Reset.
func (c *Codec) GetField(name string) []byte { return c.responseHeader.Peek(name) }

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
	switch {
	case c.isComplete:
		return 0, io.EOF
	case c.chunks != nil:
		count, err = c.chunks.Read(buffer)
		if errors.Is(err, io.EOF) {
			err = c.responseHeader.ReadTrailer(c.reader)
			c.isComplete = err == nil
		}
	case c.remaining >= 0:
		count, err = c.reader.Read(buffer[:min(int64(len(buffer)), c.remaining)])
		c.remaining -= int64(count)
		c.isComplete = c.remaining == 0
	default:
		return c.reader.Read(buffer)
	}
	switch {
	case c.isComplete:
		return count, io.EOF
	case errors.Is(err, io.EOF):
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

// IsReusable reports whether the connection is ready for another request.
func (c *Codec) IsReusable() bool {
	return c.isComplete && !c.responseHeader.ConnectionClose() && c.response.StatusCode >= http.StatusOK && c.reader.Buffered() == 0
}
