package fastpath

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"
)

// isSingleGetOrHead reports whether received can be exactly one header of a GET or
// HEAD request. A bare line feed could end the header elsewhere for one of the servers.
func isSingleGetOrHead(received []byte) bool {
	_, rest, isComplete := bytes.Cut(received, []byte("\r\n\r\n"))
	hasBareLineFeed := bytes.Count(received, []byte("\n")) != bytes.Count(received, []byte("\r\n"))
	if !isComplete || len(rest) > 0 || hasBareLineFeed {
		return false
	}
	return bytes.HasPrefix(received, []byte("GET /")) || bytes.HasPrefix(received, []byte("HEAD /"))
}

// requestConverter converts fasthttp's requests. It is reusable.
type requestConverter struct {
	header  http.Header
	request http.Request
}

// convertRequest takes a GET or HEAD request. It returns nil unless that is valid
// HTTP/1.1, has no body and leaves the connection open. The result is valid until the next call.
func (c *requestConverter) convertRequest(ctx context.Context, parsed *fasthttp.RequestHeader) *http.Request {
	request := http.Request{Method: http.MethodGet, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Body: http.NoBody}
	if parsed.IsHead() {
		request.Method = http.MethodHead
	}
	if !parsed.IsHTTP11() || !c.convertFields(parsed, &request) {
		return nil
	}
	var err error
	request.RequestURI = string(parsed.RequestURI())
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	if err != nil {
		return nil
	}
	c.request = *request.WithContext(ctx)
	return &c.request
}

// convertFields returns false for a field that net/http refuses or acts on.
func (c *requestConverter) convertFields(parsed *fasthttp.RequestHeader, request *http.Request) bool {
	clear(c.header)
	if c.header == nil {
		c.header = http.Header{}
	}
	request.Header = c.header
	hostCount := 0
	for name, value := range parsed.AllInOrder() {
		switch string(name) {
		case "Host":
			request.Host = string(value)
			hostCount++
			continue
		case "Content-Length", "Transfer-Encoding", "Trailer", "Expect", "Pragma":
			return false
		case "Connection":
			if !strings.EqualFold(string(value), "keep-alive") {
				return false
			}
		}
		key := string(name)
		if !httpguts.ValidHeaderFieldName(key) {
			return false
		}
		c.header[key] = append(c.header[key], string(value))
	}
	return hostCount == 1 && httpguts.ValidHostHeader(request.Host)
}
