package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

var testQuery = Query{Dataset: "blocks", From: 0, To: 10}

func newGatewayClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	config := Config{RetryTimeout: time.Minute, AttemptTimeout: 500 * time.Millisecond}
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.Gateways = append(config.Gateways, server.URL)
	}
	return newTestClient(t, config)
}

func serveRows(snapshot string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Chunksched-Snapshot", snapshot)
		_, _ = io.WriteString(response, sortedRows)
	}
}

func serveBrokenAnswer(response http.ResponseWriter, request *http.Request) {
	serveRows("5")(response, request)
	_ = http.NewResponseController(response).Flush()
	panic(http.ErrAbortHandler)
}

func TestBrokenAnswerIsAnError(t *testing.T) {
	answer, err := newGatewayClient(t, serveBrokenAnswer).QueryRows(t.Context(), testQuery)
	require.NoError(t, err)
	defer answer.Close()
	_, err = io.ReadAll(answer)
	assert.ErrorIs(t, err, ErrIncomplete)
}

func TestReadRowsFailsOverToACompleteAnswer(t *testing.T) {
	client := newGatewayClient(t,
		func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(http.StatusServiceUnavailable)
		},
		serveBrokenAnswer, serveRows("6"))
	rows, snapshot, err := client.ReadRows(t.Context(), testQuery)
	require.NoError(t, err)
	assert.Equal(t, sortedRows, string(rows))
	assert.EqualValues(t, 6, snapshot)
}

func serveStaleRows(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Chunksched-Stale", "true")
	serveRows("5")(response, request)
}

func TestQueryLeavesAStaleGatewayForACurrentOne(t *testing.T) {
	client := newGatewayClient(t, serveStaleRows, http.NotFound, serveStaleRows, serveRows("6"))
	client.config.AttemptTimeout = time.Minute
	client.gatewayIndex.Store(0)
	_, snapshot, err := client.ReadRows(t.Context(), testQuery)
	require.NoError(t, err)
	assert.EqualValues(t, 6, snapshot)
	assert.EqualValues(t, 3, client.gatewayIndex.Load())
}

func TestStaleAnswerIsReturnedIfNoGatewayIsCurrent(t *testing.T) {
	var requestCount atomic.Int64
	countRequest := func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		serveStaleRows(response, request)
	}
	client := newGatewayClient(t, countRequest, countRequest)
	client.config.AttemptTimeout = time.Minute
	client.staleFailovers.SetLimit(rate.Every(time.Hour))
	for range 3 {
		answer, err := client.QueryRows(t.Context(), testQuery)
		require.NoError(t, err)
		rows, err := io.ReadAll(answer)
		require.NoError(t, errors.Join(err, answer.Close()))
		assert.Equal(t, sortedRows, string(rows))
		assert.True(t, answer.Stale)
	}
	assert.EqualValues(t, 4, requestCount.Load(), "only the first query tries the other gateway")
}

func TestUntrustedGatewayErrorNamesGatewayCA(t *testing.T) {
	server := httptest.NewTLSServer(serveRows("5"))
	t.Cleanup(server.Close)
	client := newTestClient(t, Config{Gateways: []string{server.URL}, RetryTimeout: time.Nanosecond, AttemptTimeout: time.Minute})
	_, _, err := client.ReadRows(t.Context(), testQuery)
	assert.ErrorContains(t, err, "set gateway_ca")
}

func TestQueriesAreMonotonic(t *testing.T) {
	bounds := make(chan string, 100)
	client := newGatewayClient(t, serveRows("9"), func(response http.ResponseWriter, request *http.Request) {
		bounds <- request.URL.Query().Get("min_snapshot")
		serveRows("8")(response, request)
	})
	client.gatewayIndex.Store(1)
	_, snapshot, err := client.ReadRows(t.Context(), Query{Dataset: "blocks", To: 10, MinSnapshot: 9})
	require.NoError(t, err)
	require.EqualValues(t, 9, snapshot)

	client.gatewayIndex.Store(1)
	_, snapshot, err = client.ReadRows(t.Context(), testQuery)
	require.NoError(t, err)
	assert.EqualValues(t, 9, snapshot, "an answer below the bound is discarded")
	assert.Equal(t, []string{"9", "9"}, drainChannel(bounds)[:2])
}

func TestProblemDocumentIsFinal(t *testing.T) {
	_, _, err := newGatewayClient(t, func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, `{"code":"gap","detail":"no chunk covers 3:5"}`, http.StatusNotFound)
	}).ReadRows(t.Context(), testQuery)
	assert.Equal(t, &QueryError{Status: http.StatusNotFound, Code: "gap", Detail: "no chunk covers 3:5"}, err)
}

func TestQueryRefusesCloseDelimitedAnswer(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if connection, _, err := http.NewResponseController(writer).Hijack(); assert.NoError(t, err) {
			_, _ = io.WriteString(connection, "HTTP/1.0 200 OK\r\nChunksched-Snapshot: 1\r\n\r\n{\"key\":1}\n")
			connection.Close()
		}
	}))
	defer proxy.Close()
	_, _, err := newTestClient(t, Config{Gateways: []string{proxy.URL}}).ReadRows(t.Context(), Query{Dataset: "blocks", To: 10})
	assert.ErrorContains(t, err, "Content-Length")
}

func TestAnswerThatEndsInsideARowIsAnError(t *testing.T) {
	answer, err := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		serveRows("5")(response, request)
		_, _ = io.WriteString(response, `{"height`)
	}).QueryRows(t.Context(), testQuery)
	require.NoError(t, err)
	defer answer.Close()
	_, err = io.ReadAll(answer)
	assert.ErrorIs(t, err, ErrIncomplete)
}

func TestQueryOmitsOpenBounds(t *testing.T) {
	parameters := make(chan string, 1)
	client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		parameters <- request.URL.RawQuery
		serveRows("0")(response, request)
	})
	for expected, query := range map[string]Query{
		"":             {},
		"from=0":       {To: DatasetEnd},
		"to=0":         {From: DatasetStart},
		"from=0&to=5":  {To: 5},
		"from=-5&to=0": {From: -5},
	} {
		_, _, err := client.ReadRows(t.Context(), query)
		require.NoError(t, err)
		assert.Equal(t, expected, <-parameters)
	}
	_, _, err := client.ReadRows(t.Context(), Query{From: 5})
	assert.ErrorContains(t, err, "From 5 exceeds To 0")
}
