package gateway_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// proxyName in the header Via makes a request over loopback count as that of a remote client.
const proxyName = "1.1 proxy"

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
			plain, compressed := g.get(datasetPath+path), g.get(datasetPath+path, "Accept-Encoding", accepted, "Via", proxyName)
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
		assert.Empty(t, g.get(target, "Accept-Encoding", "gzip", "Via", proxyName).header.Get("Content-Encoding"), target)
	}
}

func TestLocalClientGetsCompressionOnlyOnExplicitRequest(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 5000)
	direct := startGateway(t, cluster)
	getCoding := func(g *testGateway, headers ...string) string {
		result := g.get(datasetPath+"/rows", append([]string{"Accept-Encoding"}, headers...)...)
		require.Equal(t, http.StatusOK, result.status)
		return result.header.Get("Content-Encoding")
	}
	for accepted, expected := range map[string]string{"gzip": "", "gzip, deflate, br, zstd": "", "zstd": "zstd", "gzip, identity;q=0": "gzip"} {
		assert.Equal(t, expected, getCoding(direct, accepted), accepted)
	}
	assert.Equal(t, "gzip", getCoding(direct, "gzip", "X-Forwarded-For", "192.0.2.1"))
	behindProxy := launchGateway(t, cluster, gateway.Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}).waitUntilCurrent()
	assert.Equal(t, "gzip", getCoding(behindProxy, "gzip"))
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
		aborted := g.get(datasetPath+"/rows", "Accept-Encoding", coding, "Via", proxyName)
		require.ErrorIs(t, aborted.err, io.ErrUnexpectedEOF)
		// The decoder fails by itself, also if a proxy hides the abort.
		aborted.body, aborted.err = decompressAnswer(t, aborted)
		requireAbortInLastRow(t, aborted, cluster.FormatAnswer(0, 5000))
	}
}
