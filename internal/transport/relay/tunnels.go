package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxTunnelStreams limits the connections that one relay can make to a worker.
	maxTunnelStreams = 1024
	// A relay that fails is dialed again after heartbeat_interval / minRedialDivisor, doubled up to maxRedialDoublings times.
	minRedialDivisor   = 16
	maxRedialDoublings = 8
	// An unneeded tunnel that no snapshot routes to stays open for repair_delay / drainDivisor, so that its reads can end.
	drainDivisor = 4
)

// Tunnels keeps a worker's tunnels. It is safe for concurrent use.
type Tunnels struct {
	node Node
	site string
	// onChange follows each change of ListAddresses.
	onChange func()
	accepted chan net.Conn
	wakeups  chan struct{}

	mutex     sync.Mutex
	route     *pb.WorkerRoute
	directory []*pb.Relay
	byAddress map[string]*tunnel
	// addresses is the result of ListAddresses.
	addresses []string
	lastError error
}

type tunnel struct {
	relay *pb.Relay
	// stop is not nil while the relay is being dialed or is connected.
	stop                        context.CancelFunc
	isConnected                 bool
	dialedAt, retryAt, neededAt time.Time
	failureCount                int
	// retainedUntil is a retention after the relay was last in the route. Until then, a query can use a snapshot that names it.
	retainedUntil time.Time
}

// NewTunnels returns a set that is empty until Run and SetRoute are called.
func NewTunnels(node Node, site string, onChange func()) *Tunnels {
	return &Tunnels{node: node, site: site, onChange: onChange, accepted: make(chan net.Conn), wakeups: make(chan struct{}, 1), byAddress: map[string]*tunnel{}}
}

// SetRoute takes the committed route, which is nil if the worker needs no tunnel.
func (t *Tunnels) SetRoute(route *pb.WorkerRoute) { t.updateState(func() { t.route = route }) }

// SetRelays takes the cluster's relays.
func (t *Tunnels) SetRelays(relays []*pb.Relay) { t.updateState(func() { t.directory = relays }) }

func (t *Tunnels) updateState(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	select {
	case t.wakeups <- struct{}{}:
	default:
	}
}

// ListAddresses returns pb.WorkerReport.Tunnels, which must not be modified.
func (t *Tunnels) ListAddresses() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addresses
}

// GetLastError returns why the last tunnel failed, or nil.
func (t *Tunnels) GetLastError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastError
}

// Run keeps the tunnels until ctx ends.
func (t *Tunnels) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for ctx.Err() == nil {
		hasChanged, delay := t.reconcileTunnels(ctx, &tasks, time.Now())
		if hasChanged {
			t.onChange()
		}
		select {
		case <-ctx.Done():
		case <-t.wakeups:
		case <-time.After(delay):
		}
	}
}

// listCandidates ends with the route's relays that the directory has lost. They may only be cut off from
// the schedulers, but must not displace one that the schedulers and all gateways reach.
func (t *Tunnels) listCandidates() (candidates []*pb.Relay) {
	if t.route == nil {
		return nil
	}
	for _, relays := range [][]*pb.Relay{t.directory, t.route.GetRelays()} {
		for _, relay := range nodeprotocol.RankRelays(t.node.Credentials.Identity().Name, t.site, relays) {
			if nodeprotocol.FindRelay(candidates, relay.GetAddress()) == nil && !t.node.Credentials.IsRevoked(relay.GetName()) {
				candidates = append(candidates, relay)
			}
		}
	}
	return candidates
}

