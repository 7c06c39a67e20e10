package consensus

import (
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// connectionSet holds the Raft connections to and from one peer.
type connectionSet struct {
	mutex    sync.Mutex
	isClosed bool
	members  map[*peerConnection]struct{}
	// spares are the outbound members that Raft has not taken yet.
	spares []*peerConnection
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

func (s *connectionSet) closeIdle(minIdleTime time.Duration) {
	s.closeMatching(func(c *peerConnection) bool { return c.getIdleTime() >= minIdleTime })
}

// closeOtherProcesses closes the outbound connections that a restart of the peer has broken.
func (s *connectionSet) closeOtherProcesses(processID string) {
	s.closeMatching(func(c *peerConnection) bool { return c.isOutbound() && c.remoteProcessID != processID })
}

func (s *connectionSet) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.closeIdle(0)
}

// peerConnection is a Raft connection that records when it last made progress.
type peerConnection struct {
	net.Conn
	set             *connectionSet
	remoteProcessID string
	openedAt        time.Time
	// lastActivity is a duration since openedAt.
	lastActivity atomic.Int64
}

func (c *peerConnection) isOutbound() bool { return c.remoteProcessID != "" }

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
