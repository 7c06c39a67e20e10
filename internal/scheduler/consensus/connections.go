package consensus

import (
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minBytesPerSecond is the slowest link on which a request of any size meets its deadline.
	minBytesPerSecond = 16 << 10
	// A request of largeRequestBytes can delay the status queries on a slow link beyond their timeout.
	largeRequestBytes = 32 << 10
)

// connectionSet holds the Raft connections to and from one peer.
type connectionSet struct {
	mutex    sync.Mutex
	isClosed bool
	members  map[*peerConnection]struct{}
	// spares are the outbound members that Raft has not taken yet.
	spares []*peerConnection
	// isLinkSlow means that the latest large request was idle for longer than closeIdle allows.
	isLinkSlow atomic.Bool
	// maxIdleTime is the limit of closeIdle.
	maxIdleTime time.Duration
}

// add registers a connection. remoteProcessID is empty for an inbound one.
// After close it returns a closed connection.
func (s *connectionSet) add(connection net.Conn, remoteProcessID string) *peerConnection {
	added := &peerConnection{Conn: connection, set: s, remoteProcessID: remoteProcessID, openedAt: time.Now()}
	s.mutex.Lock()
	s.members[added] = struct{}{}
	isClosed := s.isClosed
	s.mutex.Unlock()
	if isClosed {
		added.Close()
	}
	return added
}

func (s *connectionSet) addSpare(connection *peerConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spares = append(s.spares, connection)
}

// takeSpare returns nil if there is none.
func (s *connectionSet) takeSpare() *peerConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.spares) == 0 {
		return nil
	}
	spare := s.spares[0]
	s.spares = s.spares[1:]
	return spare
}

func (s *connectionSet) listMatching(matches func(*peerConnection) bool) []*peerConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.members)), func(c *peerConnection) bool { return !matches(c) })
}

func (s *connectionSet) countOutbound() int {
	return len(s.listMatching((*peerConnection).isOutbound))
}

func (s *connectionSet) closeMatching(matches func(*peerConnection) bool) {
	for _, connection := range s.listMatching(matches) {
		connection.Close()
	}
}

// closeIdle follows a failed status query. It ends a large request only once, and leaves its repetition to the deadline.
func (s *connectionSet) closeIdle() {
	s.closeMatching(func(c *peerConnection) bool {
		return c.getIdleTime() >= s.maxIdleTime && (c.unansweredBytes.Load() < largeRequestBytes || !s.isLinkSlow.Swap(true))
	})
}

// closeOtherProcesses closes the outbound connections that a restart of the peer has broken.
func (s *connectionSet) closeOtherProcesses(processID string) {
	s.closeMatching(func(c *peerConnection) bool { return c.isOutbound() && c.remoteProcessID != processID })
}

func (s *connectionSet) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.closeMatching(func(*peerConnection) bool { return true })
}

// peerConnection is a Raft connection that records when it last made progress.
type peerConnection struct {
	net.Conn
	set             *connectionSet
	remoteProcessID string
	openedAt        time.Time
	// lastActivity is a duration since openedAt.
	lastActivity atomic.Int64
	// unansweredBytes counts what was written since the last read, from writeStartedAt on, which is like lastActivity.
	unansweredBytes, writeStartedAt atomic.Int64
	// Only the goroutine that sends the current request uses deadline.
	deadline time.Time
}

func (c *peerConnection) isOutbound() bool { return c.remoteProcessID != "" }

func (c *peerConnection) Read(buffer []byte) (int, error) {
	defer c.recordActivity()
	count, err := c.Conn.Read(buffer)
	if count > 0 && c.unansweredBytes.Swap(0) >= largeRequestBytes {
		c.set.isLinkSlow.Store(time.Since(c.openedAt)-time.Duration(c.writeStartedAt.Load()) >= c.set.maxIdleTime)
	}
	return count, err
}

func (c *peerConnection) SetDeadline(deadline time.Time) error {
	c.deadline = deadline
	return c.Conn.SetDeadline(deadline)
}

// SetWriteDeadline is what a pipeline calls in place of SetDeadline.
func (c *peerConnection) SetWriteDeadline(deadline time.Time) error {
	c.deadline = deadline
	return c.Conn.SetWriteDeadline(deadline)
}

// Write extends the deadline, which Raft sets without regard to the size of the entries.
func (c *peerConnection) Write(data []byte) (int, error) {
	unansweredBytes := c.unansweredBytes.Add(int64(len(data)))
	isFirst := unansweredBytes == int64(len(data))
	if isFirst {
		c.writeStartedAt.Store(int64(time.Since(c.openedAt)))
	}
	// The further small requests of a pipeline fit in the socket's buffer, so they show no progress.
	if isFirst || unansweredBytes >= largeRequestBytes {
		c.recordActivity()
		defer c.recordActivity()
	}
	if !c.deadline.IsZero() {
		if err := c.SetDeadline(c.deadline.Add(time.Duration(len(data)) * time.Second / minBytesPerSecond)); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(data)
}

func (c *peerConnection) recordActivity() { c.lastActivity.Store(int64(time.Since(c.openedAt))) }

func (c *peerConnection) getIdleTime() time.Duration {
	lastActivity := time.Duration(c.lastActivity.Load()) // Loaded first, so the result is never negative.
	return time.Since(c.openedAt) - lastActivity
}

func (c *peerConnection) Close() error {
	c.set.mutex.Lock()
	delete(c.set.members, c)
	c.set.spares = slices.DeleteFunc(c.set.spares, func(spare *peerConnection) bool { return spare == c })
	c.set.mutex.Unlock()
	return c.Conn.Close()
}
