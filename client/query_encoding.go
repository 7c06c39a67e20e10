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

// maxZstdWindowSize is the limit of RFC 9659.
const maxZstdWindowSize = 8 << 20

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
		// This decoder starts no goroutine, so only the body needs a Close. Its options are valid.
		decoder, _ := zstd.NewReader(response.Body, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowSize))
		response.Body = struct {
			io.Reader
			io.Closer
		}{decoder, response.Body}
		return nil
	default:
		_ = response.Body.Close()
		return fmt.Errorf("the answer has the Content-Encoding %.40q, which was not requested", encoding)
	}
}
