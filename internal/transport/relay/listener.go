package relay

import (
	"context"
	"net"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// mergedListener accepts the connections of a listener and those of tunnels.
type mergedListener struct {
	net.Listener
	accepted chan net.Conn
	failures chan error
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

// WrapListener returns a listener that also accepts the connections of the tunnels. Call it once.
func (t *Tunnels) WrapListener(direct net.Listener) net.Listener {
	// Like the tunnels, its connections use the worker's uplink.
	socket.PreferBBR(direct)
	l := &mergedListener{Listener: direct, accepted: t.accepted, failures: make(chan error)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptDirect()
	return l
}

// acceptDirect leaves the backoff after an error to the caller of Accept.
func (l *mergedListener) acceptDirect() {
	for l.ctx.Err() == nil {
		connection, err := l.Listener.Accept()
		if err != nil {
			select {
			case l.failures <- err:
			case <-l.ctx.Done():
			}
			continue
		}
		select {
		case l.accepted <- connection:
		case <-l.ctx.Done():
			_ = connection.Close()
		}
	}
}

func (l *mergedListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case err := <-l.failures:
		return nil, err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *mergedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
