package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/rawio"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

const maxProblemSize = 4 << 10

// connection is one persistent HTTP/1.1 connection, used by one goroutine. An
// http.Transport would add two goroutines and their wake-ups to every query, on
// the cores that the cluster under test needs.
type connection struct {
	*gatewayClient
	// receiveBuffer, if not zero, is the size of the socket's buffer.
	receiveBuffer int
	// cacheControl, if not empty, is that field of each request.
	cacheControl string

	socket net.Conn
	codec  httpcodec.Codec
	// worker supplied the latest response. It is empty at a gateway without a site.
	worker string
	// stopClosing detaches the socket from the context that it was dialed with.
	stopClosing func() bool
}

// problemError is an error response.
type problemError struct {
	status int
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (e *problemError) Error() string {
	return fmt.Sprintf("status %d, %s: %s", e.status, e.Code, e.Detail)
}

// get returns the body of a successful response, which is valid until the next
// call. It fills served as far as it can.
func (c *connection) get(ctx context.Context, target, byteRange string, deadline time.Time, served *checker.Served) (io.Reader, error) {
	*served = checker.Served{Gateway: c.Name, Sent: c.config.Log.Now()}
	request := &httpcodec.Request{Method: http.MethodGet, URI: target, Fields: []httpcodec.Field{
		{Name: "Range", Value: byteRange}, {Name: "Cache-Control", Value: c.cacheControl},
	}}
	// The gateway may have closed an idle connection, so a reused one gets a second attempt.
	mustDial := c.socket == nil || !c.codec.IsReusable()
	if !mustDial {
		err := c.sendRequest(request, deadline)
		if errors.Is(err, os.ErrDeadlineExceeded) || err != nil && c.codec.HasBufferedBytes() {
			return nil, err
		}
		mustDial = err != nil
	}
	if mustDial {
		if err := c.dial(ctx, deadline); err != nil {
			return nil, err
		}
		if err := c.sendRequest(request, deadline); err != nil {
			return nil, err
		}
	}
	response, err := c.codec.DecodeHeader()
	if err != nil {
		return nil, err
	}
	// At a replaced version's URL, the gateway's own number has another header. An error may have neither.
	served.Snapshot, _ = strconv.ParseUint(cmp.Or(c.codec.GetField("Chunksched-Newest-Snapshot"), c.codec.GetField("Chunksched-Snapshot")), 10, 64)
	served.Stale = c.codec.GetField("Chunksched-Stale") == "true"
	if c.Site != "" {
		c.worker = c.codec.GetField("Chunksched-Worker")
	}
	body := &c.codec
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return body, nil
	}
	problem := &problemError{status: response.StatusCode}
	text, _ := io.ReadAll(io.LimitReader(body, maxProblemSize))
	if json.Unmarshal(text, problem) != nil {
		problem.Detail = string(text)
	}
	return nil, problem
}

// sendRequest returns once the response's header has arrived.
func (c *connection) sendRequest(request *httpcodec.Request, deadline time.Time) error {
	c.codec.Reset(c.socket)
	if err := c.socket.SetDeadline(deadline); err != nil {
		return err
	}
	if _, err := c.socket.Write(c.codec.EncodeHeader(c.url.Host, request)); err != nil {
		return err
	}
	return c.codec.AwaitHeader()
}

func (c *connection) dial(ctx context.Context, deadline time.Time) error {
	c.close()
	port := c.url.Port()
	if port == "" {
		port = c.url.Scheme
	}
	socket, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", net.JoinHostPort(c.url.Hostname(), port))
	if err != nil {
		return err
	}
	if c.receiveBuffer > 0 {
		_ = socket.(*net.TCPConn).SetReadBuffer(c.receiveBuffer) // It only sharpens the pacing.
	}
	c.socket, c.stopClosing = rawio.WrapConn(socket), context.AfterFunc(ctx, func() { _ = socket.Close() })
	if c.url.Scheme == "https" {
		c.socket = tls.Client(c.socket, c.tlsConfig)
	}
	return nil
}

func (c *connection) close() {
	if c.socket != nil {
		c.stopClosing()
		_ = c.socket.Close()
	}
	c.socket = nil
}
