package load

import (
	"bufio"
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

	"github.com/fathom-archive/chunksched/internal/checker"
)

const maxProblemSize = 4 << 10

// connection is one persistent HTTP/1.1 connection, used by one goroutine. An
// http.Transport would add two goroutines and their wake-ups to every query, on
// the cores that the cluster under test needs.
type connection struct {
	*gatewayClient
	// receiveBuffer, if not zero, is the size of the socket's buffer.
	receiveBuffer int

	socket  net.Conn
	reader  *bufio.Reader
	request []byte
	// stopClosing detaches the socket from the context that it was dialed with.
	stopClosing func() bool
	// isReusable is set once the latest response has been read to its end.
	isReusable bool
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
	c.request = append(append(append(c.request[:0], "GET "...), target...), " HTTP/1.1\r\nHost: "...)
	c.request = append(c.request, c.url.Host...)
	if byteRange != "" {
		c.request = append(append(c.request, "\r\nRange: "...), byteRange...)
	}
	c.request = append(c.request, "\r\n\r\n"...)
	// The gateway may have closed an idle connection, so a reused one gets a second attempt.
	mustDial := !c.isReusable
	if !mustDial {
		err := c.sendRequest(deadline)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
		mustDial = err != nil
	}
	if mustDial {
		if err := c.dial(ctx, deadline); err != nil {
			return nil, err
		}
		if err := c.sendRequest(deadline); err != nil {
			return nil, err
		}
	}
	response, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // The body is read to its end, or the socket is closed.
	if err != nil {
		return nil, err
	}
	served.Snapshot, _ = strconv.ParseUint(response.Header.Get("Chunksched-Snapshot"), 10, 64) // An error may have none.
	served.Stale = response.Header.Get("Chunksched-Stale") == "true"
	body := responseBody{c, response}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return body, nil
	}
	problem := &problemError{status: response.StatusCode}
	if text, _ := io.ReadAll(io.LimitReader(body, maxProblemSize)); json.Unmarshal(text, problem) != nil {
		problem.Detail = string(text)
	}
	return nil, problem
}

// sendRequest returns once the first byte of the response has arrived.
func (c *connection) sendRequest(deadline time.Time) error {
	c.isReusable = false
	if err := c.socket.SetDeadline(deadline); err != nil {
		return err
	}
	if _, err := c.socket.Write(c.request); err != nil {
		return err
	}
	_, err := c.reader.Peek(1)
	return err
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
	c.socket, c.stopClosing = socket, context.AfterFunc(ctx, func() { _ = socket.Close() })
	if c.url.Scheme == "https" {
		c.socket = tls.Client(socket, c.tlsConfig)
	}
	c.reader = bufio.NewReaderSize(c.socket, 16<<10)
	return nil
}

func (c *connection) close() {
	if c.socket != nil {
		c.stopClosing()
		_ = c.socket.Close()
	}
	c.socket, c.isReusable = nil, false
}

type responseBody struct {
	connection *connection
	response   *http.Response
}

func (b responseBody) Read(buffer []byte) (int, error) {
	count, err := b.response.Body.Read(buffer)
	b.connection.isReusable = err == io.EOF && !b.response.Close
	return count, err
}
