package main

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	answerProxyOffset   = 1
	downloadProxyOffset = 2
)

// startProxies puts one proxy in front of the worker, with the worker's own certificate, as its
// operator could. The other counts its downloads. Both run until this program exits.
func (p *process) startProxies() {
	loadCertificate := func(path string) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(path, path)
		return &certificate, err
	}
	newTransport := func(path string) *http.Transport {
		return &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true, TLSClientConfig: &tls.Config{
			InsecureSkipVerify:   true,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return loadCertificate(path) },
		}}
	}
	workerPath := filepath.Join(p.directory, "credentials", "node.pem")
	// The worker charges its budget for a peer's reads, and not for a scheduler's.
	peerTransport, queryTransport := newTransport(workerPath), newTransport(p.getClusterPath("scheduler-1/node.pem"))
	answers := &http.Server{
		Addr: p.getListenAddress(answerProxyOffset), ErrorLog: log.New(io.Discard, "", 0),
		TLSConfig: &tls.Config{
			ClientAuth:     tls.RequireAnyClientCert,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return loadCertificate(workerPath) },
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			transport := queryTransport
			if strings.HasPrefix(request.TLS.PeerCertificates[0].Subject.CommonName, "worker") {
				transport = peerTransport
				p.addCount(strings.TrimSpace("requests of peers "+p.proxyFault.Load().(string)), 1)
			}
			p.forwardAnswer(writer, request, transport)
		}),
	}
	downloads := &http.Server{Addr: fmt.Sprint("127.0.0.1:", p.Port+downloadProxyOffset), Handler: http.HandlerFunc(p.tunnelDownload)}
	go func() { p.recordFailure("answer proxy", answers.ListenAndServeTLS("", "")) }()
	go func() { p.recordFailure("download proxy", downloads.ListenAndServe()) }()
}

func (p *process) forwardAnswer(writer http.ResponseWriter, request *http.Request, transport *http.Transport) {
	kind := p.proxyFault.Load().(string)
	if !strings.HasPrefix(kind, "forge") || !strings.HasPrefix(request.URL.Path, "/v1/versions/") {
		kind = ""
	} else {
		p.addCount("answers with "+kind, 1)
	}
	request.URL.Scheme, request.URL.Host = "https", fmt.Sprint("127.0.0.1:", p.Port)
	forgeRequest(kind, request)
	response, err := transport.RoundTrip(request)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	maps.Copy(writer.Header(), response.Header)
	if kind != "" {
		forgeResponse(kind, writer, response)
		return
	}
	writer.WriteHeader(response.StatusCode)
	if _, err := io.Copy(writer, response.Body); err != nil {
		panic(http.ErrAbortHandler)
	}
}

// forgeRequest makes the worker give a valid answer to another request.
func forgeRequest(kind string, request *http.Request) {
	addTo := func(text string, amount int) string {
		number, _ := strconv.Atoi(text)
		return strconv.Itoa(number + amount)
	}
	switch kind {
	case "forge-version":
		segments := strings.Split(request.URL.Path, "/")
		segments[3] = addTo(segments[3], -1-rand.IntN(8))
		request.URL.Path = strings.Join(segments, "/")
	case "forge-range":
		query, name, amount := request.URL.Query(), "from", 1
		if rand.IntN(2) == 0 {
			name, amount = "to", -2
		}
		query.Set(name, addTo(query.Get(name), amount))
		request.URL.RawQuery = query.Encode()
	}
}

func forgeResponse(kind string, writer http.ResponseWriter, response *http.Response) {
	body, _ := io.ReadAll(response.Body)
	status, partSize, delay := response.StatusCode, len(body)+1, time.Duration(0)
	switch kind {
	case "forge-flip":
		if len(body) > 0 {
			body[rand.IntN(len(body))] ^= 1
		}
	case "forge-shorten":
		body = body[:bytes.LastIndexByte(body[:len(body)*3/4], '\n')+1]
	case "forge-empty":
		body = nil
	case "forge-status":
		statuses := []int{204, 302, 400, 404, 410, 416, 422, 429, 500, 501}
		status, body = statuses[rand.IntN(len(statuses))], nil
	case "forge-503":
		status, body = http.StatusServiceUnavailable, nil
	case "forge-stall":
		partSize, delay = len(body)/2+1, time.Minute
	case "forge-trickle":
		partSize, delay = 16, 300*time.Millisecond
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(status)
	for part := range slices.Chunk(body, partSize) {
		// After an error, the request's context ends.
		_, _ = writer.Write(part)
		_ = http.NewResponseController(writer).Flush()
		if !sleepFor(response.Request.Context(), delay) {
			return
		}
	}
}

func (p *process) tunnelDownload(writer http.ResponseWriter, request *http.Request) {
	isOrigin := request.Host == p.listNodes("origin")[0].getAddress(0)
	isDenied := func() bool { return isOrigin && p.proxyFault.Load() == "deny-origin" }
	if isDenied() {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	source, err := net.DialTimeout("tcp", request.Host, 5*time.Second)
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer source.Close()
	worker, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer worker.Close()
	go func() {
		_, _ = io.Copy(source, worker) // The loop below ends with the connection.
		source.Close()
	}()
	_, err = io.WriteString(worker, "HTTP/1.1 200 OK\r\n\r\n")
	for err == nil && !isDenied() {
		var count int64
		count, err = io.CopyN(worker, source, 32<<10)
		p.downloadedBytes.Add(count)
	}
}
