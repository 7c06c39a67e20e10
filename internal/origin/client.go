package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Client reads ranges of objects. With another HTTP client it reads from any
// server of ranges, such as a peer. It is safe for concurrent use.
type Client struct {
	HTTP      *http.Client
	UserAgent string
}

// NewClient returns a Client on NewHTTPClient(credentials).
func NewClient(credentials *pki.Credentials, userAgent string) *Client {
	return &Client{HTTP: NewHTTPClient(credentials), UserAgent: userAgent}
}

// Range selects Length bytes at Offset, of an object that must have ObjectSize bytes.
type Range struct{ Offset, Length, ObjectSize int64 }

// OpenRange makes one GET request, without retries or a timeout of its own. The
// reader yields exactly the range and then io.EOF, or fails. Errors of both are
// classified by GetKind; those of OpenRange contain an *Error.
func (c *Client) OpenRange(ctx context.Context, objectURL string, selected Range) (io.ReadCloser, error) {
	isInvalidLength := selected.Length < min(1, max(selected.ObjectSize, 0)) || selected.Length > selected.ObjectSize-selected.Offset
	if selected.Offset < 0 || isInvalidLength {
		return nil, &Error{Kind: KindObject, Rejected: true, Err: fmt.Errorf("invalid range %+v", selected)}
	}
	rangeHeader := "" // No range of an empty object is satisfiable.
	if selected.Length > 0 {
		rangeHeader = fmt.Sprintf("bytes=%d-%d", selected.Offset, selected.Offset+selected.Length-1)
	}
	return c.openResponse(ctx, objectURL, rangeHeader, selected)
}

// OpenBody is OpenRange for a whole response of size bytes, without a Range header.
func (c *Client) OpenBody(ctx context.Context, objectURL string, size int64) (io.ReadCloser, error) {
	return c.openResponse(ctx, objectURL, "", Range{Length: size, ObjectSize: size})
}

func (c *Client) openResponse(ctx context.Context, objectURL, rangeHeader string, selected Range) (io.ReadCloser, error) {
	response, err := c.send(ctx, http.MethodGet, objectURL, rangeHeader)
	if err == nil {
		err = checkResponse(response, selected)
	}
	if err == nil {
		return &exactReader{ReadCloser: response.Body, remaining: selected.Length, isWholeObject: response.StatusCode == http.StatusOK}, nil
	}
	if response != nil {
		// Closing an unread body closes the connection, which ends the transfer.
		response.Body.Close()
	}
	return nil, fmt.Errorf("%s%s: %w", nodeprotocol.RefusalPrefix, redactURL(objectURL), err)
}

func (c *Client) send(ctx context.Context, method, objectURL, rangeHeader string) (*http.Response, error) {
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	request, err := http.NewRequestWithContext(ctx, method, objectURL, nil)
	if err != nil {
		return nil, &Error{Kind: KindObject, Rejected: true, Err: errors.New("invalid URL")}
	}
	request.Header.Set("User-Agent", c.UserAgent)
	request.Header.Set("Accept-Encoding", "identity")
	if rangeHeader != "" {
		request.Header.Set("Range", rangeHeader)
	}
	response, err := c.HTTP.Do(request)
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		// Its message quotes the whole URL, with the signature.
		return nil, &Error{Kind: KindTransient, Rejected: !connected.Load(), Err: urlErr.Err}
	}
	return response, err
}

func checkResponse(response *http.Response, selected Range) error {
	switch response.StatusCode {
	case http.StatusPartialContent:
		return checkContentRange(response, selected)
	case http.StatusOK:
		if selected.Length != selected.ObjectSize {
			return newAccessError("the server ignores the Range header, which downloads need to keep their budget")
		}
		if response.ContentLength >= 0 && response.ContentLength != selected.ObjectSize {
			return newSizeError(response.ContentLength, selected)
		}
		return nil
	}
	return classifyResponse(response)
}

func checkContentRange(response *http.Response, selected Range) error {
	header := response.Header.Get("Content-Range")
	var first, last, size int64
	text := header
	if prefix, isSizeUnknown := strings.CutSuffix(header, "/*"); isSizeUnknown {
		// RFC 9110 lets a server omit the size. The caller's hash still covers every byte.
		text = prefix + "/" + strconv.FormatInt(selected.ObjectSize, 10)
	}
	if _, err := fmt.Sscanf(text, "bytes %d-%d/%d", &first, &last, &size); err != nil {
		return newAccessError("invalid Content-Range %.80q: expected bytes FIRST-LAST/SIZE", header)
	}
	switch {
	case size != selected.ObjectSize:
		err := newSizeError(size, selected)
		err.IsConclusive = true
		return err
	case first != selected.Offset || last != selected.Offset+selected.Length-1,
		response.ContentLength >= 0 && response.ContentLength != selected.Length:
		return newAccessError("the server answered with Content-Range %.80q and Content-Length %d, expected %d bytes at offset %d",
			header, response.ContentLength, selected.Length, selected.Offset)
	}
	return nil
}

func newSizeError(size int64, selected Range) *Error {
	return newObjectError("the object has %d bytes, but its declared size is %d", size, selected.ObjectSize)
}

// exactReader holds a body without Content-Length to the length of its range.
type exactReader struct {
	io.ReadCloser
	remaining int64
	// isWholeObject means status 200, which a proxy's error page can have too.
	isWholeObject bool
}

// Read withholds the last bytes of an overlong body, so that no caller takes its prefix for the range.
func (r *exactReader) Read(buffer []byte) (byteCount int, err error) {
	if r.remaining > 0 {
		byteCount, err = r.ReadCloser.Read(buffer[:min(int64(len(buffer)), r.remaining)])
		r.remaining -= int64(byteCount)
	}
	if r.remaining == 0 && err == nil {
		if _, err = io.ReadFull(r.ReadCloser, make([]byte, 1)); err == nil {
			return 0, newAccessError("the response is longer than the requested range")
		}
	}
	if errors.Is(err, io.EOF) && r.remaining > 0 {
		err = fmt.Errorf("the response ended %d bytes before the end of the range: %w", r.remaining, io.ErrUnexpectedEOF)
		if r.isWholeObject {
			// A caller resumes after a transient error, and would keep the bytes of an error page.
			err = &Error{Kind: KindAccess, Err: err}
		}
	}
	return byteCount, err
}
