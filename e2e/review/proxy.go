package main

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

const (
	answerProxyOffset = 1 + iota
	downloadProxyOffset
	controlProxyOffset
	portsPerNode
)

var discardLogger = log.New(io.Discard, "", 0)

// loadCertificate appends the CA, which a joining node needs. The result is empty for a worker that has not joined.
func loadCertificate(path string) (*tls.Certificate, error) {
	nodeData, _ := os.ReadFile(path)
	authorityData, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "ca.pem"))
	certificate, _ := tls.X509KeyPair(slices.Concat(nodeData, authorityData), nodeData)
	return &certificate, nil
}

func newTransport(certificatePath string) *http.Transport {
	return &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true, TLSClientConfig: &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return loadCertificate(certificatePath) },
	}}
}

func newTLSServer(address, certificatePath string, handler http.Handler) *http.Server {
	return &http.Server{Addr: address, ErrorLog: discardLogger, Handler: handler, TLSConfig: &tls.Config{
		ClientAuth:     tls.RequestClientCert,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return loadCertificate(certificatePath) },
	}}
}

func (p *process) getCertificatePath() string {
	return filepath.Join(p.directory, "credentials", "node.pem")
}

// startProxies puts one proxy in front of the worker, with the worker's own certificate, as its
// operator could. Another counts its downloads. They run until this program exits.
func (p *process) startProxies() {
	// The worker charges its budget for a peer's reads, and not for a scheduler's.
	peerTransport, queryTransport := newTransport(p.getCertificatePath()), newTransport(p.getClusterPath("scheduler-1/node.pem"))
	answers := newTLSServer(p.getListenAddress(answerProxyOffset), p.getCertificatePath(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		transport, requestedAt := queryTransport, time.Now()
		isPeer := strings.HasPrefix(request.TLS.PeerCertificates[0].Subject.CommonName, "worker")
		if isPeer {
			transport = peerTransport
			p.addCount(strings.TrimSpace("requests of peers "+p.proxyFault.Load().(string)), 1)
		}
		p.forwardAnswer(writer, request, transport, func(byteCount int) {
			p.responseBytes.Add(int64(byteCount))
			if isPeer {
				p.budgetMeter.addTransfer(byteCount, requestedAt)
			}
		})
	}))
	downloads := &http.Server{Addr: fmt.Sprint("127.0.0.1:", p.Port+downloadProxyOffset), Handler: http.HandlerFunc(p.tunnelDownload)}
	go func() { p.recordFailure("answer proxy", answers.ListenAndServeTLS("", "")) }()
	go func() { p.recordFailure("download proxy", downloads.ListenAndServe()) }()
	if p.HasFaults {
		p.startControlProxy()
	}
}

func (p *process) forwardAnswer(writer http.ResponseWriter, request *http.Request, transport *http.Transport, counter byteCounter) {
	kind := p.proxyFault.Load().(string)
	if !strings.HasPrefix(kind, "forge") || !strings.HasPrefix(request.URL.Path, "/v1/versions/") {
		kind = ""
	} else {
		p.addCount("answers with "+kind, 1)
	}
	request.URL.Scheme, request.URL.Host = "https", fmt.Sprint("127.0.0.1:", p.Port)
	prefix := p.forgeRequest(kind, request)
	response, err := transport.RoundTrip(request)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	response.Body = io.NopCloser(io.TeeReader(response.Body, counter))
	maps.Copy(writer.Header(), response.Header)
	if kind != "" {
		forgeResponse(kind, writer, response, prefix)
		return
	}
	writer.WriteHeader(response.StatusCode)
	if _, err := io.Copy(writer, response.Body); err != nil {
		panic(http.ErrAbortHandler)
	}
}

// forgeRequest makes the worker give a valid answer to another request. prefix must precede that answer.
func (p *process) forgeRequest(kind string, request *http.Request) (prefix []byte) {
	addTo := func(text string, amount int) string {
		number, _ := strconv.Atoi(text)
		return strconv.Itoa(number + amount)
	}
	switch kind {
	case "forge-version":
		segments := strings.Split(request.URL.Path, "/")
		segments[3] = addTo(segments[3], -1-rand.IntN(8))
		request.URL.Path = strings.Join(segments, "/")
	case "forge-span":
		// A valid proof of the last line feed, without the row that would show an empty answer to be complete.
		path, isRows := strings.CutSuffix(request.URL.Path, "/rows-proof")
		version, _ := strconv.ParseUint(filepath.Base(path), 10, 64)
		info, err := os.Stat(workerfiles.FindPath(p.directory, "chunks", version))
		if !isRows || err != nil {
			return nil
		}
		start, end := uint64(info.Size()-1), uint64(info.Size())
		request.URL.Path, request.URL.RawQuery = path+"/proof", fmt.Sprintf("start=%d&end=%d", start, end)
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, start), end)
	case "forge-range":
		query, name, amount := request.URL.Query(), "from", 1
		if rand.IntN(2) == 0 {
			name, amount = "to", -2
		}
		query.Set(name, addTo(query.Get(name), amount))
		request.URL.RawQuery = query.Encode()
	}
	return nil
}

func forgeResponse(kind string, writer http.ResponseWriter, response *http.Response, prefix []byte) {
	body, _ := io.ReadAll(io.MultiReader(bytes.NewReader(prefix), response.Body))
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
	isDenied := func() bool {
		kind := p.proxyFault.Load()
		return isOrigin && kind == "deny-origin" || kind == "misreport-complete"
	}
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
	if request.Method == http.MethodConnect {
		_, err = io.WriteString(worker, "HTTP/1.1 200 OK\r\n\r\n")
	} else {
		// Only S3 has plain HTTP, so the connection's further requests go there too.
		err = request.Write(source)
	}
	counter := byteCounter(func(byteCount int) { p.budgetMeter.addTransfer(byteCount, time.Now()) })
	for err == nil && !isDenied() {
		_, err = io.CopyN(io.MultiWriter(counter, worker), source, 32<<10)
		if p.proxyFault.Load() == "slow-link" {
			time.Sleep(time.Second)
		}
	}
}
