package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

func serveProblem(status int, snapshot string, isStale bool) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Chunksched-Snapshot", snapshot)
		if isStale {
			response.Header().Set("Chunksched-Stale", "true")
		}
		http.Error(response, `{"detail":"problem in snapshot `+snapshot+`"}`, status)
	}
}

func TestStaleResponseIsAnErrorByDefault(t *testing.T) {
	for _, other := range []http.HandlerFunc{serveStaleRows, serveProblem(404, "5", true), serveProblem(502, "", false)} {
		client := newGatewayClient(t, serveStaleRows, other)
		client.config.AttemptTimeout, client.config.RetryTimeout = time.Minute, time.Nanosecond
		_, _, err := client.ReadRows(t.Context(), testQuery)
		assert.ErrorIs(t, err, ErrStale)
		_, err = client.QueryRows(t.Context(), testQuery)
		assert.ErrorIs(t, err, ErrStale)
	}
}

func TestAllowedStaleAnswerIsReturnedIfNoGatewayIsCurrent(t *testing.T) {
	client := newGatewayClient(t, serveStaleRows, serveStaleRows, serveProblem(503, "5", true), serveProblem(502, "", false))
	client.config.AttemptTimeout, client.config.RetryTimeout = time.Minute, time.Nanosecond
	for range 3 {
		answer, err := client.QueryRows(t.Context(), Query{AllowStale: true})
		require.NoError(t, err)
		rows, err := io.ReadAll(answer)
		require.NoError(t, errors.Join(err, answer.Close()))
		assert.Equal(t, sortedRows, string(rows))
		assert.True(t, answer.Stale)
	}
}

func TestConcurrentQueriesPreferAnyCurrentResponse(t *testing.T) {
	for name, test := range map[string]struct {
		stale, current http.HandlerFunc
		expectedStatus int
	}{
		"correction": {serveStaleRows, serveRows("6"), 200},
		"append":     {serveProblem(404, "5", true), serveRows("6"), 200},
		"deletion":   {serveStaleRows, serveProblem(404, "6", false), 404},
		"outage":     {serveStaleRows, serveProblem(503, "6", false), 503},
	} {
		for _, allowStale := range []bool{false, true} {
			client := newGatewayClient(t, test.stale, test.current)
			client.config.AttemptTimeout, client.config.RetryTimeout = time.Minute, time.Nanosecond
			var group sync.WaitGroup
			for range 8 {
				group.Go(func() {
					_, snapshot, err := client.ReadRows(t.Context(), Query{AllowStale: allowStale})
					if problem, isProblem := errors.AsType[*QueryError](err); isProblem {
						assert.Equal(t, &QueryError{Status: test.expectedStatus, Detail: "problem in snapshot 6"}, problem, name)
						return
					}
					assert.Equal(t, http.StatusOK, test.expectedStatus, name)
					assert.EqualValues(t, 6, snapshot, name)
				})
			}
			group.Wait()
		}
	}
}

func TestClientObservesTheSnapshotOfAnError(t *testing.T) {
	for _, older := range []http.HandlerFunc{serveRows("8"), serveProblem(404, "8", false)} {
		client := newGatewayClient(t, serveProblem(404, "9", false), older)
		client.config.AttemptTimeout = time.Minute
		for index := range int64(2) {
			client.gatewayIndex.Store(index)
			_, _, err := client.ReadRows(t.Context(), testQuery)
			assert.EqualError(t, err, "problem in snapshot 9")
		}
	}
}

func TestReadRowsLeavesAGatewayThatStallsInMidAnswer(t *testing.T) {
	client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		serveRows("5")(response, request)
		_ = http.NewResponseController(response).Flush()
		<-request.Context().Done()
	}, serveRows("6"))
	client.config.AttemptTimeout = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, snapshot, err := client.ReadRows(ctx, testQuery)
	require.NoError(t, err)
	assert.EqualValues(t, 6, snapshot)
}

func TestErrorsOmitTheGatewayPassword(t *testing.T) {
	server := httptest.NewServer(serveProblem(502, "", false))
	defer server.Close()
	gateway := strings.Replace(server.URL, "//", "//user:secret@", 1)
	_, _, outageError := newTestClient(t, Config{Gateways: []string{gateway}, RetryTimeout: time.Nanosecond}).ReadRows(t.Context(), testQuery)
	_, configError := New(Config{Gateways: []string{strings.TrimPrefix(gateway, "http://")}})
	for _, err := range []error{outageError, configError} {
		require.ErrorContains(t, err, server.Listener.Addr().String())
		assert.NotContains(t, err.Error(), "secret")
	}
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
		"":                              {},
		"from=0":                        {To: DatasetEnd},
		"to=0":                          {From: DatasetStart},
		"from=0&to=9223372036854775807": {To: DatasetEnd, IsToLiteral: true},
		"from=0&to=5":                   {To: 5},
		"from=-5&to=0":                  {From: -5},
	} {
		_, _, err := client.ReadRows(t.Context(), query)
		require.NoError(t, err)
		assert.Equal(t, expected, <-parameters)
	}
	_, _, err := client.ReadRows(t.Context(), Query{From: 5})
	assert.ErrorContains(t, err, "From 5 exceeds To 0")
}
