package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/fathom-archive/chunksched/internal/pki"
	"github.com/fathom-archive/chunksched/internal/workerapi"
)

const (
	maxIdleConnectionsPerWorker = 128
	// idleTimeout is below the workers' own, so that the gateway closes first.
	idleTimeout            = 90 * time.Second
	maxResponseHeaderBytes = 32 << 10
	// dialSilenceTimeouts limits a dial, which outlives a cancelled attempt and then fills the pool.
	dialSilenceTimeouts = 2
)

// dialKey is the context key of a request's *dialTarget.
type dialKey struct{}

// dialTarget is what a dial needs of its request, whose cancellation the transport hides from it.
type dialTarget struct {
	worker      *Worker
	requestDone <-chan struct{}
}

// dialError is a failure to connect to a worker or to authenticate it.
type dialError struct{ error }

// newTransport uses HTTP/1.1 only: each read has its own connection, so a slow
// client applies backpressure to its own read alone.
func (r *Router) newTransport() *http.Transport {
	return &http.Transport{
		DialTLSContext:         r.dialWorker,
		MaxIdleConns:           cmp.Or(r.config.MaxIdleConnections, DefaultMaxIdleConnections),
		MaxIdleConnsPerHost:    maxIdleConnectionsPerWorker,
		IdleConnTimeout:        idleTimeout,
		MaxResponseHeaderBytes: maxResponseHeaderBytes,
		DisableCompression:     true,
		WriteBufferSize:        1 << 10,
	}
}

// newWorkerRequest uses the worker's name as the host. The pool is then keyed
// by the identity that the handshake verified, not by an address that another
// worker may take over.
func newWorkerRequest(ctx context.Context, worker *Worker, path string) *http.Request {
	request := http.Request{
		Method: http.MethodGet,
		URL:    &url.URL{Scheme: "https", Host: worker.Name, Path: path},
		Header: http.Header{"User-Agent": nil},
	}
	return request.WithContext(context.WithValue(ctx, dialKey{}, &dialTarget{worker, ctx.Done()}))
}

func (r *Router) dialWorker(ctx context.Context, network, _ string) (net.Conn, error) {
	target := ctx.Value(dialKey{}).(*dialTarget)
	worker := target.worker
	releaseSlot, isAcquired := r.dials.acquireSlot(worker.Address, target.requestDone)
	if !isAcquired {
		return nil, context.Canceled
	}
	defer releaseSlot()
	ctx, cancel := context.WithTimeout(ctx, dialSilenceTimeouts*r.selector.Snapshot().Settings().SilenceTimeout())
	defer cancel()
	dialer := tls.Dialer{Config: r.credentials.ClientTLS(pki.RoleWorker, worker.Name)}
	connection, err := dialer.DialContext(ctx, network, worker.Address)
	if err != nil {
		return nil, dialError{err}
	}
	if connection.(*tls.Conn).ConnectionState().DidResume {
		r.metrics.resumedHandshakes.Inc()
	} else {
		r.metrics.fullHandshakes.Inc()
	}
	return connection, nil
}

// probeWorker reports whether the worker answers its health endpoint.
func (r *Router) probeWorker(ctx context.Context, worker *Worker) bool {
	ctx, cancel := context.WithTimeout(ctx, r.selector.Snapshot().Settings().SilenceTimeout())
	defer cancel()
	response, err := r.transport.RoundTrip(newWorkerRequest(ctx, worker, workerapi.ProbePath))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	readMessage(response) // Reading to the end keeps the connection.
	return response.StatusCode == http.StatusOK
}
