// Package gateway serves the client HTTP API (docs/gateway-api.md) over a router.Router.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"runtime"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// Defaults of Config.
const (
	DefaultMaxConcurrentQueries = 4096
	DefaultMaxQueryBodySize     = 1 << 20
	DefaultMaxScanTime          = 5 * time.Minute
	DefaultClientHeader         = "X-Forwarded-For"
	DefaultQueueTimeout         = 15 * time.Second
	// DefaultIdleTimeout exceeds the 600 s for which Google Cloud's load balancer reuses a connection.
	DefaultIdleTimeout = 620 * time.Second
)

// workerQueryBodyLimit is the largest engine request that a worker accepts.
const workerQueryBodyLimit = 4 << 20

// Config configures a gateway.
type Config struct {
	// JoinToken may be empty if DataDirectory holds credentials.
	JoinToken string
	// DataDirectory stores the credentials and the cluster ID. Empty keeps them in memory.
	DataDirectory string
	// Schedulers, if not empty, replaces the token's addresses.
	Schedulers []string
	// ListenAddress is the host:port for clients. It also serves /healthz and /readyz.
	ListenAddress string
	// Listener, if not nil, replaces ListenAddress. Run closes it.
	Listener net.Listener
	// MetricsAddress, if not empty, serves /healthz, /readyz and /metrics over plain HTTP.
	MetricsAddress string
	// PublicMetrics serves /metrics to clients even if their listener is not on loopback.
	PublicMetrics bool
	// Site is the gateway's region. Reads prefer its workers.
	Site string
	// RelayListenAddress and RelayAdvertiseAddress are those of router.Config.
	RelayListenAddress, RelayAdvertiseAddress string
	// ServeStale makes allow_stale true by default, and keeps a stale gateway ready.
	ServeStale bool
	// CORSOrigin is the origin whose web pages may read the API, or "*". Empty allows none.
	CORSOrigin string
	// IdleTimeout closes a client's connection between requests. Zero selects DefaultIdleTimeout.
	IdleTimeout time.Duration
	// ShutdownDelay is the least time for which /readyz fails before the listener is closed.
	ShutdownDelay time.Duration
	// TLSCertificateFile and TLSKeyFile are PEM files. Setting both selects HTTPS for clients.
	// A renewed pair takes effect without a restart.
	TLSCertificateFile, TLSKeyFile string
	// PublicURL is the prefix of chunk URLs, for a gateway behind a proxy. Empty
	// selects the scheme and host of each request.
	PublicURL string
	// TrustedProxies are the networks whose requests name their client in ClientHeader.
	TrustedProxies []netip.Prefix
	// ClientHeader has a list of addresses, or any name of a client. Empty selects DefaultClientHeader.
	ClientHeader string
	// AccessLog logs each API request. It is off by default because a busy gateway would log
	// tens of megabytes a second; set it to meter clients (journal/client-identity.md).
	AccessLog bool
	// MaxConcurrentQueries is the number of API requests above which one gets 429.
	// Zero selects DefaultMaxConcurrentQueries, or as many as MemoryLimit allows.
	MaxConcurrentQueries int
	// QueueTimeout limits the wait of a query for its start. Zero selects DefaultQueueTimeout.
	QueueTimeout time.Duration
	// MaxScanTime limits the CPU time of one filtered query. Zero selects DefaultMaxScanTime.
	MaxScanTime time.Duration
	// MaxQueryBodySize limits the body of a POST query, in bytes. Zero selects DefaultMaxQueryBodySize.
	MaxQueryBodySize int64
	// MaxIdleConnections limits the pool of connections to workers. Zero selects
	// router.DefaultMaxIdleConnections.
	MaxIdleConnections int
	// MemoryLimit, in bytes, sizes every limit on memory. Zero selects DefaultMemoryLimit, adjusted for CacheSize.
	MemoryLimit int64
	// LimitHeap, if not nil, receives the resulting MemoryLimit, to pass it on to the garbage collector.
	LimitHeap func(memoryLimit int64)
	// CacheSize is the part of MemoryLimit for verified blocks. Zero selects a sixteenth, and router.NoCache none.
	CacheSize int64
	// CacheListenAddress is that of router.Config.
	CacheListenAddress string
	// Profiling adds /debug/pprof/ to MetricsAddress; see httpserver.Monitoring.
	Profiling bool
	// Logger may be nil, for slog.Default.
	Logger *slog.Logger
}

