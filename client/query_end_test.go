package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// readAnswerPrefix serves the first length bytes of body for a query. Without isAborted, the response ends normally, as from a proxy that hides an abort.
func readAnswerPrefix(t *testing.T, header map[string]string, body string, length int, isAborted bool) (string, error) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Chunksched-Snapshot", "1")
		for name, value := range header {
			writer.Header().Set(name, value)
		}
		_, _ = io.WriteString(writer, body[:length])
		assert.NoError(t, http.NewResponseController(writer).Flush())
		if isAborted {
			panic(http.ErrAbortHandler)
		}
	}))
	defer gateway.Close()
	reader, err := New(Config{Gateways: []string{gateway.URL}})
	require.NoError(t, err)
	defer reader.Close()
	answer, err := reader.QueryRows(t.Context(), Query{Dataset: "events"})
	require.NoError(t, err)
	defer answer.Close()
	rows, err := io.ReadAll(answer)
	return string(rows), err
}

func TestAnswerCutAtAnyOffsetIsIncomplete(t *testing.T) {
	const rows = "{\"key\":1}\n{\"key\":2}\n"
	for name, current := range map[string]struct {
		header map[string]string
		body   string
	}{
		"zstd":       {map[string]string{"Content-Encoding": "zstd"}, formattest.CompressZstd(rows)},
		"end marker": {map[string]string{"Chunksched-End-Marker": "true"}, rows + "\x1e{\"status\":200}"},
	} {
		for length := range len(current.body) {
			for _, isAborted := range []bool{true, false} {
				_, err := readAnswerPrefix(t, current.header, current.body, length, isAborted)
				assert.ErrorIs(t, err, ErrIncomplete, "%s, %d bytes, aborted: %t", name, length, isAborted)
			}
		}
		actual, err := readAnswerPrefix(t, current.header, current.body, len(current.body), false)
		require.NoError(t, err, name)
		assert.Equal(t, rows, actual, name)
	}
}
