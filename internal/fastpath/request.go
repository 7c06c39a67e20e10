package fastpath

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"
)

// requestParser converts fasthttp's parse of a request. It is reusable.
type requestParser struct {
	source bytes.Reader
	// reader holds a copy of the request, because fasthttp modifies what it parses.
	reader  *bufio.Reader
	parsed  fasthttp.RequestHeader
	header  http.Header
	request http.Request
}

// parseRequest returns nil unless received is exactly one valid HTTP/1.1 GET or
// HEAD request that has no body and leaves the connection open. The result is valid
// until the next call.
func (p *requestParser) parseRequest(ctx context.Context, received []byte) *http.Request {
	request := http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Body: http.NoBody}
	switch {
	case bytes.HasPrefix(received, []byte("GET /")):
		request.Method = http.MethodGet
	case bytes.HasPrefix(received, []byte("HEAD /")):
		request.Method = http.MethodHead
	default:
		return nil
	}
	if p.reader == nil {
		p.reader, p.header = bufio.NewReaderSize(nil, maxRequestSize), http.Header{}
	}
	p.source.Reset(received)
	p.reader.Reset(&p.source)
	if p.parsed.Read(p.reader) != nil || p.reader.Buffered() > 0 || !p.parsed.IsHTTP11() || !p.convertFields(&request) {
		return nil
	}
	var err error
	request.RequestURI = string(p.parsed.RequestURI())
	if request.URL, err = url.ParseRequestURI(request.RequestURI); err != nil {
		return nil
	}
	p.request = *request.WithContext(ctx)
	return &p.request
}

// convertFields returns false for a field that net/http refuses or acts on.
func (p *requestParser) convertFields(request *http.Request) bool {
	clear(p.header)
	request.Header = p.header
	hostCount := 0
	for name, value := range p.parsed.AllInOrder() {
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
		p.header[key] = append(p.header[key], string(value))
	}
	return hostCount == 1 && httpguts.ValidHostHeader(request.Host)
}
