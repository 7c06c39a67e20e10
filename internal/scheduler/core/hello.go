package core

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file decides which nodes belong to this cluster. Schedulers that have lost all their
// disks start a new one, which must not pass for the former, and must bind no node for good.

// foreignNodeTimeouts is how long a refused node counts as waiting, in silence timeouts. It
// tries each scheduler about once in each.
const foreignNodeTimeouts = 5

// foreignNode is the last node that was refused for its cluster ID.
type foreignNode struct {
	name, clusterID string
	expiresAt       time.Duration
}

// acceptHello returns the answer to a node's Hello, or why it is refused.
func (c *Core) acceptHello(name string, isGateway bool, hello *pb.Hello, now time.Duration) (*pb.Welcome, error) {
	clusterID := c.state.ClusterID()
	switch {
	case clusterID == "":
		return nil, state.Errorf(state.Unavailable, "the cluster is not yet initialized")
	case hello.GetProtocolVersion() < nodeprotocol.MinProtocolVersion:
		return nil, state.Errorf(state.Conflict, "node %q is too old: it speaks protocol version %d, and the scheduler needs at least %d",
			name, hello.GetProtocolVersion(), nodeprotocol.MinProtocolVersion)
	}
	if err := c.checkRevocation(name); err != nil {
		return nil, err
	}
	// A gateway without a snapshot names a cluster whose chunks it served before its restart.
	isUnused := !isGateway || hello.GetApplied() != 0
	if canChangeCluster := hello.GetHasNoChunks() && (c.wasRestored() || c.hasPublished() && isUnused); c.namesOtherCluster(hello) && !canChangeCluster {
		c.foreignNode = foreignNode{name, truncateMessage(hello.GetClusterId()), now + foreignNodeTimeouts*c.state.Settings().SilenceTimeout()}
		if isGateway {
			c.foreignGateway = c.foreignNode
		}
		if err := c.CheckNotAwaitingRestore(now); err != nil {
			// These gateways connected first. Their next Welcome makes them discard the empty snapshot.
			for _, header := range c.gateways.listHeaders() {
				c.closeStream(header.id, err)
			}
		}
		return nil, state.Errorf(state.Conflict,
			"node %q belongs to cluster %.100q, and this is cluster %q: restore that cluster's backup, or empty the node's data directory",
			name, hello.GetClusterId(), clusterID)
	}
	return &pb.Welcome{ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: clusterID, Settings: c.state.Settings().ToProto()}, nil
}

// namesOtherCluster means, for an accepted Hello, that the stream gets only the Welcome:
// the numbers of its reports are the other cluster's.
func (c *Core) namesOtherCluster(hello *pb.Hello) bool {
	return hello.GetClusterId() != "" && hello.GetClusterId() != c.state.ClusterID()
}

func (c *Core) wasRestored() bool { return nodeprotocol.GetEpoch(c.state.Number()) > 0 }

func (c *Core) hasPublished() bool {
	return c.machine.routing.VersionCount() > 0 || c.machine.routing.HistoryStart() > 0
}

// isEmpty reports whether the cluster has neither a dataset nor a worker.
func (c *Core) isEmpty() bool {
	for range c.state.Workers() {
		return false
	}
	return !c.machine.routing.HasDatasets()
}

// findWaitingNode returns the node that shows that this cluster stands in for a lost one, or the zero value.
// After a publication only a gateway counts, and only while this cluster has none of its own.
func (c *Core) findWaitingNode(now time.Duration) foreignNode {
	switch {
	case !c.hasPublished() && now < c.foreignNode.expiresAt:
		return c.foreignNode
	case c.CheckNoGatewayAwaitsRestore(now) != nil:
		return c.foreignGateway
	}
	return foreignNode{}
}

// getAwaitedClusterID returns the cluster whose restore the nodes are waiting for, or "".
func (c *Core) getAwaitedClusterID(now time.Duration) string { return c.findWaitingNode(now).clusterID }

// CheckNotAwaitingRestore fails while nodes are waiting for the restore of another cluster.
func (c *Core) CheckNotAwaitingRestore(now time.Duration) error {
	node := c.findWaitingNode(now)
	switch {
	case node.clusterID == "":
		return nil
	case c.hasPublished():
		return c.CheckNoGatewayAwaitsRestore(now)
	}
	return state.Errorf(state.Conflict, "these schedulers have no chunks, and node %q belongs to cluster %q: restore that cluster's backup; "+
		"or, if this cluster is meant to be new, stop that cluster's gateways and publish a chunk", node.name, node.clusterID)
}

// CheckNoGatewayAwaitsRestore fails while the only gateways are another cluster's. None would serve a change.
func (c *Core) CheckNoGatewayAwaitsRestore(now time.Duration) error {
	if c.wasRestored() || len(c.state.Gateways()) > 0 || now >= c.foreignGateway.expiresAt {
		return nil
	}
	return state.Errorf(state.Conflict, "these schedulers have no gateway, and gateway %q belongs to cluster %q: restore that cluster's backup, or stop the gateway",
		c.foreignGateway.name, c.foreignGateway.clusterID)
}
