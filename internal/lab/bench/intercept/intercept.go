// Package intercept terminates the TLS of connections to the workers of a local
// cluster, with certificates from that cluster's own authority. It lets the
// benchmark count transfers between workers and forge answers, from outside the nodes.
package intercept

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// forwardFunc sends a request to the worker.
type forwardFunc func(request *http.Request) (*http.Response, error)

// answerFunc answers one request of caller. An error closes the connection.
type answerFunc func(caller pki.Identity, request *http.Request, forward forwardFunc) (*http.Response, error)

// Interceptor is safe for concurrent use.
type Interceptor struct {
	authority *pki.Authority
	// ctx ends every connection.
	ctx context.Context
	// credentials maps a node's name to its *pki.Credentials.
	credentials sync.Map

	mutex sync.Mutex
	// forgedCounts includes forgedFrameCounts.
	forgedCounts, forgedFrameCounts map[Forgery]int
}

// New returns an interceptor whose connections end with ctx.
func New(ctx context.Context, authority *pki.Authority) *Interceptor {
	return &Interceptor{authority: authority, ctx: ctx, forgedCounts: map[Forgery]int{}, forgedFrameCounts: map[Forgery]int{}}
}

func (i *Interceptor) getCredentials(identity pki.Identity) (*pki.Credentials, error) {
	if cached, isCached := i.credentials.Load(identity.Name); isCached {
		return cached.(*pki.Credentials), nil
	}
	credentials, err := i.authority.Issue(identity)
	if err == nil {
		i.credentials.Store(identity.Name, credentials)
	}
	return credentials, err
}

// serveConnection acts as worker toward the caller, and as the caller toward worker.
// A failure of either connection closes both, as it would without the interceptor.
func (i *Interceptor) serveConnection(callerSocket, workerSocket net.Conn, worker pki.Identity, answer answerFunc) error {
	ctx, cancel := context.WithCancel(i.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _, _ = callerSocket.Close(), workerSocket.Close() })
	workerCredentials, err := i.getCredentials(worker)
	if err != nil {
		return err
	}
	server := &http.Server{TLSConfig: workerCredentials.ServerTLS()}
	server.TLSConfig.NextProtos = []string{"http/1.1"}
	frames.Register(server, nil)
	downstream := tls.Server(callerSocket, server.TLSConfig)
	if err := downstream.HandshakeContext(ctx); err != nil {
		return err
	}
	caller, err := workerCredentials.Authorize(new(downstream.ConnectionState()))
	if err != nil {
		return err
	}
	callerCredentials, err := i.getCredentials(caller)
	if err != nil {
		return err
	}
	upstream := tls.Client(workerSocket, callerCredentials.QueryTLS(worker.Name))
	requests, responses, output := bufio.NewReader(downstream), bufio.NewReader(upstream), bufio.NewWriter(downstream)
	forward := func(request *http.Request) (*http.Response, error) {
		if err := request.Write(upstream); err != nil {
			return nil, err
		}
		return http.ReadResponse(responses, request)
	}
	if frames.IsProtocol(downstream.ConnectionState().NegotiatedProtocol) {
		server.TLSNextProto[frames.Protocol](server, downstream, &frameHandler{caller: caller, answer: answer, forward: forward, closeConnections: cancel})
		return nil
	}
	for {
		request, err := http.ReadRequest(requests)
		if err != nil {
			return err
		}
		response, err := answer(caller, request, forward)
		if err != nil {
			return err
		}
		// Closing the body of an abandoned response would read the rest of it from the worker.
		if err := writeResponse(output, *response); err != nil {
			return err
		}
		if err := response.Body.Close(); err != nil || response.Close {
			return err
		}
	}
}

func writeResponse(output *bufio.Writer, response http.Response) error {
	response.Body = io.NopCloser(flushingReader{response.Body, output})
	// The wrapper hides ReadFrom, which reads into the buffer that the reader flushes.
	if err := response.Write(struct{ io.Writer }{output}); err != nil {
		return err
	}
	return output.Flush()
}

// flushingReader sends the buffered output before it waits for more input.
type flushingReader struct {
	input  io.Reader
	output *bufio.Writer
}

func (r flushingReader) Read(buffer []byte) (int, error) {
	if err := r.output.Flush(); err != nil {
		return 0, err
	}
	return r.input.Read(buffer)
}
