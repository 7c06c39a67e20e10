package consensus

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file detects a leader that accepts no connection. Raft uses only those that the
// leader dials, but reports and calls use those that the other nodes dial.

const (
	// No release serves connectivityPath. Any response shows that the request has arrived.
	connectivityPath = PathPrefix + "connectivity"
	// connectivityPaddingBytes fills a packet, which a path with a wrong MTU drops.
	connectivityPaddingBytes = 1500
)

// probeLeader maintains n.unreachableLeader until Close.
func (n *Node) probeLeader() {
	for {
		name, _ := n.GetLeader()
		if !ctxtime.Sleep(n.ctx, 2*n.getTimeouts().query) {
			return
		}
		n.unreachableLeader.Store(n.findUnreachableLeader(name))
	}
}

func (n *Node) isCurrentLeader(name string) bool {
	current, _ := n.GetLeader()
	return current == name
}

// findUnreachableLeader returns nil if the other follower accepts no connection either:
// the fault is then this node's, or one that a new leader would have too.
func (n *Node) findUnreachableLeader(name string) *peer {
	leader, isPeer := n.peers[name]
	// A new leader is not probed in its first interval, in which all nodes reconnect.
	if !isPeer || !n.isCurrentLeader(name) || n.canConnect(leader) {
		return nil
	}
	// A leader that has ended is replaced within this time.
	ctxtime.Sleep(n.ctx, n.getTimeouts().query)
	if !n.isCurrentLeader(name) {
		return nil
	}
	for _, other := range n.peers {
		if other != leader && n.canConnect(other) {
			return leader
		}
	}
	return nil
}

// canConnect opens a new connection, because a stateful firewall keeps the established ones.
func (n *Node) canConnect(p *peer) bool {
	ctx, cancel := context.WithTimeout(n.ctx, n.getTimeouts().dial+n.getTimeouts().query)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+p.addresses.getActive()+connectivityPath, nil)
	if err != nil {
		return false
	}
	request.Header.Set("Chunksched-Padding", strings.Repeat("0", connectivityPaddingBytes))
	transport := &http.Transport{
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return n.config.Dial(ctx, p.name, address)
		},
		DisableKeepAlives: true,
	}
	response, err := transport.RoundTrip(request)
	return err == nil && response.Body.Close() == nil
}

// isUnreachableLeader reports whether both peers state that they can connect to each other, and not to this node.
func (n *Node) isUnreachableLeader() bool {
	for _, p := range n.peers {
		if status := p.getStatus(); status == nil || status.UnreachableLeader != n.config.Name {
			return false
		}
	}
	return true
}
