package origin

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseUploadKey(f *testing.F) {
	f.Add("blocks/" + strings.Repeat("a", 64))
	f.Add("blocks/" + strings.Repeat("a", 64) + "-15")
	f.Fuzz(func(t *testing.T, key string) {
		if dataset, digest, ok := parseUploadKey(key); ok {
			require.NoError(t, validateKey(key))
			require.Equal(t, dataset, filepath.Dir(key))
			require.Regexp(t, "^[0-9a-f]{64}$", digest)
		}
	})
}

func FuzzErrorResponse(f *testing.F) {
	f.Add("<Error><Code>ExpiredToken</Code><Message>m</Message></Error>", "120", "")
	f.Add("busy", "Mon, 02 Jan 2006 15:05:05 GMT", "Mon, 02 Jan 2006 15:04:05 GMT")
	f.Fuzz(func(t *testing.T, body, retryAfter, date string) {
		header := http.Header{"Retry-After": {retryAfter}, "Date": {date}}
		delay := parseRetryAfter(header)
		require.True(t, delay >= 0 && delay <= maxRetryAfter, "delay %s", delay)
		code, detail := ReadErrorBody(&http.Response{Body: io.NopCloser(strings.NewReader(body))})
		require.True(t, strings.HasPrefix(detail, code))
	})
}
