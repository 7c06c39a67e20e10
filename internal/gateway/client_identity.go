package gateway

import (
	"crypto/sha256"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// maxLoggedLength limits each text of a request in the access log, in bytes.
const maxLoggedLength = 2048

var proxyHeaders = []string{"Forwarded", "Via", DefaultClientHeader, "X-Real-Ip"}

func (c *Config) isTrustedProxy(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	return slices.ContainsFunc(c.TrustedProxies, func(network netip.Prefix) bool { return network.Contains(address) })
}

// parseAddress accepts an IP address with or without a port. The result is invalid for any other text.
func parseAddress(text string) netip.Addr {
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr()
	}
	address, _ := netip.ParseAddr(text)
	return address
}

// findClientName returns the address of the peer or, for a trusted proxy, the client that it names. Each
// proxy appends to the header, so all entries before the last one that is no trusted proxy may be forged.
func (c *Config) findClientName(request *http.Request) string {
	name := request.RemoteAddr
	for _, line := range slices.Backward(request.Header[c.ClientHeader]) {
		for _, entry := range slices.Backward(strings.Split(line, ",")) {
			if !c.isTrustedProxy(parseAddress(name)) {
				return name
			}
			if entry = strings.TrimSpace(entry); entry != "" {
				name = entry
			}
		}
	}
	return name
}

// isLocalClient reports whether the request came over loopback, and not through a recognizable proxy.
func (c *Config) isLocalClient(request *http.Request) bool {
	peer := parseAddress(request.RemoteAddr)
	isPresent := func(name string) bool { return request.Header[name] != nil }
	return peer.IsLoopback() && !c.isTrustedProxy(peer) && !slices.ContainsFunc(proxyHeaders, isPresent)
}

// identifyClient returns the client whose share of each limit a request uses.
func (c *Config) identifyClient(request *http.Request) httpserver.Client {
	if len(c.TrustedProxies) == 0 {
		return httpserver.ParseClient(request.RemoteAddr)
	}
	name := c.findClientName(request)
	if address := parseAddress(name); address.IsValid() {
		return httpserver.ParseClient(netip.AddrPortFrom(address, 0).String())
	}
	// The hash is no /64 network, so it differs from the client of every address.
	hash := sha256.Sum256([]byte(name))
	return httpserver.Client(netip.AddrFrom16([16]byte(hash[:16])))
}

// reportUnnamedClient detects a proxy that does not set ClientHeader, and so also passes on a forged one.
func (s *server) reportUnnamedClient(request *http.Request) {
	if config := &s.config; len(config.TrustedProxies) > 0 && request.Header[config.ClientHeader] == nil && config.isTrustedProxy(parseAddress(request.RemoteAddr)) {
		s.proxyLog.Do(func() {
			config.Logger.Warn("a trusted proxy names no client, so its clients share one limit and can choose their identity: make it set the header",
				"proxy", request.RemoteAddr, "header", config.ClientHeader)
		})
	}
}

// logAccess writes the record of Config.AccessLog. failure is nil for a complete answer.
func (e *exchange) logAccess(endpointName string, failure *problem, startedAt time.Time) {
	config := &e.server.config
	result, status := codeOK, e.status
	if failure != nil {
		result = failure.Code
		if !e.headerSent {
			status = failure.Status
		}
	}
	name := config.findClientName(e.request)
	if address := parseAddress(name); address.IsValid() {
		name = address.String()
	}
	truncate := func(text string) string { return text[:min(len(text), maxLoggedLength)] }
	config.Logger.Info("request", "client", truncate(name), "method", e.request.Method, "uri", truncate(e.request.RequestURI), "endpoint", endpointName,
		"status", status, "code", result, "sent_bytes", e.sentBytes, "seconds", time.Since(startedAt).Seconds())
}
