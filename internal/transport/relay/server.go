package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// callerLimit bounds what one name can hold of a server.
type callerLimit struct {
	sessionCount int
	streamCount  uint32
}

// callerLimits has the roles that may call. Several gateways can share a name.
var callerLimits = map[pki.Role]callerLimit{
	pki.RoleGateway:   {sessionCount: 64, streamCount: 4096},
	pki.RoleScheduler: {sessionCount: 4, streamCount: 1024},
	pki.RoleWorker:    {sessionCount: 2, streamCount: 32},
}

// ServerConfig configures a Server.
type ServerConfig struct {
	Node
	// Forward dials a worker by name for ModeForward, unless it has a tunnel.
	Forward func(ctx context.Context, workerName string) (net.Conn, error)
	// MemoryLimit bounds the bytes that wait for slow readers.
	MemoryLimit int64
}

// Server is a relay. One with a scheduler's credentials only forwards, and only for gateways.
type Server struct {
	config ServerConfig
	budget windowBudget

	workerConnections, workerStreams memorybudget.Budget

	connectionCount, refusalCount, byteCount atomic.Int64

	// gatewaySessions has a *yamux.Session key for each caller that is a gateway.
	gatewaySessions sync.Map

	mutex         sync.Mutex
	tunnels       map[string]*serverTunnel
	sessionCounts map[string]int
}

// NewServer returns a server that has no listener until Register.
func NewServer(config ServerConfig) *Server {
	return &Server{config: config, budget: windowBudget{limit: config.MemoryLimit, idleInterval: defaultIdleInterval}, tunnels: map[string]*serverTunnel{}, sessionCounts: map[string]int{}}
}

// Register lets server, which must have a TLSConfig from the credentials, accept sessions until its shutdown.
func (s *Server) Register(server *http.Server) {
	ctx, stopServing := context.WithCancel(context.Background())
	server.RegisterOnShutdown(stopServing)
	if server.TLSNextProto == nil {
		server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){}
	}
	addProtocol := func(protocol string, serve func(context.Context, *tls.Conn, pki.Identity), roles ...pki.Role) {
		server.TLSConfig.NextProtos = append(server.TLSConfig.NextProtos, protocol)
		server.TLSNextProto[protocol] = func(_ *http.Server, secured *tls.Conn, _ http.Handler) {
			defer secured.NetConn().Close()
			if peer, err := s.config.Credentials.Authorize(new(secured.ConnectionState()), roles...); err == nil {
				serve(ctx, secured, peer)
			}
		}
	}
	if s.config.Credentials.Identity().Role == pki.RoleScheduler {
		addProtocol(callerProtocol, s.serveCaller, pki.RoleGateway)
		return
	}
	addProtocol(callerProtocol, s.serveCaller, pki.RoleGateway, pki.RoleScheduler, pki.RoleWorker)
	addProtocol(tunnelProtocol, s.serveTunnel, pki.RoleWorker)
}

// superviseSession closes the session when ctx ends or the peer is revoked, and returns once it is closed.
func (s *Server) superviseSession(ctx context.Context, session *yamux.Session, peer pki.Identity) {
	defer session.Close()
	for s.config.Credentials.CheckRevocation(peer) == nil {
		select {
		case <-ctx.Done():
			return
		case <-session.CloseChan():
			return
		case <-time.After(s.config.GetSettings().HeartbeatInterval):
		}
	}
}

// serveTunnel replaces the worker's earlier tunnel, which may come from a former address.
func (s *Server) serveTunnel(ctx context.Context, secured *tls.Conn, worker pki.Identity) {
	tunnel := &serverTunnel{budget: &s.budget, opening: make(chan struct{}, 1)}
	var err error
	if tunnel.Session, err = yamux.Server(sessionConn{secured}, s.config.newSessionConfig(answerWindow, 0), tunnel.takeReservation); err != nil {
		return
	}
	s.mutex.Lock()
	earlier := s.tunnels[worker.Name]
	s.tunnels[worker.Name] = tunnel
	s.mutex.Unlock()
	if earlier != nil {
		_ = earlier.Close()
	}
	s.superviseSession(ctx, tunnel.Session, worker)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tunnels[worker.Name] == tunnel {
		delete(s.tunnels, worker.Name)
	}
}

