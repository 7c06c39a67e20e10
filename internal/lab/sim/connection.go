package sim

import (
	"slices"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has the handshakes and TCP's slow start of a worker's downloads.

const (
	// handshakeRoundTrips counts TCP and TLS 1.3.
	handshakeRoundTrips = 2
	// initialWindow is that of RFC 6928.
	initialWindow = 10 * packetSize
	// S3 closes an idle connection after originIdleTimeout, and a worker after peerIdleTimeout.
	originIdleTimeout, peerIdleTimeout = 20 * time.Second, 30 * time.Second
	// A simulated range stands for the concurrent ranges of a real worker, which spreads the
	// budget of a cycle, or a shorter transfer, over up to connectionsPerBudget connections, with at least minConnectionShare bytes each.
	connectionsPerBudget = 16
	minConnectionShare   = 256 << 10
)

// connectionPool holds a worker's connections to one source.
type connectionPool struct {
	connectionCount   int64
	readyAt, closesAt time.Duration
	// window is the congestion window of each connection, in bytes.
	window int64
}

// pooledConnections lets a search read no pool but the one that it finds.
type pooledConnections struct {
	// peer is nil for the origin.
	peer *workerProcess
	pool *connectionPool
}

func (p *workerProcess) getPool(peer *workerProcess) *connectionPool {
	isClosed := func(entry pooledConnections) bool { return entry.pool.closesAt <= p.s.now }
	for _, entry := range slices.Backward(p.pools) {
		if entry.peer == peer && !isClosed(entry) {
			return entry.pool
		}
	}
	if len(p.pools) == cap(p.pools) {
		p.pools = slices.DeleteFunc(p.pools, isClosed)
	}
	pool := &connectionPool{}
	p.pools = append(p.pools, pooledConnections{peer, pool})
	return pool
}

// openConnections sets t.pool, and returns the delay until it can carry the request.
func (t *transfer) openConnections() time.Duration {
	p, now := t.process, t.process.s.now
	t.pool = p.getPool(t.peer)
	transferSize := t.request.Order.Chunk.Size
	if t.request.Source == pb.TransferSource_TRANSFER_SOURCE_PATCH {
		transferSize = t.request.Order.Chunk.Patch.Size
	}
	share := max(minConnectionShare, min(transferSize, int64(p.host.Class.DownloadBudget*p.s.settings.Cycle.Seconds()))/connectionsPerBudget)
	t.connectionCount = max(1, (t.request.Length+share/2)/share)
	// A range that lacks only a few connections is hardly slower.
	if t.connectionCount >= 2*t.pool.connectionCount {
		t.pool.connectionCount, t.pool.window, t.pool.readyAt = t.connectionCount, initialWindow, now+handshakeRoundTrips*t.roundTrip
	}
	t.window, t.pool.closesAt = t.pool.window, now+originIdleTimeout
	if t.peer != nil {
		t.pool.closesAt = now + peerIdleTimeout
	}
	p.resumeAt = min(p.resumeAt, t.pool.readyAt+p.s.settings.Cycle)
	return max(now, t.pool.readyAt, p.resumeAt) - now
}

// takeFlight returns how many of byteCount bytes the source sends in this round trip.
func (t *transfer) takeFlight(byteCount int64) int64 {
	flight := min(byteCount, t.connectionCount*t.window)
	t.window = max(t.window, 2*flight/t.connectionCount)
	return flight
}

// releaseConnections keeps the window of a complete response. An interrupted one closes its connections.
func (t *transfer) releaseConnections(isInterrupted bool) {
	switch {
	case t.pool == nil:
	case isInterrupted:
		t.pool.connectionCount = max(0, t.pool.connectionCount-t.connectionCount)
	default:
		t.pool.window = max(t.pool.window, t.window)
	}
}
