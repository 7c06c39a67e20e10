// Package router lets a program act as a gateway of a chunksched cluster.
//
// A Router joins with a gateway token and subscribes to routing snapshots. Each
// query calls Pin, looks chunks up in the pinned snapshot, and opens them. The
// Reader of a chunk chooses a replica, hedges and fails over, also in
// mid-stream, and returns io.EOF only after the complete answer. It verifies bytes
// and rows against the chunk's root before it returns them. Queries share those
// through a cache, whose key is that root.
package router

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/routing/snapshotfile"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The routing state. Values of these types are shared, and must not be modified.
type (
	// Snapshot is the routing state after one commit. Its main methods are Number,
	// Datasets, Dataset, Lookup, Chunks, FindGap, Version and Worker.
	Snapshot = snapshot.Snapshot
	// Dataset is a dataset in one snapshot, with the fields Name, KeyField and Replicas.
	Dataset = snapshot.Dataset
	// Chunk is an immutable chunk version, with the fields Version, Start, End,
	// Size, Format, SHA256, Root, Replicas, VisibleFrom and ReplacedAt.
	Chunk = snapshot.Chunk
	// Worker is a worker in one snapshot, with the fields ID, Name, Address,
	// Operator, Site, Liveness and Quarantined.
	Worker = snapshot.Worker
)

// DefaultMaxIdleConnections keeps two connections to each of 3,000 workers, and some for bursts.
const DefaultMaxIdleConnections = 8192

// Config configures a Router.
type Config struct {
	// JoinToken is a token of the role gateway. It may be empty if DataDirectory holds credentials.
	JoinToken string
	// DataDirectory stores the credentials, the cluster ID and the snapshot. Empty keeps them in memory.
	DataDirectory string
	// Schedulers, if not empty, replaces the token's host:port addresses.
	Schedulers []string
	// MaxIdleConnections limits the pool of connections to all workers. Zero
	// selects DefaultMaxIdleConnections.
	MaxIdleConnections int
	// CacheSize limits the memory for verified blocks, in bytes. Zero selects DefaultCacheSize, and NoCache none.
	CacheSize int64
	// LongRowCacheSize, if greater, replaces CacheSize while queries share a row that a smaller cache cannot hold.
	LongRowCacheSize int64
	// CacheListenAddress, if not empty, makes the router share hot blocks with the gateways of its site, and is the
	// host:port on which it serves them. An empty host selects the interface that leads to the schedulers.
	CacheListenAddress string
	// ConnectsOnDemand saves the connections that a router otherwise opens ahead of its queries, and for which
	// CheckReady waits up to 5 s. It suits a program that makes few queries.
	ConnectsOnDemand bool
	// Site is the region of this gateway. Reads prefer the workers that have the same. It may be empty.
	Site string
	// RelayListenAddress, if not empty, is the host:port on which the router relays other nodes' connections to workers.
	RelayListenAddress string
	// RelayAdvertiseAddress is the host or host:port that those nodes dial. The default is the
	// listener's address or, for a wildcard, that of the interface that leads to the schedulers.
	RelayAdvertiseAddress string
	// Registerer, if not nil, receives the router's metrics.
	Registerer prometheus.Registerer
	// Logger may be nil, for slog.Default.
	Logger *slog.Logger
}

// Router follows a cluster's snapshots and reads chunks from its workers. It is
// safe for concurrent use.
type Router struct {
	config     Config
	logger     *slog.Logger
	startedAt  time.Time
	suspension *suspensionDetector
	selector   *gatewaycore.Selector
	pool       *workerclient.Pool
	// cache is nil for NoCache.
	cache   *blockcache.Cache
	sharing blockSharing
	metrics *metrics
	reads   readCounter
	served  servedCounter
	load    loadMeter
	// dialer is complete before the first view that has a snapshot.
	dialer workerdial.Dialer
	// relays is the last list in a heartbeat, or nil.
	relays      atomic.Pointer[pb.RelayList]
	relayServer atomic.Pointer[relay.Server]
	// detours has the dials through forwarders.
	detours workerdial.Backoff
	// pathChecks maps a worker's name to its *pathCheck. stalledPaths holds the names whose own paths have failed one.
	pathChecks, stalledPaths sync.Map
	// joinWatches holds the versions whose incomplete whole copies get test reads.
	joinWatches sync.Map
	workerIndex workerIndex
	// invalidProofLog limits the log messages that a worker can cause.
	invalidProofLog rate.Sometimes
	// isWarm means that CheckReady no longer waits for connections.
	isWarm atomic.Bool
	// published is the only state that a query reads from the control stream.
	published atomic.Pointer[publishedView]

	// mutex guards the fields below. No query takes it.
	mutex  sync.Mutex
	core   *gatewaycore.Core
	stream *controlstream.GatewayStream
	timer  *time.Timer
	// snapshotFile is nil without a data directory.
	snapshotFile *snapshotfile.File
	// These are the contents of clusterIDFile and positionFile.
	storedClusterID, storedPosition *storedValue
	// credentials and runCtx are set before the first view that has a snapshot.
	credentials *pki.Credentials
	runCtx      context.Context
	probes      sync.WaitGroup
}

type publishedView struct {
	gatewaycore.View
	// replaced is closed when a view with another snapshot is published.
	replaced chan struct{}
}

