package fastpath_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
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
	// pathHeader tells which of the two servers has called the handler.
	pathHeader = "Is-Fast-Path"
)

type testServer struct {
	t         *testing.T
	address   string
	clientTLS *tls.Config
	// stop waits for Serve to return.
	stop func()
}

type startFunc func(config httpserver.Config, handler http.HandlerFunc) *testServer

// runWithAndWithoutTLS passes test a function that starts a server with the fast path.
func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, start startFunc)) {
	for _, useTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", useTLS), func(t *testing.T) {
			t.Parallel()
			test(t, func(config httpserver.Config, handler http.HandlerFunc) *testServer {
				return startServer(t, useTLS, config, handler)
			})
		})
	}
}

func startServer(t *testing.T, useTLS bool, config httpserver.Config, handler http.HandlerFunc) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &testServer{t: t, address: listener.Addr().String()}
	if useTLS {
		credentials := pkitest.New(t).Issue(pki.RoleWorker, "worker")
		config.TLS, server.clientTLS = credentials.ServerTLS(), credentials.ClientTLS(pki.RoleWorker, "")
	}
	config.FastPath, config.Logger = true, slog.New(slog.DiscardHandler)
	config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, useTLS, request.TLS != nil && len(request.TLS.VerifiedChains) > 0)
		assert.Contains(t, request.RemoteAddr, "127.0.0.1:")
		writer.Header().Set(pathHeader, fmt.Sprint(request.Context().Value(http.ServerContextKey) == nil))
		handler(writer, request)
	})
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- httpserver.Serve(ctx, listener, config) }()
	server.stop = sync.OnceFunc(func() { cancel(); assert.NoError(t, <-stopped) })
	t.Cleanup(server.stop)
	return server
}

type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

