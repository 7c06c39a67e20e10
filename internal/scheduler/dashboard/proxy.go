package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
)

const (
	connectTimeout = 3 * time.Second
	// maxPageBytes covers the overview of several hundred thousand workers.
	maxPageBytes = 64 << 20
)

// Proxy relays the dashboard from any scheduler to a browser, with the caller's
// certificate. A random path prefix authenticates the browser: unlike a cookie,
// it is not sent to the other ports of the host.
type Proxy struct {
	// ListSchedulers, if set, explains why no scheduler serves a page.
	ListSchedulers ListSchedulersFunc

	secret     string
	schedulers []string
	client     *http.Client
	// preferred is the index of the scheduler that answered last.
	preferred atomic.Int64
}

// NewProxy returns a proxy with a new secret. schedulers are host:port addresses, and copyID is that of client.yaml.
func NewProxy(schedulers []string, copyID string, tlsConfig *tls.Config) (*Proxy, error) {
	if len(schedulers) == 0 {
		return nil, errors.New("the client configuration names no scheduler")
	}
	transport := &http.Transport{
		Proxy:           http.ProxyFromEnvironment,
		TLSClientConfig: tlsConfig.Clone(), TLSHandshakeTimeout: connectTimeout, IdleConnTimeout: time.Minute,
		// Pings end the wait for a paused scheduler before the page's timeout.
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: connectTimeout, PingTimeout: connectTimeout},
	}
	list := addresslist.New(addresslist.Config{Addresses: schedulers, CopyID: copyID})
	client := &http.Client{
		Transport: addresslist.Transport{RoundTripper: transport, List: list, IgnoresAnnouncements: true},
		Timeout:   pageTimeout + diagnosisTimeout + connectTimeout,
	}
	return &Proxy{secret: rand.Text(), schedulers: slices.Clone(schedulers), client: client}, nil
}

// Path returns the path of the overview. Whoever knows it can read the dashboard.
func (p *Proxy) Path() string { return "/" + p.secret + "/" }

// Handler returns the server side of the proxy.
func (p *Proxy) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{secret}/{path...}", p.relayPage)
	return addSecurityHeaders(mux)
}

func (p *Proxy) relayPage(writer http.ResponseWriter, request *http.Request) {
	if subtle.ConstantTimeCompare([]byte(request.PathValue("secret")), []byte(p.secret)) != 1 {
		http.Error(writer, "open the URL that the running 'chunksched dashboard' printed", http.StatusForbidden)
		return
	}
	path := request.PathValue("path")
	// The proxy relays only pages, because its certificate would authorize the whole API.
	route, isPage := pageRoutes[path]
	if path == "style.css" {
		// The error page needs it while no scheduler answers.
		serveStyleSheet(writer, request)
		return
	} else if !isPage {
		http.NotFound(writer, request)
		return
	}
	status, body, err := p.fetchPage(request.Context(), path, request.URL.RawQuery)
	if err != nil {
		failed := page{Name: route.name}
		if p.ListSchedulers != nil {
			failed.Outage = diagnoseOutage(request.Context(), p.ListSchedulers)
		}
		writePage(writer, failed, err)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // The client is gone.
}

// fetchPage tries each scheduler once. If none reaches a leader, it returns the first one's page, which has the cause.
func (p *Proxy) fetchPage(ctx context.Context, path, query string) (int, []byte, error) {
	var failures []error
	var outagePage []byte
	first := int(p.preferred.Load())
	for offset := range p.schedulers {
		index := (first + offset) % len(p.schedulers)
		location := url.URL{Scheme: "https", Host: p.schedulers[index], Path: PathPrefix + path, RawQuery: query}
		switch status, body, err := p.fetchURL(ctx, location.String()); {
		case err != nil:
			failures = append(failures, fmt.Errorf("%s: %w", p.schedulers[index], err))
		case status < http.StatusInternalServerError:
			p.preferred.Store(int64(index))
			return status, body, nil
		case outagePage == nil:
			outagePage = body
		}
	}
	if outagePage != nil {
		return http.StatusServiceUnavailable, outagePage, nil
	}
	return 0, nil, fmt.Errorf("no scheduler serves the dashboard.\n%w\nRemedy: start the schedulers, or check the addresses and credentials in the client configuration", errors.Join(failures...))
}

func (p *Proxy) fetchURL(ctx context.Context, location string) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return 0, nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return 0, nil, errors.Unwrap(err) // The *url.Error would repeat the address.
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxPageBytes))
	switch {
	case err != nil:
		return 0, nil, err
	case !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html"):
		return 0, nil, fmt.Errorf("%s: %.300s", response.Status, strings.TrimSpace(string(body)))
	}
	return response.StatusCode, body, nil
}
