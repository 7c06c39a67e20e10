package relay

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// idleTimeout closes a session that has no stream, and has not opened one for that long.
const idleTimeout = time.Minute

// Client keeps one session to each relay in use. It is safe for concurrent use.
type Client struct {
	ctx  context.Context
	node Node

	mutex    sync.Mutex
	sessions map[relayKey]*clientSession
}

type relayKey struct{ name, address string }

type clientSession struct {
	// dialed is closed once session or err is set.
	dialed  chan struct{}
	session *yamux.Session
	err     error
	// usedAt is guarded by the client's mutex.
	usedAt time.Time
}

// NewClient returns a client whose sessions end with ctx.
func NewClient(ctx context.Context, node Node) *Client {
	return &Client{ctx: ctx, node: node, sessions: map[relayKey]*clientSession{}}
}

// Connect returns a connection to the named worker. A relay without a name is a scheduler. ctx limits only the call.
func (c *Client) Connect(ctx context.Context, relay *pb.Relay, workerName string, mode Mode) (connection net.Conn, err error) {
	entry := c.getSession(relay)
	select {
	case <-ctx.Done():
		err = ctx.Err()
	case <-entry.dialed:
		if err = entry.err; err == nil {
			connection, err = openStream(ctx, entry.session, appendText([]byte{byte(mode)}, workerName))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("through %s: %w", relay.GetAddress(), err)
	}
	return connection, nil
}

func (c *Client) getSession(relay *pb.Relay) *clientSession {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := relayKey{relay.GetName(), relay.GetAddress()}
	entry := c.sessions[key]
	if entry == nil {
		entry = &clientSession{dialed: make(chan struct{})}
		c.sessions[key] = entry
		go func() {
			c.runSession(relay, entry)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			delete(c.sessions, key)
		}()
	}
	entry.usedAt = time.Now()
	return entry
}

// runSession outlives the call that has started it, so that a caller with a short timeout succeeds at its next attempt.
func (c *Client) runSession(relay *pb.Relay, entry *clientSession) {
	entry.session, entry.err = c.node.dialSession(c.ctx, relay, callerProtocol, c.node.newSessionConfig(answerWindow, 0))
	close(entry.dialed)
	if entry.err != nil {
		return
	}
	defer entry.session.Close()
	for !c.node.Credentials.IsRevoked(relay.GetName()) && !c.isIdle(entry) {
		select {
		case <-c.ctx.Done():
			return
		case <-entry.session.CloseChan():
			return
		case <-time.After(c.node.getTimeout()):
		}
	}
}

func (c *Client) isIdle(entry *clientSession) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return entry.session.NumStreams() == 0 && time.Since(entry.usedAt) >= idleTimeout
}
