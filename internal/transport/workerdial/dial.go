// Package workerdial opens every connection to a worker: for reads, peer copies, probes and audits.
//
// It returns an unauthenticated byte stream. The caller runs TLS over it.
package workerdial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// stagger is the time after which the next path is tried beside a silent one.
const stagger = 250 * time.Millisecond

// forwardedLinkTimeout leaves a read the time for another detour within its attempt timeout.
const forwardedLinkTimeout = 8 * time.Second

// forwardedDialTimeout allows for one lost packet. Other callers wait for that dial.
const forwardedDialTimeout = 3 * time.Second

// forwardedBackoff is short, because each caller has a backoff of its own.
var forwardedBackoff = BackoffPolicy{InitialDelay: 100 * time.Millisecond, MaxDoublings: 3}

// ErrNoPath means that a target has neither an address nor a relay.
var ErrNoPath = errors.New("it has no address that other nodes can dial")

// Target identifies a worker, and the paths to it in the order in which they are tried.
type Target struct {
	// Name is that of its certificate.
	Name string
	// Address is the host:port that it advertises. It is not dialed if it is empty or a relayed address.
	Address string
	// Relays are those to which it has tunnels.
	Relays []*pb.Relay
	// Forwarders are asked to dial it themselves. One without a name is a scheduler.
	Forwarders []*pb.Relay
}

// NewTarget returns the target of a snapshot's entry.
func NewTarget(worker *pb.RoutingWorker) Target {
	return Target{Name: worker.GetName(), Address: worker.GetAddress(), Relays: worker.GetRelays()}
}

// Dialer is safe for concurrent use. Its zero value dials only addresses.
type Dialer struct {
	Client *relay.Client
	// Site selects the relays to try first.
	Site string
	// Local, if not nil, is this process's own relay, at LocalAddress.
	Local        *relay.Server
	LocalAddress string

	// forwarded has the dials of DialForCaller.
	forwarded Backoff
}

type path func(ctx context.Context) (net.Conn, error)

// Dial connects to target over the first path that works. ctx limits only the dial.
func (d *Dialer) Dial(ctx context.Context, target Target) (net.Conn, error) {
	paths := d.listPaths(target)
	switch len(paths) {
	case 0:
		return nil, ErrNoPath
	case 1:
		return paths[0](ctx)
	}
	connection, err := hedge.Race(ctx, len(paths), stagger, func(ctx context.Context, index int, _ func()) (net.Conn, error) {
		return paths[index](ctx)
	}, func(unused net.Conn) { _ = unused.Close() })
	if err != nil {
		// Only an expired ctx makes the failure a timeout.
		return nil, &net.OpError{Op: "dial", Net: "relay", Err: cmp.Or(ctx.Err(), errors.New(strings.ReplaceAll(err.Error(), "\n", "; ")))}
	}
	return connection, nil
}

// DialForCaller is Dial for a forwarder. The connection ends once its link has been silent for
// forwardedLinkTimeout, because the caller sees only its own link to the forwarder.
func (d *Dialer) DialForCaller(ctx context.Context, target Target) (net.Conn, error) {
	connection, err := d.forwarded.Dial(ctx, target.Name, forwardedBackoff, func() (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, forwardedDialTimeout)
		defer cancel()
		return d.Dial(ctx, target)
	})
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		// It fails only on a closed socket, which the first read reports.
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: forwardedLinkTimeout / 2, Interval: time.Second})
		socket.SetAcknowledgementTimeout(tcp, forwardedLinkTimeout)
	}
	return connection, err
}

func (d *Dialer) listPaths(target Target) (paths []path) {
	if target.Address != "" && !nodeprotocol.IsRelayedAddress(target.Address) {
		paths = append(paths, func(ctx context.Context) (net.Conn, error) { return socket.Connect(ctx, target.Address) })
	}
	if d.Client == nil {
		return paths
	}
	addRelay := func(through *pb.Relay, mode relay.Mode) {
		paths = append(paths, func(ctx context.Context) (net.Conn, error) {
			if d.isLocal(through) {
				return d.Local.Connect(ctx, target.Name, relay.ModeTunnel)
			}
			return d.Client.Connect(ctx, through, target.Name, mode)
		})
	}
	for _, through := range slices.SortedStableFunc(slices.Values(target.Relays), func(a, b *pb.Relay) int { return d.getDistance(a) - d.getDistance(b) }) {
		addRelay(through, relay.ModeTunnel)
	}
	for _, through := range target.Forwarders {
		addRelay(through, relay.ModeForward)
	}
	return paths
}

func (d *Dialer) isLocal(through *pb.Relay) bool {
	return d.Local != nil && through.GetAddress() == d.LocalAddress
}

func (d *Dialer) getDistance(through *pb.Relay) int {
	switch {
	case d.isLocal(through):
		return 0
	case d.Client.IsDraining(through):
		return 3
	case through.GetSite() == d.Site:
		return 1
	}
	return 2
}

type targetKey struct{}

// WithTarget returns the context for a request to target through NewHTTPDialer.
func WithTarget(ctx context.Context, target Target) context.Context {
	return context.WithValue(ctx, targetKey{}, target)
}

// NewHTTPDialer returns Dial as the DialContext of an http.Transport, whose requests need a context
// from WithTarget. Such a dial outlives its request, so it has a timeout of its own.
func (d *Dialer) NewHTTPDialer(timeout time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		target, _ := ctx.Value(targetKey{}).(Target)
		return d.Dial(ctx, target)
	}
}
