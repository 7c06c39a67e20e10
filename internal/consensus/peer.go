package consensus

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// peer is this node's view of another member.
type peer struct {
	name      string
	addresses *addressBook
	client    *http.Client
	progress  *progress

	mutex sync.Mutex
	// status is the answer to the latest poll, or nil if that failed.
	status *nodeStatus
	// connections holds the Raft connections in both directions. It is nil after close.
	connections map[*peerConnection]struct{}
}

func newPeer(n *Node, name, configuredAddress string) (*peer, error) {
	var stored addressRecord
	if err := n.store.loadJSON(keyPeerAddressPrefix+name, &stored); err != nil {
		return nil, err
	}
	save := func(record addressRecord) error { return n.store.saveJSON(keyPeerAddressPrefix+name, record) }
	dial := func(_ context.Context, _, address string) (net.Conn, error) {
		// net/http detaches a dial from the cancellation of its request.
		ctx, cancel := context.WithTimeout(n.ctx, n.timeouts.query)
		defer cancel()
		return n.config.Dial(ctx, name, address)
	}
	return &peer{
		name:        name,
		addresses:   newAddressBook(configuredAddress, stored, save),
		client:      &http.Client{Transport: &http.Transport{DialContext: dial}},
		progress:    &progress{changed: newSignal()},
		connections: map[*peerConnection]struct{}{},
	}, nil
}

// pollPeer queries a peer until Close. The answers feed the recovery rule, and
// a failure frees the RPCs that are blocked on a dead connection.
func (n *Node) pollPeer(p *peer) {
	var lastWarning time.Time
	for {
		address := p.addresses.getActive()
		status, err := n.queryPeer(n.ctx, p, address)
		if n.ctx.Err() != nil {
			return
		}
		wasReachable := p.swapStatus(status) != nil
		if err != nil {
			if wasReachable || time.Since(lastWarning) >= n.timeouts.rpc {
				n.logger.Warn("scheduler is unreachable", "peer", p.name, "address", address, "error", err)
				lastWarning = time.Now()
			}
			p.addresses.recordFailure()
			p.closeIdleConnections(n.timeouts.query)
		} else {
			if !wasReachable {
				n.logger.Info("scheduler is reachable", "peer", p.name, "address", address)
			}
			n.recovery.recordAnswer(p.name, status.Term, status.Last)
			if err := p.addresses.recordSuccess(address, status.Address); err != nil {
				n.fail(fmt.Errorf("save the address of %q: %w", p.name, err))
			}
		}
		interval := n.timeouts.election
		if !n.IsReady() {
			interval = n.timeouts.retry
		}
		if !sleep(n.ctx, interval) {
			return
		}
	}
}

func (p *peer) swapStatus(status *nodeStatus) (previous *nodeStatus) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, p.status = p.status, status
	return previous
}

// checkDuplicate refuses a second process with the peer's name while the first one answers.
func (p *peer) checkDuplicate(advertised string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.status != nil && p.status.Address != advertised {
		return fmt.Errorf("scheduler %q is already running at %s; refusing another at %s", p.name, p.status.Address, advertised)
	}
	return nil
}

// track registers a Raft connection. After close it returns a closed connection.
func (p *peer) track(connection net.Conn) *peerConnection {
	tracked := &peerConnection{Conn: connection, peer: p, openedAt: time.Now()}
	p.mutex.Lock()
	isOpen := p.connections != nil
	if isOpen {
		p.connections[tracked] = struct{}{}
	}
	p.mutex.Unlock()
	if !isOpen {
		connection.Close()
	}
	return tracked
}

func (p *peer) closeIdleConnections(minIdleTime time.Duration) {
	var idle []*peerConnection
	p.mutex.Lock()
	for connection := range p.connections {
		if connection.getIdleTime() >= minIdleTime {
			idle = append(idle, connection)
		}
	}
	p.mutex.Unlock()
	for _, connection := range idle {
		connection.Close()
	}
	p.client.CloseIdleConnections()
}

func (p *peer) close() {
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	for connection := range connections {
		connection.Conn.Close()
	}
	p.client.CloseIdleConnections()
}

// peerConnection is a Raft connection that records when it last made progress.
type peerConnection struct {
	net.Conn
	peer     *peer
	openedAt time.Time
	// lastActivity is a duration since openedAt.
	lastActivity atomic.Int64
}

func (c *peerConnection) Read(buffer []byte) (int, error) {
	defer c.recordActivity()
	return c.Conn.Read(buffer)
}

func (c *peerConnection) Write(data []byte) (int, error) {
	defer c.recordActivity()
	return c.Conn.Write(data)
}

func (c *peerConnection) recordActivity() { c.lastActivity.Store(int64(time.Since(c.openedAt))) }

func (c *peerConnection) getIdleTime() time.Duration {
	return time.Since(c.openedAt) - time.Duration(c.lastActivity.Load())
}

func (c *peerConnection) Close() error {
	c.peer.mutex.Lock()
	delete(c.peer.connections, c)
	c.peer.mutex.Unlock()
	return c.Conn.Close()
}
