// Package proxy is a TCP proxy that injects network faults into one link.
package proxy

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// queueLength bounds the reads that a delayed direction holds back.
	queueLength = 256
	bufferSize  = 8 << 10
	// maxResponseTime bounds what Slowdown multiplies, so that an idle period
	// does not count as response time.
	maxResponseTime = 20 * time.Millisecond
	dialTimeout     = 5 * time.Second
	// acceptRetryDelay applies while the process is out of file descriptors.
	acceptRetryDelay = 10 * time.Millisecond
)

// Conditions are the faults of a link. The zero value is a healthy link.
type Conditions struct {
	// Partitioned holds all bytes, as a network that drops packets does. They
	// arrive when it ends, unless the connection was closed.
	Partitioned bool
	// Delay applies to the bytes from the target. It builds up at one second per
	// second, on each connection, so that gaps between messages at most double: a
	// sudden delay would look like silence, which is a different fault.
	Delay time.Duration
	// Slowdown above one multiplies the target's response time.
	Slowdown float64
}

// Proxy forwards the connections to a loopback port to a target address.
type Proxy struct {
	listener net.Listener
	target   string
	group    sync.WaitGroup

	mutex      sync.Mutex
	conditions Conditions
	delayStart time.Time
	// changed is closed, and replaced, when conditions change.
	changed     chan struct{}
	connections map[*connection]bool
	closed      bool
}

// Start listens on a free loopback port.
func Start(target string) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, target: target, changed: make(chan struct{}), connections: map[*connection]bool{}}
	p.group.Go(func() { AcceptConnections(listener, p.addConnection) })
	return p, nil
}

// Address returns the host:port that clients connect to.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// SetConditions replaces the conditions, for open connections too.
func (p *Proxy) SetConditions(conditions Conditions) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conditions.Delay == 0 {
		p.delayStart = time.Now()
	}
	p.conditions = conditions
	close(p.changed)
	p.changed = make(chan struct{})
}

// Close closes the listener and every connection, and waits for their goroutines.
func (p *Proxy) Close() {
	p.mutex.Lock()
	p.closed = true
	_ = p.listener.Close()
	for connection := range p.connections {
		connection.cancel()
	}
	p.mutex.Unlock()
	p.group.Wait()
}

// AcceptConnections passes each connection to onConnection until listener is closed.
func AcceptConnections(listener net.Listener, onConnection func(net.Conn)) {
	for {
		client, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetryDelay)
		default:
			onConnection(client)
		}
	}
}

func (p *Proxy) addConnection(client net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connection := newConnection(p, client)
	p.connections[connection] = true
	if p.closed {
		connection.cancel()
	}
	p.group.Go(func() {
		connection.run(p.target)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.connections, connection)
	})
}

func (p *Proxy) getConditions() (conditions Conditions, delayStart time.Time, changed <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.conditions, p.delayStart, p.changed
}

func (p *Proxy) isSlowed() bool {
	conditions, _, _ := p.getConditions()
	return conditions.Delay > 0 || conditions.Slowdown > 1
}
