package queryserver_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

func TestEngineAnswerNeedsFraming(t *testing.T) {
	// The engine sends the request body as its raw response, and closes the connection.
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response, _ := io.ReadAll(request.Body)
		if connection, _, err := http.NewResponseController(writer).Hijack(); assert.NoError(t, err) {
			_, _ = connection.Write(response)
			connection.Close()
		}
	}))
	defer engine.Close()
	f := newFixture(t, queryserver.Config{EngineURL: engine.URL}, "PAR1")
	const chunked = "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n1\n\r\n"
	for response, expectedStatus := range map[string]int{
		"HTTP/1.0 200 OK\r\n\r\n1\n":                        http.StatusBadGateway,
		"HTTP/1.0 200 OK\r\nContent-Encoding: gzip\r\n\r\n": http.StatusBadGateway,
		"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n1\n":   http.StatusOK,
		"HTTP/1.0 204 No Content\r\n\r\n":                   http.StatusOK,
		chunked:                                             http.StatusBadGateway,
		chunked + "0\r\n\r\n":                               http.StatusOK,
	} {
		assert.Equal(t, expectedStatus, f.sendRequest(http.MethodPost, "1/query?from=0&to=1", response).Code, "%q", response)
	}
}

func TestEngineQueryIsRepeatedOnClosedConnection(t *testing.T) {
	var clientAddresses sync.Map
	var hasAborted atomic.Bool
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// To the worker, this is an idle timeout that coincides with its second request on a connection.
		_, isReused := clientAddresses.Swap(request.RemoteAddr, true)
		if isReused {
			hasAborted.Store(true)
			panic(http.ErrAbortHandler)
		}
		query, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(query)
	}))
	defer engine.Close()
	f := newFixture(t, queryserver.Config{EngineURL: engine.URL}, "PAR1")
	// On a busy machine, net/http does not always reuse a connection.
	for _, query := range []string{"first", "second", "third", "fourth", "fifth", "sixth"} {
		assert.Equal(t, query, f.sendRequest(http.MethodPost, "1/query?from=0&to=1", query).Body.String())
	}
	assert.True(t, hasAborted.Load())
}
