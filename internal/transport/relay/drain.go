package relay

import (
	"context"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file lets a relay wait for its reads before it stops. Only a caller can tell an idle connection from that of
// a computing engine. So the relay opens a stream to each caller, which closes it once the exchanges that were running
// have ended. A caller without Client.OnDrain resets that stream.

// firstDrainDelay is the time for idle connections to close.
const firstDrainDelay = 20 * time.Millisecond

// Drain returns once the reads that other gateways are running through s have ended, or ctx has. It keeps accepting new ones.
func (s *Server) Drain(ctx context.Context) {
	var callers sync.WaitGroup
	for key := range s.gatewaySessions.Range {
		callers.Go(func() {
			opened, err := key.(*yamux.Session).OpenStream(ctx)
			if err != nil {
				return
			}
			notice := &stream{inner: opened}
			defer notice.Close()
			defer context.AfterFunc(ctx, func() { _ = notice.Close() })()
			_, _ = readByte(notice) // Its error is the answer.
		})
	}
	callers.Wait()
}

// IsDraining reports whether the relay is about to stop, so that a new connection should prefer another.
func (c *Client) IsDraining(relay *pb.Relay) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.sessions[relayKey{relay.GetName(), relay.GetAddress()}]
	return entry != nil && entry.isDraining
}

// IsRetired reports whether the connection's relay is waiting for it to be closed.
func (s *stream) IsRetired() bool { return s.isRetired.Load() }

// trackConnection must precede the use of connection.
func (c *Client) trackConnection(entry *clientSession, connection *stream, workerName string) {
	connection.onClose = func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(entry.connections, connection)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.connections[connection] = workerName
}

// answerDrain returns at the end of the session, or once the connections that preceded the relay's notice are closed.
func (c *Client) answerDrain(entry *clientSession) {
	notice, err := entry.session.AcceptStream()
	if err != nil {
		return
	}
	defer notice.Close()
	c.mutex.Lock()
	entry.isDraining = true
	for connection := range entry.connections {
		connection.isRetired.Store(true)
	}
	c.mutex.Unlock()
	// A connection that was being dialed becomes idle later, so OnDrain is repeated.
	for delay := firstDrainDelay; ; delay = min(2*delay, c.node.getTimeout()) {
		workerNames := c.listRetiredWorkers(entry)
		if len(workerNames) == 0 {
			return
		}
		for name := range workerNames {
			c.OnDrain(name)
		}
		select {
		case <-time.After(delay):
		case <-entry.session.CloseChan():
			return
		}
	}
}

func (c *Client) listRetiredWorkers(entry *clientSession) map[string]bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	workerNames := map[string]bool{}
	for connection, name := range entry.connections {
		if connection.IsRetired() {
			workerNames[name] = true
		}
	}
	return workerNames
}
