package gateway_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func decompressAnswer(t *testing.T, compressed answer) ([]byte, error) {
	var reader io.Reader = bytes.NewReader(compressed.body)
	var err error
	switch compressed.header.Get("Content-Encoding") {
	case "gzip":
		reader, err = gzip.NewReader(reader)
	case "zstd":
		reader, err = zstd.NewReader(reader, zstd.WithDecoderConcurrency(1))
	}
	require.NoError(t, err)
	return io.ReadAll(reader)
}

func TestAcceptEncodingSelectsTheCoding(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(buildBounds(100, 500)...)
	g := startGateway(t, cluster)
	for accepted, expected := range map[string]string{
		"gzip, deflate, br, zstd": "zstd", "GZIP": "gzip", "zstd;q=0.5, gzip": "gzip", "*": "zstd", "*, zstd; q=0": "gzip",
		"br": "", "identity": "", "gzip;q=0": "", "gzip;q=0.5, identity": "",
	} {
		for _, path := range []string{"/rows?to=20000", "/rows?to=400", "/rows?to=20000&fields=key", "/chunks"} {
			plain, compressed := g.get(datasetPath+path), g.get(datasetPath+path, "Accept-Encoding", accepted)
			require.NoError(t, compressed.err)
			require.Equal(t, expected, compressed.header.Get("Content-Encoding"), "%s for %s", accepted, path)
			decompressed, err := decompressAnswer(t, compressed)
			require.NoError(t, err)
			require.True(t, bytes.Equal(plain.body, decompressed))
			assert.True(t, expected == "" || len(compressed.body) < len(plain.body)/2)
		}
	}
	engine := g.send(http.MethodPost, datasetPath+"/query?to=1000", strings.NewReader("x"), "Accept-Encoding", "zstd")
	assert.Equal(t, "zstd", engine.header.Get("Content-Encoding"))
	for _, target := range []string{g.listChunks("").Chunks[0].URL, datasetPath + "/rows?to=5", datasetPath + "/chunks?limit=1", datasetPath + "/rows?to=x"} {
		assert.Empty(t, g.get(target, "Accept-Encoding", "gzip").header.Get("Content-Encoding"), target)
	}
}

func TestAbortedCompressedAnswerEndsInsideARow(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 5000, 5010)
	g := startGateway(t, cluster)
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == 2 {
			fault.Status = http.StatusNotFound
		}
		return fault
	})
	for _, coding := range []string{"gzip", "zstd"} {
		aborted := g.get(datasetPath+"/rows", "Accept-Encoding", coding)
		require.ErrorIs(t, aborted.err, io.ErrUnexpectedEOF)
		// The decoder fails by itself, also if a proxy hides the abort.
		aborted.body, aborted.err = decompressAnswer(t, aborted)
		requireAbortInLastRow(t, aborted, cluster.FormatAnswer(0, 5000))
	}
}
