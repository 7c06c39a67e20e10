package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func TestOnlyARemoteGatewayIsAskedToCompress(t *testing.T) {
	for host, expected := range map[string]string{"127.0.0.1:80": "identity", "[::1]": "identity", "localhost": "identity", "gateway.example.org": "zstd"} {
		assert.Equal(t, expected, chooseEncoding(&url.URL{Host: host}), host)
	}
}

func TestTruncatedCompressedAnswerIsIncomplete(t *testing.T) {
	rows := formattest.BuildRandomRows(0, 5000, 1)
	compressed := formattest.CompressZstd(rows)
	// The response itself is complete, as from a proxy that hides an abort.
	for _, length := range []int{len(compressed), len(compressed) - 1, len(compressed) / 2} {
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Chunksched-Snapshot", "1")
			writer.Header().Set("Content-Encoding", "zstd")
			_, _ = io.WriteString(writer, compressed[:length])
		}))
		t.Cleanup(gateway.Close)
		reader, err := New(Config{Gateways: []string{gateway.URL}})
		require.NoError(t, err)
		t.Cleanup(reader.Close)
		answer, err := reader.QueryRows(t.Context(), Query{Dataset: "events"})
		require.NoError(t, err)
		actual, err := io.ReadAll(answer)
		require.NoError(t, answer.Close())
		if length == len(compressed) {
			require.NoError(t, err)
			assert.Equal(t, rows, string(actual))
		} else {
			assert.ErrorIs(t, err, ErrIncomplete)
		}
	}
}
