package queryserver_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

// FuzzRequest covers the parsers of the path, the parameters and the Range header.
func FuzzRequest(f *testing.F) {
	object := generateRows(0, 50)
	server := newFixture(f, queryserver.Config{}, object)
	f.Add("/v1/versions/1", "", "bytes=10-19")
	f.Add("/v1/versions/1", "", "bytes=-9223372036854775807")
	f.Add("/v1/versions/1/rows-proof", "from=3&to=7&start=400", "")
	f.Fuzz(func(t *testing.T, path, query, byteRange string) {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.URL, request.Header["Range"] = &url.URL{Path: path, RawQuery: query}, []string{byteRange}
		server.ServeHTTP(response, request)
		require.Less(t, response.Code, http.StatusInternalServerError, response.Body.String())
		switch response.Code {
		case http.StatusOK:
			require.True(t, strings.HasSuffix(path, "proof") || strings.Contains(object, response.Body.String()))
		case http.StatusPartialContent:
			var first, last int
			_, err := fmt.Sscanf(response.Header().Get("Content-Range"), "bytes %d-%d/", &first, &last)
			require.NoError(t, err)
			require.Equal(t, object[first:last+1], response.Body.String())
		}
	})
}
