// Package httpserver runs the HTTP servers of every role with common limits, and
// provides their health and metrics endpoints.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/fastpath"
)

// Defaults of Config.
const (
	DefaultMaxConnections    = 32768
	DefaultReadHeaderTimeout = 10 * time.Second
	DefaultShutdownTimeout   = 5 * time.Second
	// DefaultIdleTimeout exceeds the 90 s of Go's clients, so that the client closes
	// first and never sends a request on a connection that is being closed.
	DefaultIdleTimeout = 2 * time.Minute
)

const (
	maxHeaderBytes = 32 << 10
	// Pings only release the connections of hosts that disappeared. The protocol
	// detects failures much sooner, by heartbeats.
	pingInterval = 30 * time.Second
	pingTimeout  = 2 * time.Minute
	// maxFrameSize is the HTTP/2 minimum. A Go client allocates a buffer of the
	// advertised size, up to 512 KiB, for each streaming request.
	maxFrameSize = 16 << 10
)

// Config describes one server. Only Handler is required.
type Config struct {
	Handler http.Handler
	// TLS selects HTTPS with HTTP/1.1 and HTTP/2. Nil selects plain HTTP/1.1.
	TLS *tls.Config
	// MaxConnections is the number above which new connections are closed at once.
	// Clients share it as in ClientLimit.
	MaxConnections int
	// ReadHeaderTimeout limits the TLS handshake and each request's header, and an
	// HTTP/1.1 body unless its handler sets a read deadline. There is no limit on a
	// whole request, because streams last; see LimitStalls.
	ReadHeaderTimeout time.Duration
	// IdleTimeout closes a connection between two requests.
	IdleTimeout time.Duration
	// GetShutdownTimeout returns how long requests may continue, when the context has ended.
	GetShutdownTimeout func() time.Duration
	// Logger receives connection errors at the debug level. Nil selects slog.Default.
	Logger *slog.Logger
	// FastPath is for the servers of queries. It enables package fastpath, the single
	// system call of WriteAndFlush, and full-size TLS records from the first byte on.
	// It is off by default because it restricts the handler, and disables sendfile.
	FastPath bool
	// Configure may adjust the server before it starts, for example to set TLSNextProto.
	Configure func(*http.Server)
}

// IsLoopback reports whether a listener on the host:port address is reachable only from its own machine.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// ListenAndServe is Serve on a new TCP listener.
func ListenAndServe(ctx context.Context, address string, config Config) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return Serve(ctx, listener, config)
}

// Serve serves until ctx ends, lets requests finish for the shutdown timeout, closes
// the listener and all connections, and returns nil. Request contexts do not
// derive from ctx: a handler of an endless stream must watch ctx itself.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	defer listener.Close()
	server := newServer(config)
	defer server.Close()
	lingerCtx, stopLingering := context.WithCancel(context.WithoutCancel(ctx))
	defer stopLingering()
	closer := &lingeringCloser{ctx: lingerCtx}
	server.ConnState = closer.wrapStateHook(server.ConnState)
	var fastListener *fastpath.Listener
	if config.FastPath {
		fastListener = fastpath.NewListener(listener, server)
	}
	stopped := make(chan error, 1)
	go func() {
		switch {
		case fastListener != nil:
			stopped <- server.Serve(fastListener)
		case server.TLSConfig != nil:
			stopped <- server.ServeTLS(listener, "", "")
		default:
			stopped <- server.Serve(listener)
		}
	}()
	var err error
	select {
	case err = <-stopped:
		err = fmt.Errorf("serve on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
		defer func() { <-stopped }()
	}
	timeout := DefaultShutdownTimeout
	if config.GetShutdownTimeout != nil {
		timeout = config.GetShutdownTimeout()
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	// After a timeout, the deferred Close aborts the remaining requests.
	_ = server.Shutdown(shutdownCtx)
	if fastListener != nil {
		fastListener.Shutdown(shutdownCtx)
	}
	closer.awaitConnections(shutdownCtx)
	return err
}

func newServer(config Config) *http.Server {
	headerTimeout := cmp.Or(config.ReadHeaderTimeout, DefaultReadHeaderTimeout)
	server := &http.Server{
		Handler:           limitBodyTime(headerTimeout, config.Handler),
		TLSConfig:         config.TLS.Clone(),
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       cmp.Or(config.IdleTimeout, DefaultIdleTimeout),
		MaxHeaderBytes:    maxHeaderBytes,
		ConnState:         limitConnections(cmp.Or(config.MaxConnections, DefaultMaxConnections)),
		ErrorLog:          slog.NewLogLogger(panicLogHandler{cmp.Or(config.Logger, slog.Default()).Handler()}, slog.LevelError),
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: maxFrameSize,
			SendPingTimeout:  pingInterval,
			PingTimeout:      pingTimeout,
			WriteByteTimeout: pingTimeout,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	if config.FastPath {
		server.ConnContext = attachSocket
		if server.TLSConfig != nil {
			server.TLSConfig.DynamicRecordSizingDisabled = true
		}
	}
	if config.Configure != nil {
		config.Configure(server)
	}
	return server
}

// limitConnections closes excess connections instead of leaving them in the
// accept queue, so that their clients fail over without waiting for a timeout.
func limitConnections(limit int) func(net.Conn, http.ConnState) {
	slots := NewClientLimit(limit)
	var accepted sync.Map
	return func(connection net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			client := ParseClient(connection.RemoteAddr().String())
			isAccepted := slots.Acquire(client)
			if isAccepted {
				accepted.Store(connection, client)
			} else {
				connection.Close()
			}
		case http.StateClosed, http.StateHijacked:
			if client, found := accepted.LoadAndDelete(connection); found {
				slots.Release(client.(Client))
			}
		}
	}
}
