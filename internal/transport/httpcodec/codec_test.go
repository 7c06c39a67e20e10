package httpcodec_test

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

const (
	sizedResponse   = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nanswer"
	chunkedResponse = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nan\r\n4\r\nswer\r\n0\r\n\r\n"
	trailerResponse = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n6\r\nanswer\r\n0\r\nA: b\r\n\r\n"
)

func decodeBody(codec *httpcodec.Codec, source io.Reader) (string, error) {
	codec.Reset(source)
	if err := codec.AwaitHeader(); err != nil {
		return "", err
	}
	if _, err := codec.DecodeHeader(); err != nil {
		return "", err
	}
	body, err := io.ReadAll(codec)
	return string(body), err
}

func TestNoTruncatedResponseIsComplete(t *testing.T) {
	var codec httpcodec.Codec
	for _, text := range []string{sizedResponse, chunkedResponse, trailerResponse} {
		for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader} {
			body, err := decodeBody(&codec, wrap(strings.NewReader(text)))
			require.NoError(t, err)
			assert.Equal(t, "answer", body)
			assert.True(t, codec.IsReusable())
			for size := range len(text) {
				body, err := decodeBody(&codec, wrap(strings.NewReader(text[:size])))
				assert.Error(t, err, "%q", text[:size])
				assert.Equal(t, "answer"[:len(body)], body)
				assert.False(t, codec.IsReusable())
			}
		}
	}
}

func TestConnectionIsNotReusedAfterIrregularResponse(t *testing.T) {
	var codec httpcodec.Codec
	for text, expected := range map[string]string{
		sizedResponse + "excess":                                            "answer",
		chunkedResponse + "excess":                                          "answer",
		"HTTP/1.1 200 OK\r\n\r\nanswer":                                     "answer",
		"HTTP/1.1 100 Continue\r\n\r\n":                                     "",
		"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n":                      "",
		"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n": "",
	} {
		body, err := decodeBody(&codec, strings.NewReader(text))
		require.NoError(t, err)
		assert.Equal(t, expected, body)
		assert.False(t, codec.IsReusable(), "%q", text)
	}
}

func TestInvalidHeadersAreRefused(t *testing.T) {
	var codec httpcodec.Codec
	for _, fields := range []string{"Content-Length: -1", "Content-Length: 1\r\nContent-Length: 2", "Transfer-Encoding: gzip", "A: " + strings.Repeat("a", 32<<10)} {
		_, err := decodeBody(&codec, strings.NewReader("HTTP/1.1 200 OK\r\n"+fields+"\r\n\r\nanswer"))
		assert.Error(t, err, "%.60q", fields)
	}
}

func TestEncodedRequestHasOnlyItsOwnFields(t *testing.T) {
	var codec httpcodec.Codec
	codec.EncodeHeader("other", &httpcodec.Request{Method: http.MethodGet, URI: "/", Fields: []httpcodec.Field{{Name: "Range", Value: "bytes=0-"}}})
	encoded := codec.EncodeHeader("worker", &httpcodec.Request{
		Method: http.MethodPost, URI: "/a?b=c", Body: []byte("body"),
		Fields: []httpcodec.Field{{Name: "Content-Type"}, {Name: "Accept", Value: "a\r\nInjected: 1"}},
	})
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(encoded)))
	require.NoError(t, err)
	assert.Equal(t, "POST worker /a?b=c", request.Method+" "+request.Host+" "+request.RequestURI)
	assert.Equal(t, http.Header{"Accept": {"a  Injected: 1"}, "Content-Length": {"4"}}, request.Header)
}

func BenchmarkExchange(b *testing.B) {
	const response = "HTTP/1.1 200 OK\r\nDate: Sat, 09 Jan 2027 20:00:00 GMT\r\nCache-Control: no-store\r\nChunksched-Proven: true\r\nChunksched-Snapshot: 1234\r\n" +
		"Chunksched-Worker: worker-1\r\nContent-Type: application/x-ndjson\r\nContent-Length: 6\r\n\r\nanswer"
	var codec httpcodec.Codec
	b.ReportAllocs()
	for b.Loop() {
		codec.EncodeHeader("gateway", &httpcodec.Request{Method: http.MethodGet, URI: "/v1/datasets/rows/rows?from=1&to=2"})
		_, err := decodeBody(&codec, strings.NewReader(response))
		require.NoError(b, err)
	}
}
