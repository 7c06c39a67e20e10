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
	Bytes          int64
}

// Relay is the part of an HTTP proxy that serves CONNECT requests to workers.
type Relay struct {
	*Interceptor
	// FindWorker returns the worker that advertises an address. The relay dials no other.
	FindWorker func(address string) (worker pki.Identity, exists bool)
	OnTransfer func(Transfer)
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
	_ = r.serveConnection(callerSocket, sourceSocket, source, func(caller pki.Identity, request *http.Request, forward forwardFunc) (*http.Response, error) {
		version, _ := parseVersionPath(request.URL.Path)
		transfer := Transfer{Worker: caller.Name, Source: source.Name, Version: version, Requested: time.Now()}
		answer, err := forward(request)
		if err == nil && answer.StatusCode < http.StatusMultipleChoices {
			answer.Body = &reportingBody{answer.Body, transfer, r.OnTransfer}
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
	transfer   Transfer
	onTransfer func(Transfer)
}

func (b *reportingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.transfer.Bytes = int64(count)
		b.onTransfer(b.transfer)
	}
	return count, err
}
