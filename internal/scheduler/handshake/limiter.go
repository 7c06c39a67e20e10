// Package handshake keeps a surge of connections from delaying Raft and the established streams. It
// limits concurrent TLS handshakes, and gives the work of workers' connections a low priority.
package handshake

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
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

// Config connects a Limiter to the core.
type Config struct {
	// CanServeWorkers is false while the scheduler recovers or knows no leader.
	CanServeWorkers func() bool
	// WaitForCore blocks while the core is far behind the workers' events.
	WaitForCore func()
	// OnRefusedWorker follows each handshake of a worker that is refused for lack of capacity.
	OnRefusedWorker func()
}

// Limiter is safe for concurrent use.
type Limiter struct {
	process *process.Process
	config  Config
	// clientGate and clientSlots are for all but workers and peers.
	workerGate, clientGate   *handshakeGate
	workerSlots, clientSlots *semaphore.Weighted
	recoveryHandshakes       *rate.Limiter
}

// NewLimiter returns a limiter for the connections of WrapListener.
func NewLimiter(process *process.Process, config Config) *Limiter {
	slotCount := int64(handshakeSlotsPerCore * runtime.GOMAXPROCS(0))
	return &Limiter{
		process: process, config: config,
		workerGate: newHandshakeGate(config.WaitForCore), clientGate: newHandshakeGate(func() {}),
		workerSlots: semaphore.NewWeighted(slotCount), clientSlots: semaphore.NewWeighted(slotCount),
		recoveryHandshakes: rate.NewLimiter(recoveryHandshakesPerSecond, recoveryHandshakeBurst),
	}
}

// WrapListener returns a listener whose connections a Limiter can throttle.
func WrapListener(listener net.Listener) net.Listener { return &throttledListener{Listener: listener} }

// WaitForWorkerMessage precedes the sending of a message to a worker.
func (l *Limiter) WaitForWorkerMessage() { l.workerGate.wait(messageCost) }

// WaitForWorkerDial precedes a handshake that this scheduler begins. It fails only when ctx ends.
func (l *Limiter) WaitForWorkerDial(ctx context.Context) error {
	return l.workerGate.waitForHandshake(ctx)
}

// WaitForHandshakeSlot is tls.Config.GetConfigForClient. Workers are by far the most numerous,
// so they have slots of their own, and a throttle for the connection's lifetime: after a
// failover, neither Raft nor gateways nor clients wait for them (journal/control-plane.md).
// A false claim in the ClientHello gains no access.
func (l *Limiter) WaitForHandshakeSlot(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// Only a peer names the scheduler that it dials.
	if strings.EqualFold(hello.ServerName, l.process.Name+"."+string(pki.RoleScheduler)) {
		return nil, nil
	}
	if !slices.Contains(hello.SupportedProtos, nodeprotocol.WorkerALPN) {
		return nil, l.acquireHandshakeSlot(hello.Context(), l.clientSlots, l.clientGate)
	}
	if connection, ok := hello.Conn.(*throttledConn); ok {
		connection.throttle.Store(&l.workerGate.throttle)
	}
	if !l.config.CanServeWorkers() && !l.recoveryHandshakes.Allow() {
		return nil, errors.New("too many TLS handshakes while recovering or without a leader")
	}
	err := l.acquireHandshakeSlot(hello.Context(), l.workerSlots, l.workerGate)
	if err != nil {
		l.config.OnRefusedWorker()
	}
	return nil, err
}

// acquireHandshakeSlot holds a slot until handshakeCtx ends. It gives up in half of
// a node's own timeout, so that no slot is spent on a node that has left. A node
// that has just started derives that timeout from the default settings.
func (l *Limiter) acquireHandshakeSlot(handshakeCtx context.Context, slots *semaphore.Weighted, gate *handshakeGate) error {
	timeout := min(l.process.GetTimeout(), settings.Default().SilenceTimeout()) / 3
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
