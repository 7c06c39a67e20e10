package handshake

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/rawio"
)

// Estimates of CPU time, for throttle.wait.
const (
	messageCost   = 60 * time.Microsecond
	handshakeCost = time.Millisecond
	// throttleQuantum is the work that a throttle passes between two yields.
	throttleQuantum = 2 * time.Millisecond
)

// throttle gives work a low priority, which goroutines do not have. Thousands of
// runnable goroutines would delay each step of Raft beyond the leader's lease, so
// they block here instead, and the next few proceed only after the goroutines that
// are runnable have had a turn. With an idle core, that is at once.
type throttle struct {
	mutex      sync.Mutex
	passedCost time.Duration
}

// wait precedes work that takes about cost.
func (t *throttle) wait(cost time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.passedCost += cost
	if t.passedCost >= throttleQuantum {
		t.passedCost = 0
		runtime.Gosched()
	}
}

// handshakeGate ranks handshakes below the other work of its throttle. Only one at a
// time queues there, so they get the CPU time that established streams leave, and
// a surge of connections cannot make those time out.
type handshakeGate struct {
	throttle
	turn *semaphore.Weighted
	// waitForCore keeps new streams out while the core cannot serve those that it has.
	waitForCore func()
}

func newHandshakeGate(waitForCore func()) *handshakeGate {
	return &handshakeGate{turn: semaphore.NewWeighted(1), waitForCore: waitForCore}
}

// waitForHandshake fails only when ctx ends.
func (g *handshakeGate) waitForHandshake(ctx context.Context) error {
	if err := g.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.turn.Release(1)
	g.waitForCore()
	g.wait(handshakeCost)
	return ctx.Err()
}

// throttledListener accepts connections of type *throttledConn.
type throttledListener struct {
	net.Listener
	// accepts is separate from the workers' throttle, which a peer must not wait for.
	accepts throttle
}

func (l *throttledListener) Accept() (net.Conn, error) {
	l.accepts.wait(messageCost)
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &throttledConn{Conn: rawio.WrapConn(connection)}, nil
}

// throttledConn throttles all work that its input causes, the teardown included, once throttle is set.
type throttledConn struct {
	net.Conn
	throttle atomic.Pointer[throttle]
}

func (c *throttledConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if current := c.throttle.Load(); current != nil {
		current.wait(messageCost)
	}
	return byteCount, err
}
