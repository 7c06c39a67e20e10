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
	// OnDrain, if set before the first Connect, must close the idle connections to a worker, whose relay is about to stop.
	OnDrain func(workerName string)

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
	// The client's mutex guards these. connections has the name of each one's worker.
	usedAt      time.Time
	connections map[*stream]string
	isDraining  bool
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
			connection, err = c.openStream(ctx, entry, workerName, mode)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("through %s: %w", relay.GetAddress(), err)
	}
	return connection, nil
}

func (c *Client) openStream(ctx context.Context, entry *clientSession, workerName string, mode Mode) (net.Conn, error) {
	opened, err := entry.session.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	connection := &stream{inner: opened}
	c.trackConnection(entry, connection, workerName)
	return startStream(ctx, connection, appendText([]byte{byte(mode)}, workerName))
}

func (c *Client) getSession(relay *pb.Relay) *clientSession {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := relayKey{relay.GetName(), relay.GetAddress()}
	entry := c.sessions[key]
	if entry == nil {
		entry = &clientSession{dialed: make(chan struct{}), connections: map[*stream]string{}}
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
	config := c.node.newSessionConfig(answerWindow, 0)
	if c.OnDrain != nil {
		config.MaxIncomingStreams = 1
	}
	entry.session, entry.err = c.node.dialSession(c.ctx, relay, callerProtocol, config)
	close(entry.dialed)
	if entry.err != nil {
		return
	}
	defer entry.session.Close()
	go c.answerDrain(entry)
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
