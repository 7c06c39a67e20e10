package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

func TestPlainQueryOfParquetGetsTheTimeoutOfAScan(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 2 * time.Second
	for chunkFormat, expectedErr := range map[string]error{"parquet": nil, "jsonl": ErrUnavailable} {
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Chunksched-Snapshot", "1")
			if strings.HasSuffix(request.URL.Path, "/chunks") {
				fmt.Fprintf(writer, `{"chunks":[{"format":%q}]}`+"\n", chunkFormat)
			} else if ctxtime.Sleep(request.Context(), 2*attemptTimeout) {
				_, _ = io.WriteString(writer, "{\"key\":1}\n")
			}
		}))
		t.Cleanup(gateway.Close)
		reader, err := New(Config{Gateways: []string{gateway.URL}, AttemptTimeout: attemptTimeout, RetryTimeout: time.Millisecond})
		require.NoError(t, err)
		t.Cleanup(reader.Close)
		_, _, err = reader.ReadRows(t.Context(), Query{Dataset: "events"})
		assert.ErrorIs(t, err, expectedErr, chunkFormat)
	}
}
