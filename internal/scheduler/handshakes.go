package scheduler

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const (
	// handshakeSlotsPerCore leaves room for the handshakes that await their client's answer.
	handshakeSlotsPerCore = 8
	// handshakeSlotTimeout is how long a stalled client keeps its slot.
	handshakeSlotTimeout = time.Second
	// A scheduler that cannot serve a worker needs its CPU time for the checkpoint or
	// the election. The burst lets a small fleet learn the reason, and retry early.
	recoveryHandshakesPerSecond = 20
	recoveryHandshakeBurst      = 500
)

// admitHandshake is tls.Config.GetConfigForClient. Workers are by far the most numerous,
// so they have slots of their own, and a throttle for the connection's lifetime: after a
// failover, neither Raft nor gateways nor clients wait for them (journal/control-plane.md).
// A false claim in the ClientHello gains no access.
func (s *server) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// Only a peer names the scheduler that it dials.
	if strings.EqualFold(hello.ServerName, s.name+"."+string(pki.RoleScheduler)) {
		return nil, nil
	}
	if !slices.Contains(hello.SupportedProtos, nodeprotocol.WorkerALPN) {
		return nil, s.acquireHandshakeSlot(hello.Context(), s.handshakeSlots, s.clientGate)
	}
	if connection, ok := hello.Conn.(*throttledConn); ok {
		connection.throttle.Store(&s.workerGate.throttle)
	}
	if leader, _ := s.node.GetLeader(); (leader == "" || !s.node.IsReady()) && !s.recoveryHandshakes.Allow() {
		return nil, errors.New("too many TLS handshakes while recovering or without a leader")
	}
	err := s.acquireHandshakeSlot(hello.Context(), s.workerHandshakeSlots, s.workerGate)
	if err != nil {
		s.hasRefusedWorker.Store(true)
	}
	return nil, err
}

// acquireHandshakeSlot holds a slot until handshakeCtx ends. It gives up in half of
// a node's own timeout, so that no slot is spent on a node that has left. A node
// that has just started derives that timeout from the default settings.
func (s *server) acquireHandshakeSlot(handshakeCtx context.Context, slots *semaphore.Weighted, gate *handshakeGate) error {
	timeout := min(s.getTimeout(), settings.Default().SilenceTimeout()) / 3
	waitCtx, cancelWait := context.WithTimeout(handshakeCtx, timeout)
	defer cancelWait()
	if err := slots.Acquire(waitCtx, 1); err != nil {
		return fmt.Errorf("no TLS handshake slot within %s: %w", timeout, err)
	}
	if err := gate.waitForHandshake(waitCtx); err != nil {
		slots.Release(1)
		return fmt.Errorf("no CPU time for a TLS handshake within %s: %w", timeout, err)
	}
	slotCtx, cancelSlot := context.WithTimeout(handshakeCtx, handshakeSlotTimeout)
	context.AfterFunc(slotCtx, func() {
		cancelSlot()
		slots.Release(1)
	})
	return nil
}
