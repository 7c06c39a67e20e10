package intercept

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Transfer is a part of a response body that has just arrived from the worker Source.
type Transfer struct {
	Worker, Source string
	Version        uint64
	Requested      time.Time
	// SentAfter is the last time at which the connection from Source was idle, or zero.
	SentAfter time.Time
	Bytes     int64
}

// Source is a worker at its advertised address.
type Source struct {
	pki.Identity
	// IsProxied means that the address is that of a proxy, which can delay the worker's bytes.
	IsProxied bool
}

// Relay is the part of an HTTP proxy that serves CONNECT requests to workers.
type Relay struct {
	*Interceptor
	// FindWorker returns the worker that advertises an address. The relay dials no other.
	FindWorker func(address string) (source Source, exists bool)
	OnTransfer func(Transfer)
	// PollInterval is the resolution of Transfer.SentAfter. It must be positive.
	PollInterval time.Duration
}

// ServeHTTP serves one tunnel.
func (r *Relay) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	source, exists := r.FindWorker(request.Host)
	if !exists {
		http.Error(response, fmt.Sprintf("no worker advertises %q", request.Host), http.StatusForbidden)
		return
	}
	sourceSocket, err := new(net.Dialer).DialContext(request.Context(), "tcp", request.Host)
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadGateway)
		return
	}
	defer sourceSocket.Close()
	// A client sends nothing before this response, so the hijacked buffer is empty.
	callerSocket, _, err := http.NewResponseController(response).Hijack()
	if err != nil {
		return
	}
	_, _ = io.WriteString(callerSocket, "HTTP/1.1 200 OK\r\n\r\n") // The handshake fails too if this does.
	trackedSocket := &idleTrackingConn{TCPConn: sourceSocket.(*net.TCPConn), pollInterval: r.PollInterval}
	if !source.IsProxied {
		sourceSocket = trackedSocket
	}
	_ = r.serveConnection(callerSocket, sourceSocket, source.Identity, func(caller pki.Identity, request *http.Request, forward forwardFunc) (*http.Response, error) {
		version, _ := parseVersionPath(request.URL.Path)
		transfer := Transfer{Worker: caller.Name, Source: source.Name, Version: version, Requested: time.Now()}
		answer, err := forward(request)
		if err == nil && answer.StatusCode < http.StatusMultipleChoices {
			answer.Body = &reportingBody{answer.Body, trackedSocket, transfer, r.OnTransfer}
		}
		return answer, err
	})
}

// parseVersionPath returns a zero version for a path that names none.
func parseVersionPath(path string) (version uint64, suffix string) {
	rest := strings.TrimPrefix(path, workerapi.VersionPrefix)
	digits, _, _ := strings.Cut(rest, "/")
	version, _ = strconv.ParseUint(digits, 10, 64)
	return version, rest[len(digits):]
}

type reportingBody struct {
	io.ReadCloser
	socket     *idleTrackingConn
	transfer   Transfer
	onTransfer func(Transfer)
}

func (b *reportingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.transfer.SentAfter, b.transfer.Bytes = b.socket.idleAt, int64(count)
		b.onTransfer(b.transfer)
	}
	return count, err
}
