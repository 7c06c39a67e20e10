package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
)

// This file lets the router use relays, and be one.

const (
	// relayMemoryLimit allows about 2,400 connections. It is only filled if their readers stall.
	relayMemoryLimit = 2 << 30
	// routeRetryInterval separates the searches for the interface that leads to the schedulers.
	routeRetryInterval = time.Second
)

// listenAsRelay returns nil if the router is no relay.
func (r *Router) listenAsRelay() (net.Listener, error) {
	if r.config.RelayListenAddress == "" {
		if r.config.RelayAdvertiseAddress != "" {
			return nil, fmt.Errorf("the relay's advertise address %q needs a relay listen address", r.config.RelayAdvertiseAddress)
		}
		return nil, nil
	}
	listener, err := net.Listen("tcp", r.config.RelayListenAddress)
	if err != nil {
		return nil, fmt.Errorf("relay listener: %w", err)
	}
	socket.PreferBBR(listener)
	r.dialer.LocalAddress, err = socket.ResolveAdvertiseAddress(r.config.RelayAdvertiseAddress, listener.Addr())
	if err != nil && (r.config.RelayAdvertiseAddress != "" || !errors.Is(err, socket.ErrNoHost)) {
		return nil, errors.Join(fmt.Errorf("relay: %w", err), listener.Close())
	}
	return listener, nil
}

// startRelays completes the dialer, and serves listener unless that is nil.
func (r *Router) startRelays(ctx context.Context, credentials *pki.Credentials, listener net.Listener, tasks *sync.WaitGroup) error {
	node := relay.Node{Credentials: credentials, GetSettings: func() settings.Settings { return r.selector.Snapshot().Settings() }}
	r.dialer.Client, r.dialer.Site = relay.NewClient(ctx, node), r.config.Site
	r.dialer.Client.OnDrain = r.pool.CloseWorker
	if listener == nil {
		return nil
	}
	if r.dialer.LocalAddress == "" {
		if r.dialer.LocalAddress = r.guessAddress(ctx, listener.Addr(), credentials); r.dialer.LocalAddress == "" {
			return nil
		}
	}
	server := relay.NewServer(relay.ServerConfig{Node: node, Forward: r.forwardDial, MemoryLimit: relayMemoryLimit})
	if r.config.Registerer != nil {
		if err := server.RegisterMetrics(r.config.Registerer); err != nil {
			return fmt.Errorf("register the relay's metrics: %w", err)
		}
	}
	r.dialer.Local = server
	r.relayServer.Store(server)
	r.logger.Info("relaying", "address", r.dialer.LocalAddress)
	tasks.Go(func() {
		config := httpserver.Config{
			Handler: http.NotFoundHandler(), TLS: credentials.ServerTLS(pki.RoleGateway, pki.RoleScheduler, pki.RoleWorker),
			FastPath: true, Configure: server.Register, Logger: r.logger,
		}
		if err := httpserver.Serve(ctx, listener, config); err != nil {
			r.logger.Error("the relay has stopped", "error", err)
		}
	})
	return nil
}

// guessAddress returns the port of listener on the interface that leads to the schedulers, or "" once ctx has ended.
func (r *Router) guessAddress(ctx context.Context, listener net.Addr, credentials *pki.Credentials) string {
	for {
		address, _, err := socket.GuessAdvertiseAddress(ctx, listener, credentials.Schedulers())
		if err == nil {
			return address
		}
		r.logger.Warn("cannot find this gateway's address; retrying", "error", err)
		if !ctxtime.Sleep(ctx, routeRetryInterval) {
			return ""
		}
	}
}

// DrainRelay precedes the end of Run. If the router is a relay, it returns once the reads
// that other routers are running through it have ended, or ctx has.
func (r *Router) DrainRelay(ctx context.Context) {
	if server := r.relayServer.Load(); server != nil {
		server.Drain(ctx)
	}
}

// forwardDial dials for another gateway, or for a scheduler's probe.
func (r *Router) forwardDial(ctx context.Context, name string) (net.Conn, error) {
	worker := r.workerIndex.findWorker(r.selector.Snapshot(), name)
	if worker == nil {
		return nil, fmt.Errorf("no worker has the name %q", name)
	}
	return r.dialer.DialForCaller(ctx, workerdial.Target{Name: name, Address: worker.Address, Relays: worker.ListRelays()})
}

// workerIndex finds the workers of the newest snapshot by name.
type workerIndex struct {
	mutex sync.Mutex
	ids   map[string]uint32
	// number is that of the snapshot from which ids was built.
	number uint64
}

// findWorker returns nil if there is none. It rebuilds the index only if that has no valid entry, and at most once for each snapshot.
func (i *workerIndex) findWorker(newest *Snapshot, name string) *Worker {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for {
		if worker := newest.Worker(i.ids[name]); worker != nil && worker.Name == name {
			return worker
		}
		if i.number == newest.Number() {
			return nil
		}
		i.ids, i.number = map[string]uint32{}, newest.Number()
		for worker := range newest.Workers() {
			i.ids[worker.Name] = worker.ID
		}
	}
}
