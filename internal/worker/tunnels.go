package worker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file makes the worker reachable: at an address or, if the schedulers find that it is not, through relays.

// guessTimeout limits the lookups of the schedulers' host names.
const guessTimeout = 5 * time.Second

const awaitingRelayProblem = "this machine has no public address, so this worker gets no chunks until a relay works"

// resolveAdvertiseAddress returns "" if the address is left to guessAdvertiseAddress.
func resolveAdvertiseAddress(configured string, listener net.Addr) (string, error) {
	address, err := socket.ResolveAdvertiseAddress(configured, listener)
	if configured == "" && errors.Is(err, socket.ErrNoHost) {
		return "", nil
	}
	return address, err
}

// guessAdvertiseAddress may be wrong, which the schedulers' probe then finds.
func guessAdvertiseAddress(ctx context.Context, listener net.Addr, credentials *pki.Credentials) string {
	ctx, cancel := context.WithTimeout(ctx, guessTimeout)
	defer cancel()
	address, isBehindNAT, err := socket.GuessAdvertiseAddress(ctx, listener, credentials.Schedulers())
	if err != nil || isBehindNAT {
		return nodeprotocol.GetRelayedAddress(credentials.Identity().Name)
	}
	return address
}

// monitorAddress guesses again while the address fails, because a machine can wake in another network.
func (w *worker) monitorAddress() {
	for ctxtime.Sleep(w.ctx, w.settings.Load().HeartbeatInterval) {
		var hasFailed bool
		w.runEvent(func(time.Duration) {
			status := w.core.GetStatus()
			hasFailed = status.InContact && (status.Worker.GetProbeError() != "" || status.Worker.GetRoute() != nil)
		})
		if !hasFailed {
			continue
		}
		address := w.config.guessAddress(w.ctx)
		w.runEvent(func(now time.Duration) {
			if spec := proto.CloneOf(w.core.GetStatus().Spec); spec.Address != address {
				w.logger.Info("this machine's address has changed", "previous", spec.Address, "address", address)
				spec.Address = address
				w.core.SetSpec(spec, now)
			}
		})
	}
}

func (w *worker) getRelayNode() relay.Node {
	return relay.Node{Credentials: w.credentials, GetSettings: func() settings.Settings { return *w.settings.Load() }}
}

// createTunnels starts on the stored route, so that a restarted worker serves without a scheduler.
func (w *worker) createTunnels(stored storedState) {
	w.tunnels = relay.NewTunnels(w.getRelayNode(), w.config.Site, func() {
		w.runEvent(func(time.Duration) { w.core.RequestReport() })
	})
	w.route.Store(stored.Route)
	w.tunnels.SetRoute(stored.Route)
	w.tunnels.RestoreRetained(stored.RetainedTunnels)
}

// observeRoute follows an update that the core has received. The caller holds mutex.
func (w *worker) observeRoute(update *pb.WorkerUpdate) {
	if list := update.GetHeartbeat().GetRelays(); list != nil {
		w.tunnels.SetRelays(list.GetRelays())
	}
	status, previous := w.core.GetStatus().Worker, w.route.Load()
	route := status.GetRoute()
	// After a recovery, the record has no route until the worker has been probed.
	if route == nil && !status.GetReachable() || proto.Equal(route, previous) {
		return
	}
	w.route.Store(route)
	w.tunnels.SetRoute(route)
	w.requestSave()
	switch {
	case route == nil:
		w.logger.Info("other nodes reach the advertised address, so the tunnels will be closed after the retention")
	case len(route.GetRelays()) > 0 && len(previous.GetRelays()) == 0:
		w.logger.Warn(describeRoute(route))
	}
}

func listRelayNames(route *pb.WorkerRoute) (names []string) {
	for _, through := range route.GetRelays() {
		names = append(names, through.GetName())
	}
	return names
}

// describeRoute returns "" unless the route has relays.
func describeRoute(route *pb.WorkerRoute) string {
	if len(route.GetRelays()) == 0 {
		return ""
	}
	return fmt.Sprintf("serving through the relays %s, because other nodes cannot connect; an open port and --advertise-address would be faster: %s",
		strings.Join(listRelayNames(route), " and "), route.GetReason())
}

// describeMissingTunnels returns a suffix for the problem of an unreachable worker.
func (w *worker) describeMissingTunnels() string {
	if len(w.tunnels.ListAddresses()) > 0 {
		return ""
	}
	if err := w.tunnels.GetLastError(); err != nil {
		return "; no tunnel works either: " + err.Error()
	}
	return "; it knows no gateway with --relay-listen either"
}
