// Package scheduler runs one of a cluster's three schedulers. It connects package
// schedulercore, which makes every decision, to Raft, to the streams of workers
// and gateways, and to the API that docs/scheduler-api.md describes.
//
// One mutex serializes the core's events with the reads of the API. The core's
// actions only enqueue work, so no client, peer or disk can delay a cycle.
package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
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
	// Logger may be nil, for slog.Default.
	Logger *slog.Logger

	// foundedHistoryID is that of consensus.Config.
	foundedHistoryID string
}

// server is a running scheduler. It implements schedulercore.Output.
type server struct {
	driver
	conversion conversion
	served     servedCollector

	name           string
	memberNames    []string
	logger         *slog.Logger
	credentials    *pki.Credentials
	origins        *origin.Set
	originClient   *origin.Client
	archiveLocator *archive.Locator
	workerDialer   workerdial.Dialer
	// isProbingOrigin admits one run of observeOriginFailure at a time.
	isProbingOrigin atomic.Bool
	hashingPeer     atomic.Pointer[peerPreference]
	node            *consensus.Node
	router          leaderRouter
	metrics         *metrics
	events          chan event
	transfers       transferTable
	submissions     submissionGroup
	authorLocks     authorLocks
	reportLimiters  reportLimiters

	// settings and isInitialized follow the committed state.
	settings      atomic.Pointer[settings.Settings]
	isInitialized atomic.Bool
	// hasConflict means that the log lacks commits, or that this scheduler has sealed its history.
	hasConflict   atomic.Bool
	dataDirectory string

	// clientGate admits the handshakes of all but workers and peers.
	workerGate, clientGate              *handshakeGate
	recoveryHandshakes, backgroundReads *rate.Limiter
	// hasRefusedWorker is passed to the core at its next tick.
	hasRefusedWorker atomic.Bool

	handshakeSlots, workerHandshakeSlots, pageSlots, probeSlots, backgroundProbeSlots, scanSlots, restoreSlots *semaphore.Weighted

	// ctx ends at shutdown, and with it every task.
	ctx     context.Context
	tasks   sync.WaitGroup
	schemas *schemaCache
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
		} else if !errors.Is(err, consensus.ErrReverted) {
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
	forwarder := s.newForwarder()
	if err := forwarder.RegisterMetrics(s.metrics.registry); err != nil {
		return err
	}
	if err := s.openConsensus(config, listener.Addr().String()); err != nil {
		return err
	}
	monitoring := httpserver.Monitoring{Registry: s.metrics.registry, CheckReady: s.checkProcessReady, Profiling: config.Profiling}
	s.logger.Info("scheduler started", "address", listener.Addr().String())
	s.tasks.Go(func() { s.runTimers(ctx) })
	s.tasks.Go(func() { s.storeArchiveReference(ctx) })
	s.tasks.Go(func() { s.watchLeader(ctx) })
	s.tasks.Go(func() { s.writeEvents(ctx) })
	s.tasks.Go(func() { s.origins.SynchronizeClocks(ctx) })
	s.tasks.Go(func() { s.credentials.RunRenewal(ctx, s.logger) })
	s.tasks.Go(func() { s.pollPeerClocks(ctx, config.Peers) })
	group.Go(func() error { return s.runConversion(ctx) })
	group.Go(func() error { return monitoring.ListenAndServe(ctx, config.MetricsAddress) })
	group.Go(func() error {
		serverTLS := s.credentials.PublicServerTLS()
		serverTLS.GetConfigForClient = s.admitHandshake
		return httpserver.Serve(ctx, &throttledListener{Listener: listener}, httpserver.Config{
			Handler: s.announceCommitDelay(s.newHandler(monitoring)), TLS: serverTLS, Logger: s.logger,
			GetShutdownTimeout: s.getShutdownTimeout, Configure: forwarder.Register,
		})
	})
	group.Go(func() error {
		// Closing the node first ends the calls that wait for a commit.
		select {
		case <-ctx.Done():
			return s.node.Close()
		case err := <-s.node.Failed():
			return errors.Join(err, s.node.Close())
		}
	})
	err = group.Wait()
	s.tasks.Wait()
	return err
}