// applyDefaults also validates the values.
func (c *Config) applyDefaults() error {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.MaxQueryBodySize = cmp.Or(c.MaxQueryBodySize, DefaultMaxQueryBodySize)
	c.PublicURL = strings.TrimRight(c.PublicURL, "/")
	c.CORSOrigin = strings.TrimRight(c.CORSOrigin, "/")
	c.IdleTimeout = cmp.Or(c.IdleTimeout, DefaultIdleTimeout)
	c.QueueTimeout = cmp.Or(c.QueueTimeout, DefaultQueueTimeout)
	c.MaxScanTime = cmp.Or(c.MaxScanTime, DefaultMaxScanTime)
	if c.ClientHeader != "" && len(c.TrustedProxies) == 0 {
		return fmt.Errorf("the client header %q has no effect without a trusted proxy: set --trusted-proxy", c.ClientHeader)
	}
	c.ClientHeader = http.CanonicalHeaderKey(cmp.Or(c.ClientHeader, DefaultClientHeader))
	switch {
	case !httpguts.ValidHeaderFieldName(c.ClientHeader):
		return fmt.Errorf("invalid client header %q: expected the name of an HTTP header, such as %s", c.ClientHeader, DefaultClientHeader)
	case c.MaxScanTime < 0:
		return fmt.Errorf("invalid scan time limit %s: expected a positive duration", c.MaxScanTime)
	case c.QueueTimeout < 0:
		return fmt.Errorf("invalid queue timeout %s: expected a positive duration", c.QueueTimeout)
	case c.ListenAddress == "" && c.Listener == nil:
		return errors.New("the listen address is empty: expected HOST:PORT")
	case c.MaxConcurrentQueries < 0:
		return fmt.Errorf("invalid limit of %d concurrent queries: expected a positive number", c.MaxConcurrentQueries)
	case c.MaxQueryBodySize < 0 || c.MaxQueryBodySize > workerQueryBodyLimit:
		return fmt.Errorf("invalid query body limit of %d bytes: expected 1 to %d", c.MaxQueryBodySize, workerQueryBodyLimit)
	case (c.TLSCertificateFile == "") != (c.TLSKeyFile == ""):
		return fmt.Errorf("TLS needs both a certificate file and a key file, received %q and %q", c.TLSCertificateFile, c.TLSKeyFile)
	case c.IdleTimeout < 0 || c.ShutdownDelay < 0:
		return fmt.Errorf("invalid idle timeout %s or shutdown delay %s: expected no negative duration", c.IdleTimeout, c.ShutdownDelay)
	case c.CORSOrigin != "" && c.CORSOrigin != "*" && !isOrigin(c.CORSOrigin):
		return fmt.Errorf("invalid CORS origin %q: expected * or a URL without a path, such as https://app.example.org", c.CORSOrigin)
	case c.PublicURL != "" && !isURLPrefix(c.PublicURL):
		return fmt.Errorf("invalid public URL %q: expected an http or https URL without a query, such as https://data.example.org", c.PublicURL)
	}
	return nil
}

// isURLPrefix accepts an http or https URL to which a path can be appended.
func isURLPrefix(text string) bool {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || strings.ContainsAny(text, "?#") {
		return false
	}
	return parsed.Scheme == "http" || parsed.Scheme == "https"
}

func isOrigin(text string) bool {
	_, authority, _ := strings.Cut(text, "://")
	return isURLPrefix(text) && !strings.Contains(authority, "/")
}

