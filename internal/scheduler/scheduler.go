// Package scheduler runs one of a cluster's three schedulers. It only connects its subpackages:
//
//   - catalog and placement are the replicated state, and checkpoint is its encoding.
//   - schedulercore, objectcore, planner and quarantine make every decision, without I/O. driver runs them on consensus, the Raft node.
//   - liveness and streams hold the core's verdicts on workers, and its records of the nodes' streams.
//   - apiserver, nodeserver, usageserver, dashboard and gauges answer requests, within the limits of handshake and calllimit.
//   - objectcheck, workercheck, reports and archiver execute the core's actions.
//   - recovery continues from the archive or from a backup, and conversion from the log of an earlier release.
package scheduler

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/handshake"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// Config describes one scheduler.
type Config struct {
	// DataDirectory holds the Raft log and the checkpoints.
	DataDirectory string
	// CredentialsDirectory is this scheduler's directory from `init`. It names the scheduler.
	CredentialsDirectory string
	// ListenAddress is the host:port of the cluster port.
	ListenAddress string
	// AdvertiseAddress is where the other schedulers reach this one. The default
	// is its own entry in Peers, or else the listener's address.
	AdvertiseAddress string
	// MetricsAddress may be empty, for no plain HTTP monitoring endpoints.
	MetricsAddress string
	// Profiling adds /debug/pprof/ to the endpoints at MetricsAddress.
	Profiling bool
	// Peers maps the names of the other two schedulers to their addresses. It may
	// have an entry for this scheduler too, so that all three can share one list.
	Peers map[string]string
	// Origins are the URL prefixes that chunks may come from; see origin.SetConfig.
	Origins []string
	// Archive is the URL below which the catalog is archived. The default is the first writable origin.
	Archive string
	S3      origin.S3Config
	// InitialSettings, in the syntax of `config set`, apply if the cluster is new.
	InitialSettings map[string]string
	// ForcesUpgrade converts the state of an earlier release even if under two thirds of its workers are upgraded.
	ForcesUpgrade bool
	// Logger may be nil, for slog.Default.
	Logger *slog.Logger

	// foundedHistoryID is that of consensus.Config.
	foundedHistoryID string
}

// Run runs a scheduler until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	return Serve(ctx, func() (net.Listener, error) { return net.Listen("tcp", config.ListenAddress) }, config)
}

// Serve is Run on the listeners of openListener, which it closes. It needs a new one whenever it sets its log aside.
func Serve(ctx context.Context, openListener func() (net.Listener, error), config Config) error {
	for ctx.Err() == nil {
		listener, err := openListener()
		if err != nil {
			return err
		}
		err = serveHistory(ctx, listener, config)
		config.foundedHistoryID = ""
		if sealed, isSealed := errors.AsType[*consensus.SealedError](err); isSealed {
			config.foundedHistoryID = sealed.FoundedHistoryID
		} else if !errors.Is(err, consensus.ErrRewound) {
			return err
		}
		cmp.Or(config.Logger, slog.Default()).Warn("starting again", "cause", err)
	}
	return nil
}

func serveHistory(ctx context.Context, listener net.Listener, config Config) error {
	defer listener.Close()
	group, ctx := errgroup.WithContext(ctx)
	s, err := newServer(ctx, config)
	if err != nil {
		return err
	}
	if err := s.openConsensus(config, listener.Addr().String()); err != nil {
		return err
	}
	monitoring := httpserver.Monitoring{Registry: s.process.Registry, CheckReady: s.checkReady, Profiling: config.Profiling}
	s.process.Logger.Info("scheduler started", "address", listener.Addr().String())
	s.process.Go(func() { s.driver.RunTimers(ctx) })
	s.process.Go(func() { s.recovery.StoreArchiveReference(ctx) })
	s.process.Go(func() { s.recovery.StoreFormerClusterID(ctx) })
	s.process.Go(func() { s.recovery.StorePosition(ctx) })
	s.process.Go(func() { s.reports.WatchLeader(ctx) })
	s.process.Go(func() { s.driver.WriteLogRecords(ctx) })
	s.process.Go(func() { s.origins.SynchronizeClocks(ctx) })
	s.process.Go(func() {
		s.origins.WatchAvailability(ctx, func() bool {
			leader, _ := s.process.Node.GetLeader()
			return leader == s.process.Name
		})
	})
	s.process.Go(func() { s.process.Credentials.RunRenewal(ctx, s.process.Logger) })
	s.process.Go(func() { s.pollPeerClocks(ctx, config.Peers) })
	group.Go(func() error { return s.converter.Run(ctx) })
	group.Go(func() error { return monitoring.ListenAndServe(ctx, config.MetricsAddress) })
	group.Go(func() error {
		serverTLS := s.process.Credentials.PublicServerTLS()
		serverTLS.GetConfigForClient = s.handshakes.WaitForHandshakeSlot
		return httpserver.Serve(ctx, handshake.WrapListener(listener), httpserver.Config{
			Handler: s.announceCommitDelay(s.newHandler(monitoring)), TLS: serverTLS, Logger: s.process.Logger,
			GetShutdownTimeout: s.getShutdownTimeout, Configure: s.readForwarder.Register,
		})
	})
	group.Go(func() error {
		// Closing the node first ends the calls that wait for a commit.
		select {
		case <-ctx.Done():
			return s.process.Node.Close()
		case err := <-s.process.Node.Failed():
			return errors.Join(err, s.process.Node.Close())
		}
	})
	err = group.Wait()
	s.process.Wait()
	return err
}

// getShutdownTimeout is short before a restart within the process, because HTTP/2 waits a second for each idle peer.
func (s *server) getShutdownTimeout() time.Duration {
	const sealedShutdownTimeout = 200 * time.Millisecond
	if _, isSealed := errors.AsType[*consensus.SealedError](context.Cause(s.process.Context)); isSealed {
		return sealedShutdownTimeout
	}
	return httpserver.DefaultShutdownTimeout
}
