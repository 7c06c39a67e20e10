package origin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const objectBufferBytes = 256 << 10

// ObjectReader is an io.ReaderAt that makes one request for each read.
type ObjectReader struct {
	Context context.Context
	Client  *Client
	// URL is an HTTP or HTTPS URL.
	URL  string
	Size int64
	// StallTimeout ends a response that sends nothing.
	StallTimeout time.Duration
	// Progress receives all bytes that are read. An error of it ends the read. It may be nil.
	Progress io.Writer
}

// FetchSize returns the size of the object, for a caller that does not know o.Size.
func (o ObjectReader) FetchSize() (size int64, _ error) {
	ctx, cancel := context.WithTimeout(o.Context, o.StallTimeout)
	defer cancel()
	// A presigned URL is valid only for GET.
	response, err := o.Client.send(ctx, http.MethodGet, o.URL, "bytes=0-0")
	if err == nil {
		defer response.Body.Close()
		_, total, _ := strings.Cut(response.Header.Get("Content-Range"), "/")
		switch {
		case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		case response.StatusCode == http.StatusPartialContent:
			size, err = strconv.ParseInt(total, 10, 64)
		case response.StatusCode == http.StatusOK && response.ContentLength >= 0:
			size = response.ContentLength
		default:
			err = classifyResponse(response)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("get the size of %s: %w", redactURL(o.URL), err)
	}
	return size, nil
}

// CopyRange resumes a response that is interrupted or stalls after some progress, because a proxy
// may limit the size or the duration of every response.
func (o ObjectReader) CopyRange(output io.Writer, offset, length int64) error {
	if o.Progress != nil {
		output = io.MultiWriter(o.Progress, output)
	}
	for {
		byteCount, readErr, outputErr := o.copyResponse(output, offset, length)
		offset, length = offset+byteCount, length-byteCount
		if readErr == nil || byteCount == 0 || length == 0 || GetKind(readErr) != KindTransient {
			return cmp.Or(readErr, outputErr)
		}
	}
}

func (o ObjectReader) copyResponse(output io.Writer, offset, length int64) (byteCount int64, readErr, outputErr error) {
	ctx, cancel := context.WithCancelCause(o.Context)
	defer cancel(nil)
	stallTimer := time.AfterFunc(o.StallTimeout, func() { cancel(fmt.Errorf("the origin has sent nothing for %s", o.StallTimeout)) })
	defer stallTimer.Stop()
	body, err := o.Client.OpenRange(ctx, o.URL, Range{Offset: offset, Length: length, ObjectSize: o.Size})
	if err != nil {
		return 0, err, nil
	}
	defer body.Close()
	buffer := make([]byte, min(length+1, objectBufferBytes))
	for readErr == nil {
		var count int
		count, readErr = body.Read(buffer)
		stallTimer.Stop()
		if _, err := output.Write(buffer[:count]); err != nil {
			return byteCount, nil, err
		}
		stallTimer.Reset(o.StallTimeout)
		byteCount += int64(count)
	}
	if byteCount == length && errors.Is(readErr, io.EOF) {
		readErr = nil
	}
	return byteCount, readErr, nil
}

// ReadAt implements io.ReaderAt.
func (o ObjectReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	// The range fits in the capacity, so the bytes arrive in buffer.
	output := bytes.NewBuffer(buffer[:0])
	if offset < o.Size && len(buffer) > 0 {
		err = o.CopyRange(output, offset, min(int64(len(buffer)), o.Size-offset))
	}
	if err == nil && output.Len() < len(buffer) {
		err = io.EOF
	}
	return output.Len(), err
}
