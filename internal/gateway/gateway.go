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
	"net/url"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// Defaults of Config.
const (
	DefaultMaxConcurrentQueries = 4096
	DefaultMaxQueryBodySize     = 1 << 20
)

// workerQueryBodyLimit is the largest engine request that a worker accepts.
const workerQueryBodyLimit = 4 << 20

// Config configures a gateway.
type Config struct {
	// JoinToken may be empty if DataDirectory holds credentials.
	JoinToken string
	// DataDirectory stores the credentials and nothing else. Empty keeps them in memory.
	DataDirectory string
	// Schedulers, if not empty, replaces the token's addresses.
	Schedulers []string
	// ListenAddress is the host:port for clients. It also serves /healthz, /readyz and /metrics.
	ListenAddress string
	// Listener, if not nil, replaces ListenAddress. Run closes it.
	Listener net.Listener
	// MetricsAddress, if not empty, serves those three endpoints over plain HTTP.
	MetricsAddress string
	// TLSCertificateFile and TLSKeyFile are PEM files. Setting both selects HTTPS for clients.
	// A renewed pair takes effect without a restart.
	TLSCertificateFile, TLSKeyFile string
	// PublicURL is the prefix of chunk URLs, for a gateway behind a proxy. Empty
	// selects the scheme and host of each request.
	PublicURL string
	// MaxConcurrentQueries is the number of API requests above which one gets 429.
	// Zero selects DefaultMaxConcurrentQueries.
	MaxConcurrentQueries int
	// MaxQueryBodySize limits the body of a POST query, in bytes. Zero selects DefaultMaxQueryBodySize.
	MaxQueryBodySize int64
	// MaxIdleConnections limits the pool of connections to workers. Zero selects
	// router.DefaultMaxIdleConnections.
	MaxIdleConnections int
	// Profiling adds /debug/pprof/ to MetricsAddress; see httpserver.Monitoring.
	Profiling bool
	// Logger may be nil, for slog.Default.
	Logger *slog.Logger
}

// applyDefaults also validates the values.
func (c *Config) applyDefaults() error {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.MaxConcurrentQueries = cmp.Or(c.MaxConcurrentQueries, DefaultMaxConcurrentQueries)
	c.MaxQueryBodySize = cmp.Or(c.MaxQueryBodySize, DefaultMaxQueryBodySize)
	c.PublicURL = strings.TrimRight(c.PublicURL, "/")
	public, err := url.Parse(c.PublicURL)
	switch {
	case c.ListenAddress == "" && c.Listener == nil:
		return errors.New("the listen address is empty: expected HOST:PORT")
	case c.MaxConcurrentQueries < 0:
		return fmt.Errorf("invalid limit of %d concurrent queries: expected a positive number", c.MaxConcurrentQueries)
	case c.MaxQueryBodySize < 0 || c.MaxQueryBodySize > workerQueryBodyLimit:
		return fmt.Errorf("invalid query body limit of %d bytes: expected 1 to %d", c.MaxQueryBodySize, workerQueryBodyLimit)
	case (c.TLSCertificateFile == "") != (c.TLSKeyFile == ""):
		return fmt.Errorf("TLS needs both a certificate file and a key file, received %q and %q", c.TLSCertificateFile, c.TLSKeyFile)
	case c.PublicURL != "" && (err != nil || public.Host == "" || public.Scheme != "http" && public.Scheme != "https" || strings.ContainsAny(c.PublicURL, "?#")):
		return fmt.Errorf("invalid public URL %q: expected an http or https URL without a query, such as https://data.example.org", c.PublicURL)
	}
	return nil
}

// Run runs a gateway until ctx ends, and then returns nil. It listens at once,
// and answers 503 until a scheduler has confirmed a current snapshot.
func Run(ctx context.Context, config Config) error {
	if config.Listener != nil {
		defer config.Listener.Close()
	}
	if err := config.applyDefaults(); err != nil {
		return err
	}
	var clientTLS *tls.Config
	certificate := &certificateFiles{certificatePath: config.TLSCertificateFile, keyPath: config.TLSKeyFile}
	if config.TLSCertificateFile != "" {
		if _, err := certificate.loadCertificate(); err != nil {
			return err
		}
		clientTLS = certificate.newTLSConfig()
	}
	registry, gate := httpserver.NewRegistry(), admission.NewGate()
	chunkRouter, err := router.New(router.Config{
		JoinToken: config.JoinToken, DataDirectory: config.DataDirectory, Schedulers: config.Schedulers,
		MaxIdleConnections: config.MaxIdleConnections, Pacer: gate, Registerer: registry, Logger: config.Logger,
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
	monitoring := httpserver.Monitoring{Registry: registry, CheckReady: chunkRouter.CheckReady}
	handler := newServer(config, chunkRouter, gate, registry).buildHandler(monitoring)
	monitoring.Profiling = config.Profiling
	config.Logger.Info("listening for clients", "address", listener.Addr().String(), "tls", clientTLS != nil)

	group, ctx := errgroup.WithContext(ctx)
	if clientTLS != nil {
		group.Go(func() error { certificate.reloadPeriodically(ctx, config.Logger); return nil })
	}
	group.Go(func() error { return chunkRouter.Run(ctx) })
	group.Go(func() error { return monitoring.ListenAndServe(ctx, config.MetricsAddress) })
	// The gate outlives ctx, because queued requests are answered during the shutdown.
	gateCtx, stopGate := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error { return gate.Run(gateCtx) })
	group.Go(func() error {
		defer stopGate()
		return httpserver.Serve(ctx, listener, httpserver.Config{Handler: handler, TLS: clientTLS, FastPath: true, Logger: config.Logger})
	})
	return group.Wait()
}
