package gateway

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRequest(f *testing.F) {
	f.Add("from=-3&to=7&allow_gaps=true&min_snapshot=4", "bytes=2-5", uint16(10))
	f.Add("from=1&from=2", "bytes=-0", uint16(0))
	f.Fuzz(func(t *testing.T, query, byteRange string, size uint16) {
		request := &http.Request{Method: http.MethodGet, URL: &url.URL{RawQuery: query}, Header: http.Header{"Range": {byteRange}}}
		current := &exchange{server: new(server), request: request, writer: httptest.NewRecorder()}
		current.writer.Header().Set("Content-Type", "application/octet-stream") // As serveVersion does.
		if current.parseParameters([]string{fromParameter, toParameter, allowGapsParameter}) == nil {
			if keys, err := current.parseRangeRequest(); err == nil && keys.hasFrom && keys.hasTo {
				require.LessOrEqual(t, keys.Start, keys.End)
			}
		}
		if offset, length, err := current.evaluateRange(int64(size)); err == nil {
			require.True(t, offset >= 0 && length >= 0 && offset+length <= int64(size), "offset %d, length %d", offset, length)
			require.True(t, current.status == http.StatusPartialContent || length == int64(size), "status %d, length %d", current.status, length)
		}
	})
}
