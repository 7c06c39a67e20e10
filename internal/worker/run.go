// Package worker runs a worker process: package workercore connected to a chunk
// store, a scheduler stream, the origin, a query server and a control socket.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/url"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// credentialsDirectory is inside the data directory.
const credentialsDirectory = "credentials"

// Config configures a worker.
type Config struct {
	// DataDirectory holds the chunks, the credentials and the control socket.
	DataDirectory string
	// MarkDirectory keeps the worker's vote across a restart; see package markdir. Empty keeps none.
	MarkDirectory string
	// JoinToken may be empty once DataDirectory has credentials.
	JoinToken string
	// Name follows "OPERATOR." in the name of a worker that joins with an invitation. Empty derives one from the machine.
	Name string
	// Schedulers, if not empty, replaces the addresses of the token.
	Schedulers []string
	// ListenAddress is the host:port of the query server.
	ListenAddress string
	// AdvertiseAddress is the host:port that other nodes dial. A host alone takes
	// the listener's port. The default is the listener's address or, for a wildcard, that of
	// the interface that leads to the schedulers.
	AdvertiseAddress string
	// Site names the worker's region, or is empty.
	Site string
	// Provider names its hosting provider or network, or is empty.
	Provider string
	// DownloadProxy is an HTTP proxy for all downloads, or nil.
	DownloadProxy *url.URL
	// MetricsAddress is the host:port of /healthz, /readyz and /metrics, or empty.
	MetricsAddress string
	// Profiling adds /debug/pprof/ to those endpoints.
	Profiling bool

	// Capacity, DownloadBudget and UploadLimit are those of Limits.
	Capacity       int64
	DownloadBudget float64
	UploadLimit    float64
	// QueryCapacity limits chunk reads per second. With zero there is no limit, and
	// the scheduler assumes the setting worker_query_capacity.
	QueryCapacity float64
	// EngineURL is the HTTP endpoint of a query engine, or empty.
	EngineURL string
	// AdoptDirectory holds chunk files to use in place of downloads, or is empty.
	AdoptDirectory string
	// ScrubRate is in bytes per second, and ScrubInterval is the pause before each
	// pass. Zero selects DefaultScrubRate and DefaultScrubInterval.
	ScrubRate     float64
	ScrubInterval time.Duration

	SoftwareVersion string
	// Logger may be nil, for slog.Default.
	Logger *slog.Logger

	mountPointHash uint64
	// guessAddress is nil unless AdvertiseAddress is its result.
	guessAddress func(context.Context) string
}

func (c Config) getLimits() Limits {
	return Limits{Capacity: c.Capacity, DownloadBudget: c.DownloadBudget, UploadLimit: c.UploadLimit}
}

func (c Config) validate() error {
	switch {
	case c.DataDirectory == "":
		return errors.New("a data directory is required")
	case c.ListenAddress == "":
		return errors.New("a listen address is required")
	case !(c.QueryCapacity >= 0) || math.IsInf(c.QueryCapacity, 0):
		return fmt.Errorf("invalid query capacity %g: expected a rate such as 400/s, or 0 for no limit", c.QueryCapacity)
	case c.ScrubInterval < 0:
		return fmt.Errorf("invalid scrub interval %s: expected a positive duration", c.ScrubInterval)
	}
	return c.getLimits().validate()
}

// Run runs a worker until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	for {
		err := openAndRun(ctx, config)
		var canRetry bool
		switch missing, isMissing := errors.AsType[missingDiskError](err); {
		case isMissing:
			config.Logger.Error("waiting for the data disk", "error", missing)
			canRetry = missing.waitForMount(ctx)
		case chunkstore.IsNoSpace(err):
			config.Logger.Error("cannot store the worker's identity; waiting for disk space", "error", err)
			canRetry = ctxtime.Sleep(ctx, startRetryInterval)
		default:
			return err
		}
		if !canRetry {
			return nil
		}
	}
}

// startRetryInterval is fixed, because a worker that has not joined has no settings.
const startRetryInterval = 2 * time.Second

func openAndRun(ctx context.Context, config Config) error {
	located, err := createAndLocateDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	config.mountPointHash = hashPath(located.mountPoint)
	// The store's lock comes first, so that a second process changes nothing.
	store, err := chunkstore.Open(config.DataDirectory)
	if err != nil {
		return err
	}
	defer store.Close()
	for _, err := range store.ListDiscarded() {
		config.Logger.Error("discarded a corrupt copy", "error", err)
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	if config.AdvertiseAddress, err = resolveAdvertiseAddress(config.AdvertiseAddress, listener.Addr()); err != nil {
		return err
	}
	credentials, err := pki.Obtain(ctx, pki.JoinConfig{
		Role: pki.RoleWorker, Token: config.JoinToken, Schedulers: config.Schedulers, Logger: config.Logger,
		Directory: filepath.Join(config.DataDirectory, credentialsDirectory),
		Name:      config.Name, DefaultName: deriveNameSuffix(config.DataDirectory), ClusterID: store.ClusterID(),
		AcceptJoin: func(response *pb.JoinResponse) error {
			if response.PreviousMountPointHash == nil || store.ClusterID() != "" {
				return nil
			}
			return located.acceptEmptyDirectory(response.GetPreviousMountPointHash(), config)
		},
	})
	if err == nil {
		if config.AdvertiseAddress == "" {
			config.guessAddress = func(ctx context.Context) string { return guessAdvertiseAddress(ctx, listener.Addr(), credentials) }
			config.AdvertiseAddress = config.guessAddress(ctx)
		}
		err = runWorker(ctx, config, store, credentials, listener)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func runWorker(ctx context.Context, config Config, store *chunkstore.Store, credentials *pki.Credentials, listener net.Listener) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	group, ctx := errgroup.WithContext(ctx)
	w, err := newWorker(ctx, stop, config, store, credentials)
	if err != nil {
		return err
	}
	defer w.finishTasks()
	w.logger.Info("worker started", "address", config.AdvertiseAddress, "copies", len(store.ListCopies()), "limits", w.state.getState().Limits)

	roles := []pki.Role{pki.RoleGateway, pki.RoleScheduler, pki.RoleWorker}
	group.Go(func() error {
		return httpserver.Serve(ctx, w.tunnels.WrapListener(listener), httpserver.Config{
			Handler: credentials.Require(w.queryServer, roles...), TLS: credentials.ServerTLS(roles...), FastPath: true, Logger: w.logger,
			Configure: w.configureProtocols,
		})
	})
	group.Go(func() error {
		monitoring := httpserver.Monitoring{Registry: w.newRegistry(), CheckReady: w.checkReady, Profiling: config.Profiling}
		return monitoring.ListenAndServe(ctx, config.MetricsAddress)
	})
	group.Go(w.serveControl)
	w.startTask(func() { w.stream.Run(ctx) })
	w.startTask(func() { credentials.RunRenewal(ctx, w.logger) })
	w.startTask(func() {
		store.Scrub(ctx, cmp.Or(config.ScrubRate, DefaultScrubRate), cmp.Or(config.ScrubInterval, DefaultScrubInterval), w.reportCorruption)
	})
	w.startTask(func() { w.tunnels.Run(ctx) })
	w.startTask(w.monitorDisk)
	w.startTask(w.monitorSpace)
	w.startTask(w.inspectCopies)
	w.startTask(w.saveStateChanges)
	w.startTask(w.buildMissingTrees)
	w.startTask(w.replaceEndangeredLinks)
	if config.guessAddress != nil {
		w.startTask(w.monitorAddress)
	}
	if w.adopter != nil {
		w.startTask(w.offerLocalFiles)
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}