// connect sends text on a new connection.
func (s *testServer) connect(text string) *testClient {
	connection, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	require.NoError(s.t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	if s.clientTLS != nil {
		connection = tls.Client(connection, s.clientTLS)
	}
	s.t.Cleanup(func() { connection.Close() })
	return (&testClient{connection, s.t, bufio.NewReader(connection)}).send(text)
}

func (c *testClient) send(text string) *testClient {
	_, _ = io.WriteString(c, text) // The server may have closed the connection.
	return c
}

type answer struct {
	status      int
	header      http.Header
	body        string
	isTruncated bool
	isFastPath  bool
}

// readAnswer returns status zero if the server closes the connection first.
func (c *testClient) readAnswer(method string) answer {
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
	if err != nil {
		return answer{}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
	return answer{response.StatusCode, response.Header, string(body), err != nil, response.Header.Get(pathHeader) == "true"}
}

func (c *testClient) requireAnswer(body string, isFastPath bool) {
	c.t.Helper()
	actual := c.readAnswer(http.MethodGet)
	actual.header = nil
	require.Equal(c.t, answer{status: http.StatusOK, body: body, isFastPath: isFastPath}, actual)
}

func (c *testClient) requireClosed() {
	c.t.Helper()
	require.Zero(c.t, c.readAnswer(http.MethodGet).status)
}

func echoRequest(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	fmt.Fprintf(writer, "%s%s%s", request.URL, request.Header.Get("Echo"), body)
}

func TestOtherRequestsMoveToNetHTTP(t *testing.T) {
	runWithAndWithoutTLS(t, func(_ *testing.T, start startFunc) {
		server := start(httpserver.Config{}, echoRequest)
		long := strings.Repeat("a", 8<<10)
		for request, expected := range map[string]string{
			"POST /a HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\n\r\nb":                           "/ab",
			"GET /a HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\n\r\nb":                            "/ab",
			"GET /a HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nb\r\n0\r\n\r\n": "/ab",
			"GET /a HTTP/1.0\r\nHost: test\r\nConnection: keep-alive\r\n\r\n":                        "/a",
			"GET /a HTTP/1.1\nHost: test\n\n":                                                        "/a",
			"GET /a HTTP/1.1\r\nHost: test\r\nEcho: " + long + "\r\n\r\n":                            "/a" + long,
		} {
			client := server.connect("GET /first HTTP/1.1\r\nHost: test\r\nEcho: !\r\n\r\n")
			client.requireAnswer("/first!", true)
			client.send(getRequest).requireAnswer("/", true)
			client.send(request).requireAnswer(expected, false)
			client.send(getRequest).requireAnswer("/", false)
		}
		pipelined := server.connect("GET /a HTTP/1.1\r\nHost: test\r\n\r\n" + getRequest)
		pipelined.requireAnswer("/a", false)
		pipelined.requireAnswer("/", false)
		closing := server.connect("GET / HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n")
		closing.requireAnswer("/", false)
		closing.requireClosed()
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, start startFunc) {
		server := start(httpserver.Config{}, echoRequest)
		for request, status := range map[string]int{
			"GET / HTTP/1.1\r\n\r\n":                                           http.StatusBadRequest,
			"GET / HTTP/1.1\r\nHost: a b\r\n\r\n":                              http.StatusBadRequest,
			"GET / HTTP/1.1\r\nHost: a\r\nA b: c\r\n\r\n":                      http.StatusBadRequest,
			"GET /%zz HTTP/1.1\r\nHost: a\r\n\r\n":                             http.StatusBadRequest,
			"GET / HTTP/1.1\r\nA: " + strings.Repeat("a", 64<<10) + "\r\n\r\n": http.StatusRequestHeaderFieldsTooLarge,
		} {
			assert.Equal(t, status, server.connect(request).readAnswer(http.MethodGet).status, "%.60q", request)
		}
	})
}

func TestTLSListenerServesHTTP2AndRefusesPlainHTTP(t *testing.T) {
	server := startServer(t, true, httpserver.Config{}, echoRequest)
	transport := &http.Transport{TLSClientConfig: server.clientTLS, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("https://" + server.address)
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, "HTTP/2.0 200 OK", response.Proto+" "+response.Status)
	server.clientTLS = nil
	assert.Equal(t, http.StatusBadRequest, server.connect(getRequest).readAnswer(http.MethodGet).status)
}

func TestSilentClientsAreDisconnected(t *testing.T) {
	runWithAndWithoutTLS(t, func(_ *testing.T, start startFunc) {
		server := start(httpserver.Config{ReadHeaderTimeout: 200 * time.Millisecond}, echoRequest)
		server.connect("").requireClosed()
		server.connect("GET / HTTP/1.1\r\n").requireClosed()
		server.clientTLS = nil
		server.connect("").requireClosed()

		client := start(httpserver.Config{Configure: func(server *http.Server) { server.IdleTimeout = time.Millisecond }}, echoRequest).connect(getRequest)
		client.requireAnswer("/", true)
		client.requireClosed()
	})
}

func TestConnectionLimitCountsBothPaths(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, start startFunc) {
		server := start(httpserver.Config{MaxConnections: 1}, echoRequest)
		first := server.connect(getRequest)
		first.requireAnswer("/", true)
		server.connect(getRequest).requireClosed()
		first.send("POST / HTTP/1.1\r\nHost: test\r\n\r\n").requireAnswer("/", false)
		server.connect(getRequest).requireClosed()
		for range 2 {
			first.Close()
			require.Eventually(t, func() bool {
				first = server.connect(getRequest)
				return first.readAnswer(http.MethodGet).isFastPath
			}, waitTimeout, 10*time.Millisecond)
		}
	})
}

func TestDisconnectCancelsTheRequest(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, start startFunc) {
		events := make(chan string, 1)
		server := start(httpserver.Config{}, func(_ http.ResponseWriter, request *http.Request) {
			events <- "started"
			select {
			case <-request.Context().Done():
				events <- "cancelled"
			case <-time.After(waitTimeout):
				events <- "timeout"
			}
		})
		for range 3 {
			client := server.connect(getRequest)
			require.Equal(t, "started", <-events)
			client.Close()
			require.Equal(t, "cancelled", <-events)
		}
	})
}