// countSession returns the name's new number of sessions.
func (s *Server) countSession(name string, change int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.sessionCounts[name] + change
	if s.sessionCounts[name] = count; count == 0 {
		delete(s.sessionCounts, name)
	}
	return count
}

func (s *Server) serveCaller(ctx context.Context, secured *tls.Conn, caller pki.Identity) {
	limit := callerLimits[caller.Role]
	defer s.countSession(caller.Name, -1)
	if s.countSession(caller.Name, +1) > limit.sessionCount {
		s.refusalCount.Add(1)
		return
	}
	reserveStream := func() (yamux.MemoryManager, error) { return s.reserveStream(caller) }
	session, err := yamux.Server(sessionConn{secured}, s.config.newSessionConfig(requestWindow, limit.streamCount), reserveStream)
	if err != nil {
		return
	}
	if caller.Role == pki.RoleGateway {
		s.gatewaySessions.Store(session, nil)
		defer s.gatewaySessions.Delete(session)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// A reset frees a stream's slot in the session, but does not end a dial that it has started.
		slots := make(chan struct{}, limit.streamCount)
		for {
			accepted, err := session.AcceptStream()
			if err != nil {
				return
			}
			slots <- struct{}{}
			go func() {
				defer func() { <-slots }()
				s.serveStream(ctx, newServerStream(accepted, &s.budget, requestWindow.initial, nil), caller)
			}()
		}
	}()
	s.superviseSession(ctx, session, caller)
}

func (s *Server) serveStream(ctx context.Context, connection *stream, caller pki.Identity) {
	defer connection.Close()
	refuseStream := func(err error) {
		s.refusalCount.Add(1)
		_, _ = connection.Write(appendText(nil, err.Error())) // The stream ends either way.
	}
	workerName, mode, err := s.readRequest(connection, caller)
	if err != nil {
		refuseStream(err)
		return
	}
	release, err := s.reserveConnection(caller)
	if err != nil {
		refuseStream(err)
		return
	}
	defer release()
	connectCtx, cancel := context.WithTimeout(ctx, s.config.getTimeout())
	worker, err := s.Connect(connectCtx, workerName, mode)
	if cancel(); err != nil {
		refuseStream(err)
		return
	}
	defer worker.Close()
	if _, err := connection.Write(appendText(nil, "")); err != nil {
		return
	}
	s.connectionCount.Add(1)
	defer s.connectionCount.Add(-1)
	s.joinConnections(connection, worker)
}

func (s *Server) readRequest(connection *stream, caller pki.Identity) (string, Mode, error) {
	_ = connection.SetReadDeadline(time.Now().Add(s.config.getTimeout())) // The read reports a closed stream.
	mode, err := readByte(connection)
	if err != nil {
		return "", 0, err
	}
	name, err := readText(connection)
	if err != nil {
		return "", 0, err
	}
	_ = connection.SetReadDeadline(time.Time{})
	if Mode(mode) != ModeTunnel && (Mode(mode) != ModeForward || caller.Role == pki.RoleWorker) {
		return "", 0, fmt.Errorf("%s cannot use mode %d", caller, mode)
	}
	return name, Mode(mode), nil
}

var errNoTunnel = errors.New("the worker has no tunnel to it")

// Connect returns a connection to the named worker. ctx limits only the call.
func (s *Server) Connect(ctx context.Context, workerName string, mode Mode) (net.Conn, error) {
	s.mutex.Lock()
	tunnel := s.tunnels[workerName]
	s.mutex.Unlock()
	switch {
	case s.config.Credentials.IsRevoked(workerName):
		return nil, fmt.Errorf("worker %q %w", workerName, pki.ErrRevoked)
	case !s.budget.hasRoom():
		return nil, errNoMemory
	case tunnel != nil:
		return tunnel.connectWorker(ctx)
	case mode == ModeForward:
		return s.config.Forward(ctx, workerName)
	}
	return nil, errNoTunnel
}
