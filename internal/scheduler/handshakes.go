package scheduler

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/pki"
)

const (
	// handshakeSlotsPerCore leaves room for the handshakes that await their client's answer.
	handshakeSlotsPerCore = 8
	// handshakeSlotTimeout is how long a stalled client keeps its slot.
	handshakeSlotTimeout = time.Second
)

// admitHandshake is tls.Config.GetConfigForClient. It limits concurrent handshakes,
// because thousands of runnable ones delay Raft's heartbeats until the leader steps
// down, which makes every node reconnect again (journal/control-plane.md).
func (s *server) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// Only a peer names the scheduler that it dials. A false claim gains no access.
	if strings.EqualFold(hello.ServerName, s.name+"."+string(pki.RoleScheduler)) {
		return nil, nil
	}
	return nil, s.acquireHandshakeSlot(hello.Context())
}

// acquireHandshakeSlot holds a slot until handshakeCtx ends. It gives up in half of
// a node's own timeout, so that no slot is spent on a node that has left.
func (s *server) acquireHandshakeSlot(handshakeCtx context.Context) error {
	timeout := s.getTimeout() / 3
	waitCtx, cancelWait := context.WithTimeout(handshakeCtx, timeout)
	defer cancelWait()
	if err := s.handshakeSlots.Acquire(waitCtx, 1); err != nil {
		return fmt.Errorf("no TLS handshake slot within %s: %w", timeout, err)
	}
	slotCtx, cancelSlot := context.WithTimeout(handshakeCtx, handshakeSlotTimeout)
	context.AfterFunc(slotCtx, func() {
		cancelSlot()
		s.handshakeSlots.Release(1)
	})
	return nil
}
