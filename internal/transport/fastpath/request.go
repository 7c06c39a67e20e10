package fastpath

import (
	"context"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// requestParser accepts a strict subset of HTTP/1.1, and leaves every doubt to net/http. It is reusable.
type requestParser struct {
	header  http.Header
	values  []string
	request http.Request
}

// parseRequest returns nil unless received is exactly one valid GET or HEAD request, which has no
// body and leaves the connection open. The result is valid until the next call.
func (p *requestParser) parseRequest(ctx context.Context, received []byte) *http.Request {
	line, fields, _ := strings.Cut(string(received), "\r\n")
	method, line, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(line, " ")
	if method != http.MethodGet && method != http.MethodHead || !strings.HasPrefix(target, "/") || version != "HTTP/1.1" {
		return nil
	}
	parsedURL, err := url.ParseRequestURI(target)
	host, isValid := p.parseFields(fields)
	if err != nil || !isValid {
		return nil
	}
	request := http.Request{
		Method: method, RequestURI: target, URL: parsedURL, Proto: version, ProtoMajor: 1, ProtoMinor: 1,
		Host: host, Header: p.header, Body: http.NoBody,
	}
	p.request = *request.WithContext(ctx)
	return &p.request
}

// parseFields sets p.header. It returns false for a field that net/http refuses or acts on.
func (p *requestParser) parseFields(fields string) (host string, isValid bool) {
	clear(p.header)
	if p.header == nil {
		p.header = http.Header{}
	}
	p.values = p.values[:0]
	hostCount := 0
	for fields != "\r\n" {
		line, rest, isComplete := strings.Cut(fields, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !isComplete || !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || len(p.values) == maxFieldCount {
			return "", false
		}
		fields, name, value = rest, http.CanonicalHeaderKey(name), textproto.TrimString(value)
		switch name {
		case "Host":
			host = value
			hostCount++
			continue
		case "Content-Length", "Transfer-Encoding", "Trailer", "Expect", "Pragma":
			return "", false
		case "Connection":
			if !strings.EqualFold(value, "keep-alive") {
				return "", false
			}
		}
		p.addField(name, value)
	}
	return host, hostCount == 1 && httpguts.ValidHostHeader(host)
}

func (p *requestParser) addField(name, value string) {
	p.values = append(p.values, value)
	if earlier, isRepeated := p.header[name]; isRepeated {
		p.header[name] = append(earlier, value)
	} else {
		p.header[name] = slices.Clip(p.values[len(p.values)-1:])
	}
}
