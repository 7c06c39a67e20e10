package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file dials workers. A plain dial takes the worker's own paths: its address and its tunnels. A detour,
// which only a read without a reachable replica takes, also asks other gateways and the schedulers to dial.

const (
	// dialSilenceTimeouts limits a dial.
	dialSilenceTimeouts = 2
	// detourStagger is the head start of the worker's own paths in a detour.
	detourStagger = 250 * time.Millisecond
	// maxDetourDoublings limits the pause between two detours to four heartbeat intervals.
	maxDetourDoublings = 3
	// connectStallTimeout exceeds the round trip of any link that is worth using.
	connectStallTimeout = time.Second
)

var errStalledDial = errors.New("it does not answer this gateway")

func (r *Router) dialWorker(target workerclient.Target) (connection *workerclient.Connection, err error) {
	newest := r.selector.Snapshot()
	ctx, cancel := context.WithTimeout(context.Background(), dialSilenceTimeouts*newest.Settings().SilenceTimeout())
	defer cancel()
	// A recovery's former holders are in no snapshot.
	worker := cmp.Or(r.workerIndex.findWorker(newest, target.Name), &Worker{Name: target.Name})
	if target.IsDetour {
		connection, err = r.dialDetour(ctx, target, worker)
	} else {
		connection, err = r.dialUnlessStalled(ctx, target, worker)
	}
	if err != nil {
		return nil, err
	}
	connection.IsLasting = !target.IsDetour && !worker.IsRelayed()
	if connection.DidResume() {
		r.metrics.resumedHandshakes.Inc()
	} else {
		r.metrics.fullHandshakes.Inc()
	}
	return connection, nil
}

// dialOwnPaths calls onConnect before the handshake.
func (r *Router) dialOwnPaths(ctx context.Context, target workerclient.Target, worker *Worker, onConnect func()) (*workerclient.Connection, error) {
	plain, err := r.dialer.Dial(ctx, workerdial.Target{Name: target.Name, Address: target.Address, Relays: worker.ListRelays()})
	if err != nil {
		return nil, err
	}
	onConnect()
	return workerclient.Handshake(ctx, plain, target, r.credentials.QueryTLS(target.Name))
}

// dialUnlessStalled fails long before its timeout if the worker is known to be unreachable, or if another
// node reaches it meanwhile. The reads that wait for the dial can then take a detour.
func (r *Router) dialUnlessStalled(ctx context.Context, target workerclient.Target, worker *Worker) (*workerclient.Connection, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(connectStallTimeout, func() {
		if !r.selector.IsUnreachable(worker.ID) {
			connection, err := r.dialForwarders(ctx, target, worker)
			if err != nil {
				return
			}
			connection.Abort()
		}
		cancel(errStalledDial)
	})
	defer stall.Stop()
	connection, err := r.dialOwnPaths(ctx, target, worker, func() {
		// A slow handshake more often shows overload, which a second one would increase.
		stall.Reset(max(r.selector.Snapshot().Settings().SilenceTimeout(), connectStallTimeout))
	})
	if err != nil && errors.Is(context.Cause(ctx), errStalledDial) {
		return nil, errStalledDial
	}
	return connection, err
}

// dialDetour fails with the error of the worker's own paths.
func (r *Router) dialDetour(ctx context.Context, target workerclient.Target, worker *Worker) (*workerclient.Connection, error) {
	if _, isStalled := r.stalledPaths.Load(target.Name); isStalled {
		// A handshake can succeed on an own path that drops large packets.
		if connection, err := r.dialForwarders(ctx, target, worker); err == nil {
			return connection, nil
		}
	}
	var ownError error
	connection, err := hedge.Race(ctx, 2, detourStagger, func(ctx context.Context, index int, _ func()) (connection *workerclient.Connection, err error) {
		if index == 1 {
			return r.dialForwarders(ctx, target, worker)
		}
		connection, ownError = r.dialOwnPaths(ctx, target, worker, func() {})
		return connection, ownError
	}, (*workerclient.Connection).Abort)
	if err != nil {
		return nil, fmt.Errorf("%w; no other node connects to it either", ownError)
	}
	return connection, nil
}

// dialForwarders pauses after a failure, because the reads of an outage would repeat it many times a second.
// The pause grows while the schedulers cannot reach the worker either.
func (r *Router) dialForwarders(ctx context.Context, target workerclient.Target, worker *Worker) (*workerclient.Connection, error) {
	policy := workerdial.BackoffPolicy{InitialDelay: r.selector.Snapshot().Settings().HeartbeatInterval / 2}
	if worker.Liveness != pb.Liveness_LIVENESS_ALIVE {
		policy.MaxDoublings = maxDetourDoublings
	}
	plain, err := r.detours.Dial(ctx, target.Name, policy, func() (net.Conn, error) {
		return r.dialer.Dial(ctx, workerdial.Target{Name: target.Name, Forwarders: r.listForwarders(worker)})
	})
	if err != nil {
		return nil, err
	}
	connection, err := workerclient.Handshake(ctx, plain, target, r.credentials.QueryTLS(target.Name))
	if err == nil {
		connection.IsForwarded = true
	}
	return connection, err
}

// listForwarders ends with the schedulers, which forward only to alive workers.
func (r *Router) listForwarders(worker *Worker) []*pb.Relay {
	relays := slices.DeleteFunc(slices.Clone(r.relays.Load().GetRelays()), func(relay *pb.Relay) bool {
		return relay.GetAddress() == r.dialer.LocalAddress && worker.ID != 0
	})
	forwarders := gatewaycore.SelectForwarders(relays, worker, r.config.Site)
	if worker.Liveness != pb.Liveness_LIVENESS_ALIVE {
		return forwarders
	}
	var schedulers []*pb.Relay
	for _, address := range r.credentials.Schedulers() {
		schedulers = append(schedulers, &pb.Relay{Address: address})
	}
	return append(forwarders, nodeprotocol.RankRelays(worker.Name, "", schedulers)...)
}
