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
func (c *Core) acceptHello(name string, hello *pb.Hello, now time.Duration) (*pb.Welcome, error) {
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
	if canChangeCluster := hello.GetHasNoChunks() && c.wasRestored(); c.namesOtherCluster(hello) && !canChangeCluster {
		c.foreignNode = foreignNode{name, truncateMessage(hello.GetClusterId()), now + foreignNodeTimeouts*c.state.Settings().SilenceTimeout()}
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

// getAwaitedClusterID returns the cluster whose restore the nodes are waiting for, or "".
func (c *Core) getAwaitedClusterID(now time.Duration) string {
	if c.hasPublished() || now >= c.foreignNode.expiresAt {
		return ""
	}
	return c.foreignNode.clusterID
}

// CheckNotAwaitingRestore fails while this cluster has never published a chunk, and refuses nodes of another.
func (c *Core) CheckNotAwaitingRestore(now time.Duration) error {
	if clusterID := c.getAwaitedClusterID(now); clusterID != "" {
		return state.Errorf(state.Conflict, "these schedulers have no chunks, and node %q belongs to cluster %q: restore that cluster's backup; or, if this cluster is meant to be new, stop the node or publish a chunk",
			c.foreignNode.name, clusterID)
	}
	return nil
}