// reconcileTunnels keeps the first candidates that work, and those of the present and the retained
// routes: other nodes know no others while the schedulers are down. It returns the time until it is next due.
func (t *Tunnels) reconcileTunnels(ctx context.Context, tasks *sync.WaitGroup, now time.Time) (hasChanged bool, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.node.GetSettings()
	stagger := current.HeartbeatInterval / 2
	if delay = current.HeartbeatInterval; t.route == nil && len(t.byAddress) == 0 {
		delay = time.Hour
	}
	var addresses []string
	expectedCount := 0
	for _, relay := range t.listCandidates() {
		isRouted := nodeprotocol.FindRelay(t.route.GetRelays(), relay.GetAddress()) != nil
		entry := t.byAddress[relay.GetAddress()]
		if expectedCount >= nodeprotocol.TunnelCount && !isRouted && (entry == nil || !entry.isConnected || len(addresses) == nodeprotocol.TunnelCount) {
			continue
		}
		if entry == nil {
			entry = &tunnel{}
			t.byAddress[relay.GetAddress()] = entry
		}
		entry.neededAt = now
		if isRouted {
			entry.retryAt = now.Add(min(entry.retryAt.Sub(now), stagger))
			if until := now.Add(current.Retention()); until.After(entry.retainedUntil) {
				entry.retainedUntil = until
			}
		}
		if entry.stop == nil && !now.Before(entry.retryAt) {
			t.startTunnel(ctx, tasks, entry, relay)
		}
		switch {
		case entry.isConnected:
			if expectedCount++; len(addresses) < nodeprotocol.TunnelCount {
				addresses = append(addresses, relay.GetAddress())
			}
		case entry.stop == nil:
			delay = min(delay, entry.retryAt.Sub(now))
		case entry.failureCount == 0 && now.Sub(entry.dialedAt) < stagger:
			expectedCount, delay = expectedCount+1, min(delay, stagger-now.Sub(entry.dialedAt))
		}
	}
	for address, entry := range t.byAddress {
		isRetained := now.Before(entry.retainedUntil)
		switch {
		case !isRetained && now.Sub(entry.neededAt) > current.RepairDelay/drainDivisor || t.node.Credentials.IsRevoked(entry.relay.GetName()):
			if delete(t.byAddress, address); entry.stop != nil {
				entry.stop()
			}
		case isRetained && entry.stop == nil && !now.Before(entry.retryAt):
			t.startTunnel(ctx, tasks, entry, entry.relay)
		}
	}
	hasChanged, t.addresses = !slices.Equal(addresses, t.addresses), addresses
	return hasChanged, delay
}

// startTunnel requires the mutex.
func (t *Tunnels) startTunnel(ctx context.Context, tasks *sync.WaitGroup, entry *tunnel, relay *pb.Relay) {
	ctx, stop := context.WithCancel(ctx)
	entry.relay, entry.stop, entry.dialedAt = relay, stop, time.Now()
	tasks.Go(func() {
		defer stop()
		err := t.runTunnel(ctx, entry, relay)
		t.updateState(func() {
			interval := t.node.GetSettings().HeartbeatInterval
			if entry.isConnected && time.Since(entry.dialedAt) > interval {
				entry.failureCount, entry.retryAt = 0, time.Now()
			} else {
				backoff := interval / minRedialDivisor << min(entry.failureCount, maxRedialDoublings)
				entry.failureCount, entry.retryAt = entry.failureCount+1, time.Now().Add(backoff/2+rand.N(backoff/2+1))
			}
			entry.stop, entry.isConnected, t.lastError = nil, false, fmt.Errorf("relay %s at %s: %w", relay.GetName(), relay.GetAddress(), err)
		})
	})
}

// runTunnel returns why the tunnel has ended.
func (t *Tunnels) runTunnel(ctx context.Context, entry *tunnel, relay *pb.Relay) error {
	secured, err := t.node.dialRelay(ctx, relay, tunnelProtocol)
	if err != nil {
		return err
	}
	link := &tunnelConn{sessionConn: sessionConn{secured}}
	socket.LimitUnsentBytes(link.getSocket().Conn, maxUnsentSize)
	socket.PreferBBR(link.getSocket().Conn)
	session, err := yamux.Client(link, t.node.newSessionConfig(requestWindow, maxTunnelStreams), nil)
	if err != nil {
		return err
	}
	defer session.Close()
	context.AfterFunc(ctx, func() { _ = session.Close() })
	// In TLS 1.3, a client learns only from its first read that it is refused.
	if _, err := session.Ping(); err != nil {
		return err
	}
	t.updateState(func() { entry.isConnected = true })
	return t.acceptStreams(ctx, session, link)
}

func (t *Tunnels) acceptStreams(ctx context.Context, session *yamux.Session, link *tunnelConn) error {
	for {
		accepted, err := session.AcceptStream()
		if err != nil {
			return err
		}
		connection := link.wrapStream(accepted)
		_, _ = connection.Write(appendText(nil, "")) // The first read reports a failure.
		select {
		case t.accepted <- connection:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
