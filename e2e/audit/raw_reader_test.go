package audit

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"
)

// The styles of a client that writes its requests to a socket itself. All but the last
// three leave the connection open, so that they follow one another in any order.
const (
	styleKeepAlive, styleHead, styleSplit, styleBody = "keep-alive", "after HEAD", "split", "with a body"
	// stylePipelined writes its requests at once, and styleOverlapped while a long answer is unread.
	stylePipelined, styleOverlapped             = "pipelined", "overlapped"
	styleClose, styleHalfClosed, styleAbandoned = "connection close", "half-closed", "abandoned"
)

var rawStyles = []string{styleKeepAlive, styleHead, styleSplit, styleBody, stylePipelined, styleOverlapped, styleClose, styleHalfClosed, styleAbandoned}

// rawConnection decodes responses with net/http, which the gateway's encoder does not use.
type rawConnection struct {
	*cluster
	gateway string
	socket  *net.TCPConn
	reader  *bufio.Reader
	random  *rand.Rand
}

func (c *cluster) runRawReader(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, pollInterval) {
		gateway := c.gateways[random.IntN(gatewayCount)]
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(gateway.URL, "http://"))
		if err != nil {
			continue
		}
		connection := &rawConnection{c, gateway.Name, socket.(*net.TCPConn), bufio.NewReader(socket), random}
		_ = connection.socket.SetReadBuffer(128 << 10)
		for isOpen := true; isOpen && sleepFor(ctx, time.Duration(random.IntN(20))*time.Millisecond); {
			style := styleKeepAlive
			if random.IntN(3) == 0 {
				style = rawStyles[random.IntN(len(rawStyles))]
			}
			isOpen = connection.runExchange(style)
		}
		socket.Close()
	}
}

// drawRead returns a rows query, which is short unless the style needs a long answer, and its request.
func (c *rawConnection) drawRead(style string, isLong bool) (*read, *http.Request) {
	r := &read{Kind: readRows, Gateway: c.gateway, Style: style, From: c.random.Int64N(datasetKeys), AllowGaps: c.random.IntN(4) > 0}
	r.To, r.IsAbandoned = min(datasetKeys, r.From+c.random.Int64N(2<<c.random.IntN(8))), style == styleHalfClosed || style == styleAbandoned
	if isLong {
		r.From, r.To, r.AllowGaps = 0, datasetKeys, true
	}
	r.Start = c.getTime()
	request := c.newRequest(c.ctx, r, "/v1/datasets/events/rows?"+formatParameters(r))
	request.Close = style == styleClose
	if style == styleBody {
		// The body is a request, whose answer would shift all later ones.
		const body = "GET /v1/datasets HTTP/1.1\r\nHost: gateway\r\n\r\n"
		request.Body, request.ContentLength = io.NopCloser(strings.NewReader(body)), []int64{-1, int64(len(body))}[c.random.IntN(2)]
	}
	return r, request
}

// runExchange sends requests in one style and records their answers. It reports whether the connection is still usable.
func (c *rawConnection) runExchange(style string) bool {
	_ = c.socket.SetDeadline(time.Now().Add(4 * initialMaxQuery))
	requestCount := 1
	if style == stylePipelined || style == styleOverlapped || style == styleHead {
		requestCount += 1 + c.random.IntN(3)
	}
	var reads []*read
	var requests []*http.Request
	var encoded bytes.Buffer
	// A failed write shows as a failed read.
	flush := func(byteCount int) { _, _ = c.socket.Write(encoded.Next(byteCount)) }
	for index := range requestCount {
		isLong := index == 0 && (style == styleOverlapped || style == styleAbandoned || style == styleHalfClosed && c.random.IntN(2) == 0)
		r, request := c.drawRead(style, isLong)
		if index == 0 && style == styleHead {
			request.Method = http.MethodHead
		}
		c.checkError(request.Write(&encoded))
		reads, requests = append(reads, r), append(requests, request)
		if index == 0 && (style == styleOverlapped || style == styleHead) {
			flush(encoded.Len())
			sleepFor(c.ctx, time.Duration(c.random.IntN(map[string]int{styleOverlapped: 1200, styleHead: 20}[style]))*time.Millisecond)
		}
	}
	if style == styleSplit {
		flush(c.random.IntN(encoded.Len()))
		sleepFor(c.ctx, time.Millisecond)
	}
	flush(encoded.Len())
	if style == styleHalfClosed {
		_ = c.socket.CloseWrite()
		sleepFor(c.ctx, time.Duration(c.random.IntN(700))*time.Millisecond)
	}
	for index, r := range reads {
		if !c.receiveAnswer(r, requests[index], index == len(reads)-1) {
			return false
		}
	}
	return style != styleClose && !reads[0].IsAbandoned
}

// receiveAnswer reports whether the response was read to its end, and leaves the connection open.
func (c *rawConnection) receiveAnswer(r *read, request *http.Request, isLast bool) bool {
	defer c.updateHistory(func(h *history) { r.End, h.Reads = c.getTime(), append(h.Reads, r) })
	const statusPrefix = "HTTP/1.1 "
	if prefix, _ := c.reader.Peek(len(statusPrefix)); !strings.HasPrefix(statusPrefix, string(prefix)) {
		r.FramingError = "a response starts with " + string(prefix)
	}
	response, err := http.ReadResponse(c.reader, request) //nolint:bodyclose // Close would read an abandoned body to its end.
	if err != nil || request.Method == http.MethodHead {
		return err == nil && !response.Close
	}
	c.recordResponse(r, response, func(body io.Reader) error {
		if r.Style == styleAbandoned {
			return errors.Join(r.digestBody(io.LimitReader(body, c.random.Int64N(300_000))), context.Canceled)
		}
		return r.digestBody(body)
	})
	if r.Style == styleAbandoned {
		return false
	}
	_, err = io.Copy(io.Discard, response.Body)
	if err != nil || r.Status < http.StatusBadRequest && !r.IsComplete {
		return false
	}
	if isLast && c.reader.Buffered() > 0 {
		r.FramingError = "bytes follow the last response"
	}
	return !response.Close
}
