package consensus

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// testNetwork is an in-memory network for a synctest bubble. A cut link holds
// its data, as TCP does, so healing it delivers delayed messages.
type testNetwork struct {
	ctx context.Context
	// bytesPerSecond limits each direction of each connection, unless it is 0.
	bytesPerSecond atomic.Int64

	mutex     sync.Mutex
	listeners map[string]*testListener
	// healed has an open channel for each link that is cut.
	healed map[testLink]chan struct{}
	// oneWayDelay applies to new data on all links.
	oneWayDelay time.Duration
	dialCounts  map[string]int
}

// testLink carries the connections that from dials to the node named to.
type testLink struct{ from, to string }

func newTestNetwork(ctx context.Context) *testNetwork {
	return &testNetwork{ctx: ctx, listeners: map[string]*testListener{}, healed: map[testLink]chan struct{}{}, dialCounts: map[string]int{}}
}

func (n *testNetwork) cutLink(from, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.healed[testLink{from, to}] == nil {
		n.healed[testLink{from, to}] = make(chan struct{})
	}
}

func (n *testNetwork) healLink(from, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if healed := n.healed[testLink{from, to}]; healed != nil {
		close(healed)
		delete(n.healed, testLink{from, to})
	}
}

func (n *testNetwork) isolate(name string) {
	for _, other := range testNames {
		n.cutLink(name, other)
		n.cutLink(other, name)
	}
}

func (n *testNetwork) healAll() {
	for _, from := range testNames {
		for _, to := range testNames {
			n.healLink(from, to)
		}
	}
}

func (n *testNetwork) setRoundTrip(roundTrip time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.oneWayDelay = roundTrip / 2
}

func (n *testNetwork) getDelay() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.oneWayDelay
}

func (n *testNetwork) getDialCount(address string) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.dialCounts[address]
}

func (n *testNetwork) waitUntilHealed(ctx context.Context, link testLink) error {
	n.mutex.Lock()
	healed := n.healed[link]
	n.mutex.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (n *testNetwork) listen(addresses ...string) *testListener {
	listener := &testListener{connections: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(n.ctx)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, address := range addresses {
		n.listeners[address] = listener
	}
	return listener
}

func (n *testNetwork) dial(ctx context.Context, link testLink, address string) (net.Conn, error) {
	n.mutex.Lock()
	n.dialCounts[address]++
	n.mutex.Unlock()
	if err := n.waitUntilHealed(ctx, link); err != nil {
		return nil, err
	}
	// The TCP and TLS handshakes take one round trip each.
	if delay := n.getDelay(); delay > 0 && !ctxtime.Sleep(ctx, 4*delay) {
		return nil, ctx.Err()
	}
	n.mutex.Lock()
	listener := n.listeners[address]
	n.mutex.Unlock()
	if listener != nil {
		client, clientRelay := net.Pipe()
		server, serverRelay := net.Pipe()
		select {
		case listener.connections <- authenticatedConnection{Conn: server, peerName: link.from}:
			go n.relay(link, clientRelay, serverRelay)
			go n.relay(link, serverRelay, clientRelay)
			return client, nil
		case <-listener.ctx.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: connection refused", address)
}

func (n *testNetwork) relay(link testLink, source, destination net.Conn) {
	type segment struct {
		data    []byte
		arrival time.Time
	}
	segments := make(chan segment, 256)
	go func() {
		defer close(segments)
		for buffer := make([]byte, 16<<10); ; {
			count, err := source.Read(buffer)
			segments <- segment{data: append([]byte(nil), buffer[:count]...), arrival: time.Now().Add(n.getDelay())}
			if err != nil {
				return
			}
		}
	}()
	defer destination.Close()
	for next := range segments {
		// Timers that are already due crash the race detector of Go 1.26 when two fire at once in a bubble.
		if delay := time.Until(next.arrival); delay > 0 {
			ctxtime.Sleep(n.ctx, delay)
		}
		if rate := n.bytesPerSecond.Load(); rate > 0 && len(next.data) > 0 {
			ctxtime.Sleep(n.ctx, time.Duration(len(next.data))*time.Second/time.Duration(rate))
		}
		if n.waitUntilHealed(n.ctx, link) != nil {
			source.Close()
		} else if len(next.data) > 0 {
			// The relay in the other direction passes a close on to source.
			_, _ = destination.Write(next.data)
		}
	}
}

// authenticatedConnection reports the dialer's name as its remote address.
type authenticatedConnection struct {
	net.Conn
	peerName string
}

func (c authenticatedConnection) RemoteAddr() net.Addr { return memberAddress(c.peerName) }

type testListener struct {
	ctx         context.Context
	cancel      context.CancelFunc
	connections chan net.Conn
}

func (l *testListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *testListener) Close() error   { l.cancel(); return nil }
func (l *testListener) Addr() net.Addr { return memberAddress("listener") }