// Run runs a gateway until ctx ends and its queries have finished, and then returns nil.
// It listens at once, and answers 503 until a scheduler has confirmed a current snapshot.
func Run(ctx context.Context, config Config) error {
	if config.Listener != nil {
		defer config.Listener.Close()
	}
	shares, err := config.applyMemoryDefaults()
	if err != nil {
		return err
	}
	config.MaxConcurrentQueries = cmp.Or(config.MaxConcurrentQueries, shares.queryCount)
	if err := config.applyDefaults(); err != nil {
		return err
	}
	if config.LimitHeap != nil {
		config.LimitHeap(config.MemoryLimit)
	}
	var clientTLS *tls.Config
	certificate := &certificateFiles{certificatePath: config.TLSCertificateFile, keyPath: config.TLSKeyFile}
	if config.TLSCertificateFile != "" {
		if _, err := certificate.loadCertificate(); err != nil {
			return err
		}
		clientTLS = certificate.newTLSConfig()
	}
	registry, gate := httpserver.NewRegistry(), admission.NewGate(runtime.GOMAXPROCS(0), config.QueueTimeout)
	chunkRouter, err := router.New(router.Config{
		JoinToken: config.JoinToken, DataDirectory: config.DataDirectory, Schedulers: config.Schedulers,
		MaxIdleConnections: config.MaxIdleConnections, Site: config.Site, Registerer: registry, Logger: config.Logger,
		RelayListenAddress: config.RelayListenAddress, RelayAdvertiseAddress: config.RelayAdvertiseAddress,
		CacheSize: config.CacheSize, CacheListenAddress: config.CacheListenAddress,
		// The readers of a long row would otherwise fill that share with their own copies.
		LongRowCacheSize: int64(shares.buffers.Limit / 2),
	})
	if err != nil {
		return err
	}
	listener := config.Listener
	if listener == nil {
		if listener, err = net.Listen("tcp", config.ListenAddress); err != nil {
			return fmt.Errorf("client listener: %w", err)
		}
	}
	api := newServer(config, shares, chunkRouter, gate, registry)
	privateMonitoring := httpserver.Monitoring{Registry: registry, CheckReady: api.checkReady, Profiling: config.Profiling}
	publicMonitoring := httpserver.Monitoring{CheckReady: api.checkReady}
	if config.PublicMetrics || httpserver.IsLoopback(listener.Addr().String()) {
		publicMonitoring.Registry = registry
	}
	serverConfig := httpserver.Config{
		Handler: api.buildHandler(publicMonitoring), TLS: clientTLS, FastPath: true, MaxConnections: shares.connectionCount,
		IdleTimeout: config.IdleTimeout, GetShutdownTimeout: api.getQueryTimeout, Logger: config.Logger,
	}
	config.Logger.Info("listening for clients", "address", listener.Addr().String(), "tls", clientTLS != nil)

	// The end of ctx starts the drain, the end of the drain closes the listener, and
	// the end of the last query stops the rest.
	runCtx, stopRunning := context.WithCancel(context.WithoutCancel(ctx))
	defer stopRunning()
	group, runCtx := errgroup.WithContext(runCtx)
	listenCtx, stopListening := context.WithCancel(runCtx)
	defer stopListening()
	cancelDrain := context.AfterFunc(ctx, func() {
		api.drainQueries(runCtx)
		stopListening()
	})
	defer cancelDrain()
	if clientTLS != nil {
		group.Go(func() error { certificate.reloadPeriodically(runCtx, config.Logger); return nil })
	}
	group.Go(func() error { return chunkRouter.Run(runCtx) })
	group.Go(func() error { return privateMonitoring.ListenAndServe(runCtx, config.MetricsAddress) })
	group.Go(func() error { gate.Run(runCtx, chunkRouter.MaxQueryDuration); return nil })
	group.Go(func() error {
		defer stopRunning()
		defer chunkRouter.ReleaseHistory(runCtx)
		return httpserver.Serve(listenCtx, gate.ThrottleListener(listener), serverConfig)
	})
	return group.Wait()
}