func TestLongRequestOutlastsTheReadTimeouts(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, start startFunc) {
		const timeout = time.Second
		started := make(chan struct{}, 2)
		client := start(httpserver.Config{ReadHeaderTimeout: timeout}, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/long" {
				started <- struct{}{}
				time.Sleep(timeout + timeout/4)
			}
			assert.NoError(t, request.Context().Err())
			echoRequest(writer, request)
		}).connect("GET /long HTTP/1.1\r\nHost: test\r\n\r\n")
		<-started
		client.requireAnswer("/long", true)
		// The first of these is received by the read that watched the previous request, the second during its own.
		client.send("GET /long HTTP/1.1\r\nHost: test\r\n\r\n")
		<-started
		client.send("GET /next HTTP/1.1\r\nHost: test\r\n\r\n").requireAnswer("/long", true)
		client.requireAnswer("/next", true)
	})
}

func TestWriteDeadlineAppliesToOneResponse(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, start startFunc) {
		results := make(chan error, 2)
		server := start(httpserver.Config{}, func(writer http.ResponseWriter, request *http.Request) {
			controller := http.NewResponseController(writer)
			switch request.URL.Path {
			case "/endless":
				delay, _ := time.ParseDuration(request.URL.Query().Get("delay"))
				timeout, _ := time.ParseDuration(request.URL.Query().Get("timeout"))
				time.Sleep(delay)
				err := controller.SetWriteDeadline(time.Now().Add(timeout))
				for err == nil {
					_, err = writer.Write(make([]byte, 64<<10))
				}
				results <- err
				results <- request.Context().Err()
			case "/expired":
				writer.Header().Set("Content-Length", "0")
				assert.NoError(t, controller.Flush())
				assert.NoError(t, controller.SetWriteDeadline(time.Unix(1, 0)))
			}
		})
		// The deadline is near, distant, and distant but set after the request has come to be watched.
		for _, parameters := range []string{"timeout=50ms", "timeout=700ms", "delay=700ms&timeout=700ms"} {
			server.connect("GET /endless?" + parameters + " HTTP/1.1\r\nHost: test\r\n\r\n")
			assert.ErrorIs(t, <-results, os.ErrDeadlineExceeded)
			assert.ErrorIs(t, <-results, context.Canceled)
		}
		client := server.connect("GET /expired HTTP/1.1\r\nHost: test\r\n\r\n")
		client.requireAnswer("", true)
		client.send(getRequest).requireAnswer("", true)
	})
}

func TestShutdown(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, start startFunc) {
		started, release := make(chan struct{}), make(chan struct{})
		handler := func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/long" {
				started <- struct{}{}
				select {
				case <-release:
				case <-request.Context().Done():
				}
			}
			echoRequest(writer, request)
		}
		server := start(httpserver.Config{GetShutdownTimeout: func() time.Duration { return 10 * time.Millisecond }}, handler)
		aborted := server.connect("GET /long HTTP/1.1\r\nHost: test\r\n\r\n")
		<-started
		server.stop()
		aborted.requireClosed()

		server = start(httpserver.Config{GetShutdownTimeout: func() time.Duration { return 2 * waitTimeout }}, handler)
		idle, running := server.connect(getRequest), server.connect("GET /long HTTP/1.1\r\nHost: test\r\n\r\n")
		idle.requireAnswer("/", true)
		<-started
		stopped := make(chan struct{})
		go func() { server.stop(); close(stopped) }()
		idle.requireClosed()
		select {
		case <-stopped:
			t.Error("Serve has returned during a request")
		case <-time.After(50 * time.Millisecond):
		}
		close(release)
		running.requireAnswer("/long", true)
		running.requireClosed()
		<-stopped
	})
}