func newServer(ctx context.Context, config Config) (*server, error) {
	initial, err := settings.Default().With(config.InitialSettings)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.Load(config.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	identity := credentials.Identity()
	if identity.Role != pki.RoleScheduler {
		return nil, fmt.Errorf("the credentials in %s are those of %s, expected a scheduler", config.CredentialsDirectory, identity)
	}
	origins, err := origin.NewSet(origin.SetConfig{URLs: config.Origins, S3: config.S3, Credentials: credentials})
	if err != nil {
		return nil, err
	}
	archiveLocator, err := archive.NewLocator(config.Archive, origins, credentials)
	if err != nil {
		return nil, err
	}
	s := &server{
		dataDirectory:        config.DataDirectory,
		name:                 identity.Name,
		logger:               cmp.Or(config.Logger, slog.Default()),
		credentials:          credentials,
		origins:              origins,
		archiveLocator:       archiveLocator,
		originClient:         origin.NewClient(credentials, "chunksched-scheduler"),
		backgroundReads:      rate.NewLimiter(backgroundBytesPerSecond, objectBufferBytes),
		schemas:              newSchemaCache(),
		events:               make(chan event, maxQueuedEvents),
		pageSlots:            semaphore.NewWeighted(int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxPageSlots))),
		handshakeSlots:       semaphore.NewWeighted(int64(handshakeSlotsPerCore * runtime.GOMAXPROCS(0))),
		workerHandshakeSlots: semaphore.NewWeighted(int64(handshakeSlotsPerCore * runtime.GOMAXPROCS(0))),
		recoveryHandshakes:   rate.NewLimiter(recoveryHandshakesPerSecond, recoveryHandshakeBurst),
		backgroundProbeSlots: semaphore.NewWeighted(maxBackgroundProbes),
		probeSlots:           semaphore.NewWeighted(maxConcurrentProbes),
		scanSlots:            semaphore.NewWeighted(1),
		restoreSlots:         semaphore.NewWeighted(1),
		reportLimiters:       newReportLimiters(),
		ctx:                  ctx,
	}
	s.workerGate, s.clientGate = newHandshakeGate(s.waitForWorkerEvents), newHandshakeGate(func() {})
	s.settings.Store(&initial)
	s.metrics = newMetrics(s)
	s.startTime, s.timer = time.Now(), time.NewTimer(0)
	s.streams = map[schedulercore.StreamID]*outbox{}
	s.machine = schedulercore.NewMachine(placement.New())
	s.core = schedulercore.New(schedulercore.Config{
		OnLostCommits: func() { s.handleArchiveConflict(errors.New("nodes have applied commits that the log lacks")) },
		Session:       newRandomID(), ClusterID: rand.Text(), InitialSettings: initial, ReadWallClock: s.readMedianClock,
	}, s.machine, s, 0)
	return s, nil
}

func (s *server) openConsensus(config Config, listenAddress string) (err error) {
	peers := maps.Clone(config.Peers)
	delete(peers, s.name)
	// The mutex keeps the node's callbacks from running before s.node is set.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.node, err = consensus.Open(consensus.Config{
		Name:             s.name,
		AdvertiseAddress: cmp.Or(config.AdvertiseAddress, config.Peers[s.name], listenAddress),
		Peers:            peers,
		Directory:        config.DataDirectory,
		MarkDirectory:    consensus.GetDefaultMarkDirectory(),
		StateMachine:     stateMachine{s},
		CommandVersion:   placement.CommandVersion,
		Dial: func(ctx context.Context, name, address string) (net.Conn, error) {
			return (&tls.Dialer{Config: s.credentials.ClientTLS(pki.RoleScheduler, name)}).DialContext(ctx, "tcp", address)
		},
		GetPeerName: func(request *http.Request) (string, error) {
			identity, err := s.credentials.Authorize(request.TLS, pki.RoleScheduler)
			return identity.Name, err
		},
		ReadSeal:              s.readSeal,
		Recover:               s.recoverFromArchive,
		FoundedHistoryID:      config.foundedHistoryID,
		FetchDigest:           s.fetchLeaderDigest,
		MinPeerCommandVersion: migrate.MinPeerCommandVersion,
		OnStoredCommand:       s.conversion.machine.AddStoredCommand,
		CheckCanLead:          s.checkConversion,
		OnLeadership:          s.filterLeadership,
		ProbeProposer:         func() { s.runEvent(func(time.Duration) {}) },
		HeartbeatInterval:     s.getSettings().HeartbeatInterval,
		Logger:                s.logger,
	})
	s.memberNames = append(slices.Collect(maps.Keys(peers)), s.name)
	s.credentials.SetSchedulerNames(s.memberNames)
	return err
}

// pollPeerClocks uses the same addresses as the consensus: the configured and the advertised ones.
func (s *server) pollPeerClocks(ctx context.Context, peers map[string]string) {
	s.credentials.PollClocks(ctx, func() []string {
		advertised := s.node.GetAdvertisedAddresses()
		addresses := slices.AppendSeq(advertised[:], maps.Values(peers))
		slices.Sort(addresses)
		return slices.Compact(addresses)
	})
}

// checkProcessReady also passes while this scheduler waits for the upgrade of the others, so that a rollout continues.
func (s *server) checkProcessReady() error {
	if s.ctx.Err() == nil && s.conversion.isPending.Load() && s.node.IsReady() {
		return s.checkConversion()
	}
	return s.checkReady()
}

func (s *server) checkReady() error {
	switch {
	case s.ctx.Err() != nil:
		return errors.New(errShuttingDown.Message())
	case s.conversion.isPending.Load():
		return fmt.Errorf("scheduler %q is not ready: %s", s.name, cmp.Or(s.node.DescribeProblem(), "it serves once two schedulers are upgraded, and one of them leads"))
	case s.hasConflict.Load():
		return fmt.Errorf("scheduler %q is not ready: its log is superseded, so it recovers from the archive", s.name)
	case !s.node.IsReady() || !s.isInitialized.Load():
		return fmt.Errorf("scheduler %q is not ready: %s", s.name, cmp.Or(s.node.DescribeProblem(), "it is recovering, and waits for the initialization of the cluster"))
	}
	return nil
}

// newRandomID is never zero.
func newRandomID() uint64 { return mathrand.Uint64() | 1 }