// New returns a router that connects once Run is called.
func New(config Config) (*Router, error) {
	if config.MaxIdleConnections < 0 {
		return nil, fmt.Errorf("invalid limit of %d idle connections: expected a positive number", config.MaxIdleConnections)
	}
	r := &Router{config: config, logger: cmp.Or(config.Logger, slog.Default()), startedAt: time.Now(), invalidProofLog: rate.Sometimes{Interval: time.Second}}
	if config.CacheSize >= 0 {
		r.cache = blockcache.New(cmp.Or(config.CacheSize, DefaultCacheSize))
		r.cache.LongRowCapacity = config.LongRowCacheSize
	}
	r.suspension = newSuspensionDetector(r.startedAt)
	var err error
	if r.storedClusterID, err = openStoredValue(config.DataDirectory, clusterIDFile); err != nil {
		return nil, err
	}
	if r.storedPosition, err = openStoredValue(config.DataDirectory, positionFile); err != nil {
		return nil, err
	}
	r.core = gatewaycore.New(gatewaycore.Config{
		Seed: rand.Uint64(), Site: config.Site,
		ClusterID: r.storedClusterID.getValue(), Position: []byte(r.storedPosition.getValue()),
	}, (*subscription)(r), 0)
	r.selector = r.core.Selector()
	r.published.Store(&publishedView{r.core.View(), make(chan struct{})})
	r.pool = workerclient.NewPool(cmp.Or(config.MaxIdleConnections, DefaultMaxIdleConnections), r.dialWorker)
	if r.metrics, err = r.newMetrics(); err != nil {
		return nil, err
	}
	return r, nil
}

// getTime returns the monotonic time that the core uses.
func (r *Router) getTime() time.Duration { return time.Since(r.startedAt) }

// Run joins the cluster and follows its snapshots until ctx ends, and then
// returns nil. It retries while schedulers are unreachable, and fails only if
// the token or the data directory is refused. Call it once.
func (r *Router) Run(ctx context.Context) error {
	relayListener, err := r.listenAsRelay()
	if err != nil {
		return err
	}
	if relayListener != nil {
		defer relayListener.Close()
	}
	credentials, err := pki.Obtain(ctx, pki.JoinConfig{
		Role: pki.RoleGateway, Token: r.config.JoinToken, Directory: r.config.DataDirectory,
		Schedulers: r.config.Schedulers, ClusterID: r.storedClusterID.getValue(), Logger: r.logger,
	})
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	var snapshotFile *snapshotfile.File
	var stored *Snapshot
	if r.config.DataDirectory != "" {
		snapshotFile, stored = snapshotfile.Open(r.config.DataDirectory)
	}
	credentials.SetRevoked(r.newRevocationCheck(stored))
	if r.config.Registerer != nil {
		if err := r.config.Registerer.Register(credentials.Collector()); err != nil {
			return fmt.Errorf("register the certificate metric: %w", err)
		}
	}
	client, err := controlstream.NewClient(credentials, r.logger)
	if err != nil {
		return err
	}
	stream := controlstream.NewGatewayStream(client, (*subscription)(r))
	var tasks sync.WaitGroup
	if err := r.startRelays(ctx, credentials, relayListener, &tasks); err != nil {
		return err
	}
	if err := r.startSharing(ctx, credentials, &tasks); err != nil {
		return err
	}
	r.mutex.Lock()
	if r.snapshotFile = snapshotFile; snapshotFile != nil {
		r.core.OfferSnapshot(stored)
		tasks.Go(func() { r.snapshotFile.Run(ctx, r.logger) })
	}
	r.credentials, r.runCtx, r.stream = credentials, ctx, stream
	r.timer = time.AfterFunc(0, (*subscription)(r).runTimers)
	r.mutex.Unlock()

	tasks.Go(func() { credentials.RunRenewal(ctx, r.logger) })
	tasks.Go(func() { r.reportServedBytes(ctx, client.ReportServedBytes) })
	tasks.Go(func() { r.storedClusterID.writeValues(ctx, r.logger) })
	tasks.Go(func() { r.storedPosition.writeValues(ctx, r.logger) })
	tasks.Go(func() { r.sweepConnections(ctx) })
	if !r.config.ConnectsOnDemand {
		tasks.Go(func() { r.warmConnections(ctx) })
	}
	stream.Run(ctx)
	tasks.Wait()

	r.mutex.Lock()
	r.timer.Stop()
	r.mutex.Unlock()
	r.probes.Wait()
	r.pool.Close()
	return nil
}

// CheckReady tells a load balancer whether to send queries. It fails with ErrNotReady or ErrStale.
func (r *Router) CheckReady() error {
	view := r.published.Load()
	switch {
	case view.Snapshot == nil:
		return errNoSnapshot
	case r.isStale(view.View, r.getTime()):
		return newStaleError(view.Snapshot)
	case !r.config.ConnectsOnDemand && !r.isWarm.Load():
		return fmt.Errorf("%w: it is connecting to the workers", ErrNotReady)
	}
	return nil
}

// ClusterID returns the ID of the router's cluster, or "" until Pin succeeds.
func (r *Router) ClusterID() string { return r.published.Load().ClusterID }

// WaitForSnapshot returns the router's snapshot as soon as it is ready and its
// number is at least minNumber. To follow snapshots, call it again with the
// result's number plus one. It fails only with the error of ctx.
func (r *Router) WaitForSnapshot(ctx context.Context, minNumber uint64) (*Snapshot, error) {
	for {
		view := r.published.Load()
		if view.Snapshot != nil && view.Snapshot.Number() >= minNumber {
			return view.Snapshot, nil
		}
		select {
		case <-view.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
