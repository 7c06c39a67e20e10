package client

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"github.com/klauspost/compress/zstd"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const (
	// maxZstdWindowSize is the limit of RFC 9659.
	maxZstdWindowSize = 8 << 20
	// minZstdFrameSize is that of a frame with one empty block.
	minZstdFrameSize = 9
)

// chooseEncoding returns the value of Accept-Encoding. Loopback is faster than any compression.
func chooseEncoding(gateway *url.URL) string {
	if httpserver.IsLoopback(net.JoinHostPort(gateway.Hostname(), "0")) {
		return "identity"
	}
	return "zstd"
}

// decompressBody replaces the body of a compressed response. It closes that after an error.
func decompressBody(response *http.Response) error {
	switch encoding := response.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
		return nil
	case "zstd":
		body := &zstdBody{source: recordingReader{ReadCloser: response.Body}}
		// This decoder starts no goroutine, so only the source needs a Close. Its options are valid.
		body.decoder, _ = zstd.NewReader(&body.source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowSize))
		response.Body = body
		return nil
	default:
		_ = response.Body.Close()
		return fmt.Errorf("the answer has the Content-Encoding %.40q, which was not requested", encoding)
	}
}

// recordingReader counts its bytes, and keeps the result of its last Read.
type recordingReader struct {
	io.ReadCloser
	byteCount int64
	err       error
}

func (r *recordingReader) Read(buffer []byte) (count int, _ error) {
	count, r.err = r.ReadCloser.Read(buffer)
	r.byteCount += int64(count)
	return count, r.err
}

// zstdBody returns io.EOF only after a whole frame and the regular end of source. The
// decoder alone also returns it for a source that breaks off at the start of a frame.
type zstdBody struct {
	source  recordingReader
	decoder *zstd.Decoder
}

func (b *zstdBody) Read(buffer []byte) (int, error) {
	count, err := b.decoder.Read(buffer)
	if err == io.EOF && (b.source.err != io.EOF || b.source.byteCount < minZstdFrameSize) { //nolint:errorlint // A wrapped EOF is a broken connection.
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (b *zstdBody) Close() error { return b.source.Close() }
