// Package origin is the access to the durable source of chunks.
//
//   - Set is the scheduler's side: which URLs a change may name, their presigned
//     form, and where publishers upload.
//   - Client is the worker's side: ranged reads with classified errors.
//   - ArchiveStore holds the objects of the catalog's archive.
//   - Run is the embedded file origin.
package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// stallTimeout ends a transfer whose client neither sends nor receives.
const stallTimeout = time.Minute

// firstPollTimeout bounds the wait for the names that were revoked while the origin was stopped.
const firstPollTimeout = 5 * time.Second

// Config describes a file origin.
type Config struct {
	// DataDirectory holds credentials/ and objects/. Every regular file below
	// objects/ is served at its relative path.
	DataDirectory string
	ListenAddress string
	// MetricsAddress may be empty, for no monitoring endpoints.
	MetricsAddress string
	// Profiling adds /debug/pprof/ to the monitoring endpoints.
	Profiling bool
	// JoinToken may be empty once the directory holds credentials.
	JoinToken string
	// Schedulers, if not empty, replaces the token's addresses.
	Schedulers []string
	// PlainHTTP serves without TLS and without joining: everyone who reaches the
	// port can read, add and delete objects. It is off by default; turn it on only on a
	// trusted network, for clients that have no cluster certificate.
	PlainHTTP bool
	// Logger may be nil, for slog.Default.
	Logger *slog.Logger
}

// Run serves a file origin until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	switch {
	case config.DataDirectory == "" || config.ListenAddress == "":
		return errors.New("a file origin needs a data directory and a listen address")
	case config.PlainHTTP && config.JoinToken != "":
		return errors.New("a file origin takes either a join token or plain HTTP, not both")
	}
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(config.DataDirectory, "lock"))
	if locked, err := lock.TryLock(); err != nil {
		return fmt.Errorf("lock data directory %s: %w", config.DataDirectory, err)
	} else if !locked {
		return fmt.Errorf("data directory %s is in use by another process", config.DataDirectory)
	}
	defer lock.Close()
	store, err := openObjectStore(config.DataDirectory)
	if err != nil {
		return fmt.Errorf("open data directory %s: %w", config.DataDirectory, err)
	}
	defer store.close()
	if err := serve(ctx, config, store); ctx.Err() == nil {
		return err
	}
	return nil
}

func serve(ctx context.Context, config Config, store *objectStore) error {
	logger := cmp.Or(config.Logger, slog.Default())
	registry := httpserver.NewRegistry()
	root := filepath.Join(config.DataDirectory, objectsDirectory)
	archives := &reservedStore{ArchiveStore: NewDirectoryStore(root), root: root, reservePath: filepath.Join(config.DataDirectory, reserveFileName)}
	_ = archives.fillReserve() // A full origin still serves reads, and each upload tries again.
	handler := &objectHandler{store: store, archives: archives, logger: logger}
	server := httpserver.Config{Handler: httpserver.LimitStalls(stallTimeout, handler), Logger: logger}
	if !config.PlainHTTP {
		credentials, err := pki.Obtain(ctx, pki.JoinConfig{
			Role:       pki.RoleOrigin,
			Token:      config.JoinToken,
			Directory:  filepath.Join(config.DataDirectory, "credentials"),
			Schedulers: config.Schedulers,
			Logger:     logger,
		})
		if err != nil {
			return err
		}
		registry.MustRegister(credentials.Collector())
		handler.credentials = credentials
		if handler.revocations, err = pki.NewRevocationPoller(credentials); err != nil {
			return err
		}
		pollCtx, cancel := context.WithTimeout(ctx, firstPollTimeout)
		_ = handler.revocations.Poll(pollCtx) // Reads need no scheduler, and Run logs a failure that lasts.
		cancel()
		server.TLS = credentials.ServerTLS()
		server.Handler = credentials.Require(server.Handler, pki.RoleWorker, pki.RoleScheduler, pki.RolePublisher, pki.RoleAdmin)
	}
	server.Handler = countRequests(registry, server.Handler)
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	logger.Info("serving the file origin", "address", listener.Addr().String(), "mutual_tls", !config.PlainHTTP)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return httpserver.Serve(ctx, listener, server) })
	group.Go(func() error {
		return httpserver.Monitoring{Registry: registry, Profiling: config.Profiling}.ListenAndServe(ctx, config.MetricsAddress)
	})
	if !config.PlainHTTP {
		group.Go(func() error { handler.credentials.RunRenewal(ctx, logger); return nil })
		group.Go(func() error {
			handler.credentials.PollClocks(ctx, handler.credentials.SchedulerList().GetAll)
			return nil
		})
		group.Go(func() error { handler.revocations.Run(ctx, settings.Default().HeartbeatInterval, logger); return nil })
	}
	return group.Wait()
}
