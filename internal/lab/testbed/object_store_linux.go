package main

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/lab/s3mock"
	"github.com/fathom-archive/chunksched/internal/lab/sitenetwork"
	"github.com/fathom-archive/chunksched/internal/origin"
)

const (
	originURL = "s3://bucket/chunks"
	// rowDirectory has an object for each key, with that key's row.
	rowDirectory = "/rows/"
	storePort    = 443
	// linkRate is 1 Gbit/s, for each scheduler and for the publisher.
	linkRate = 125e6
	// storeIdleTimeout is that of Amazon S3.
	storeIdleTimeout = 20 * time.Second
)

// objectStore is the S3 mock, over HTTP/1.1 and TLS.
type objectStore struct {
	url   string
	mutex sync.Mutex
	// requestCounts is by the kind of request, such as "archive PUT". It also has the archive's bytes, by directory.
	requestCounts map[string]int
}

func buildRow(key int64) []byte { return fmt.Appendf(nil, "{\"key\":%d,\"value\":\"head\"}\n", key) }

func findRowObject(path string) *s3mock.Object {
	_, name, _ := strings.Cut(path, rowDirectory)
	key, err := strconv.ParseInt(name, 10, 64)
	if err != nil {
		return nil
	}
	row := bytes.NewReader(buildRow(key))
	return &s3mock.Object{Content: row, Size: row.Size(), ETag: name}
}

// startObjectStore makes this process and its children trust the store's certificate.
func (t *testbed) startObjectStore(host *sitenetwork.Host) (*objectStore, error) {
	links, spec := map[string]*rate.Limiter{t.publisher.Address: s3mock.NewLimiter(linkRate)}, t.inventory.Scenario
	for _, node := range t.inventory.Schedulers {
		links[node.Address] = s3mock.NewLimiter(linkRate)
	}
	mock, err := s3mock.New(s3mock.Config{
		Directory: t.directory, Checksums: spec.OriginChecksums, Delay: spec.OriginFirstByte, FindObject: findRowObject,
		GetLink: func(request *http.Request) *rate.Limiter {
			address, _, _ := net.SplitHostPort(request.RemoteAddr)
			return links[address]
		},
	})
	if err != nil {
		return nil, err
	}
	certificate, err := createTrustedCertificate(host.Address, filepath.Join(t.directory, "s3.pem"))
	if err != nil {
		return nil, err
	}
	listener, err := host.Listen(storePort)
	if err != nil {
		return nil, err
	}
	store := &objectStore{url: "https://" + host.Address, requestCounts: map[string]int{}}
	server := &http.Server{
		IdleTimeout: storeIdleTimeout, ReadHeaderTimeout: storeIdleTimeout, ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			store.countRequest(request)
			mock.ServeHTTP(response, request)
		}),
	}
	go func() {
		log.Fatal(server.Serve(tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}})))
	}()
	return store, nil
}

func createTrustedCertificate(address, path string) (certificate tls.Certificate, _ error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return certificate, err
	}
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.ParseIP(address)},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().AddDate(0, 0, 1),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err == nil {
		err = os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o644)
	}
	if err == nil {
		err = os.Setenv("SSL_CERT_FILE", path)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}

func (s *objectStore) countRequest(request *http.Request) {
	area, method := "origin ", request.Method
	if strings.Contains(request.RequestURI, origin.ArchiveDirectory) {
		area = "archive "
	}
	if request.URL.Query().Has("list-type") {
		method = "LIST"
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCounts[area+method]++
	if method == http.MethodPut && area == "archive " {
		kind := path.Base(path.Dir(request.URL.Path))
		s.requestCounts["archive bytes in "+kind] += int(request.ContentLength)
		s.requestCounts["archive objects in "+kind]++
	}
}

// takeRequestCounts returns those since the last call.
func (s *objectStore) takeRequestCounts() map[string]int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := maps.Clone(s.requestCounts)
	clear(s.requestCounts)
	return counts
}
