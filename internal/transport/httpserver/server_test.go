package httpserver_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

const (
	waitTimeout = 30 * time.Second
	getRequest  = "GET / HTTP/1.1\r\nHost: test\r\n\r\n"
)

// startServer returns a stop function that waits for Serve to return.
func startServer(t *testing.T, config httpserver.Config) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- httpserver.Serve(ctx, listener, config) }()
	stop = sync.OnceFunc(func() { cancel(); assert.NoError(t, <-stopped) })
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

func sendText(t *testing.T, address, text string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, _ = io.WriteString(connection, text) // The server may have closed the connection.
	return connection
}

// readStatus returns the status line's start, or "" if the server closes the connection.
func readStatus(t *testing.T, connection net.Conn) string {
	status, err := io.ReadAll(io.LimitReader(connection, int64(len("HTTP/1.1 200"))))
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	return string(status)
}

func TestShutdownLetsRequestsFinish(t *testing.T) {
	started, shuttingDown := make(chan struct{}), make(chan struct{})
	address, stop := startServer(t, httpserver.Config{
		GetShutdownTimeout: func() time.Duration { return waitTimeout },
		Handler:            http.HandlerFunc(func(http.ResponseWriter, *http.Request) { close(started); <-shuttingDown }),
		Configure:          func(server *http.Server) { server.RegisterOnShutdown(func() { close(shuttingDown) }) },
	})
	connection := sendText(t, address, getRequest)
	<-started
	stop()
	assert.Equal(t, "HTTP/1.1 200", readStatus(t, connection))
}

func TestShutdownAbortsRequestsAfterTimeout(t *testing.T) {
	started := make(chan struct{})
	address, stop := startServer(t, httpserver.Config{
		GetShutdownTimeout: func() time.Duration { return 10 * time.Millisecond },
		Handler:            http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { close(started); <-request.Context().Done() }),
	})
	connection := sendText(t, address, getRequest)
	<-started
	stop()
	assert.Empty(t, readStatus(t, connection))
}

func TestHeaderLimits(t *testing.T) {
	address, _ := startServer(t, httpserver.Config{Handler: http.NotFoundHandler(), ReadHeaderTimeout: 50 * time.Millisecond})
	assert.Empty(t, readStatus(t, sendText(t, address, "GET / HTTP/1.1\r\n")))
	address, _ = startServer(t, httpserver.Config{Handler: http.NotFoundHandler()})
	assert.Equal(t, "HTTP/1.1 431", readStatus(t, sendText(t, address, "GET / HTTP/1.1\r\nA: "+strings.Repeat("a", 64<<10)+"\r\n\r\n")))
}

func TestUnsentBodyDoesNotHoldItsConnection(t *testing.T) {
	address, _ := startServer(t, httpserver.Config{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Second})
	_, err := io.ReadAll(sendText(t, address, "GET / HTTP/1.1\r\nHost: test\r\nContent-Length: 10\r\n\r\n"))
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestConnectionLimit(t *testing.T) {
	address, _ := startServer(t, httpserver.Config{Handler: http.NotFoundHandler(), MaxConnections: 1})
	first := sendText(t, address, getRequest)
	require.Equal(t, "HTTP/1.1 404", readStatus(t, first))
	assert.Empty(t, readStatus(t, sendText(t, address, getRequest)))
	first.Close()
	assert.Eventually(t, func() bool { return readStatus(t, sendText(t, address, getRequest)) != "" }, waitTimeout, 10*time.Millisecond)
}

func TestLimitStallsAbortsStalledTransfers(t *testing.T) {
	results := make(chan error, 1)
	address, _ := startServer(t, httpserver.Config{Handler: httpserver.LimitStalls(50*time.Millisecond, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		for err == nil {
			_, err = writer.Write(make([]byte, 64<<10))
		}
		results <- err
	}))})
	for _, text := range []string{"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 9\r\n\r\n1234", getRequest} {
		sendText(t, address, text)
		select {
		case err := <-results:
			assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
		case <-time.After(waitTimeout):
			t.Fatalf("the handler of %q still blocks", text)
		}
	}
}

func TestLimitStallsAllowsSlowHandler(t *testing.T) {
	const stallTimeout = 500 * time.Millisecond
	for _, useHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("http2=", useHTTP2), func(t *testing.T) {
			t.Parallel()
			credentials := pkitest.New(t).Issue(pki.RoleWorker, "w1")
			address := pkitest.Serve(t, credentials.ServerTLS(), httpserver.LimitStalls(stallTimeout, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(writer, request.Body)
				writer.(http.Flusher).Flush()
				time.Sleep(2 * stallTimeout)
				fmt.Fprint(writer, " ", request.Context().Err())
			})))
			client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS(pki.RoleWorker, ""), ForceAttemptHTTP2: useHTTP2}}
			response, err := client.Post("https://"+address, "text/plain", strings.NewReader("body"))
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			assert.Equal(t, "body <nil>", string(body))
			assert.Equal(t, useHTTP2, response.ProtoMajor == 2)
		})
	}
}

func TestMonitoring(t *testing.T) {
	notReady := errors.New("recovering")
	monitoring := httpserver.Monitoring{Registry: httpserver.NewRegistry(), CheckReady: func() error { return notReady }}
	getPath := func(path string) string {
		mux, recorder := http.NewServeMux(), httptest.NewRecorder()
		monitoring.Mount(mux)
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		return fmt.Sprint(recorder.Code, " ", recorder.Body)
	}
	assert.Equal(t, "200 ok\n", getPath("/healthz"))
	assert.Equal(t, "503 recovering\n", getPath("/readyz"))
	assert.Contains(t, getPath("/metrics"), "go_goroutines")
	assert.Regexp(t, "^404", getPath("/debug/pprof/heap"))
	notReady, monitoring.Profiling = nil, true
	assert.Equal(t, "200 ok\n", getPath("/readyz"))
	assert.Regexp(t, "^200", getPath("/debug/pprof/heap?debug=1"))
}
