package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file decides which nodes belong to this cluster. Schedulers that have lost their disks and
// their archive start a new one, which must not pass for the former, and must bind no node for good.

// foreignNodeTimeouts is how long a refused node counts as waiting, in silence timeouts. It
// tries each scheduler about once in each.
const foreignNodeTimeouts = 5

// foreignNode is a node that was refused for its cluster ID.
type foreignNode struct {
	name, clusterID string
	expiresAt       time.Duration
}

// acceptHello returns the answer to a node's Hello, or why it is refused. It sets the position of header.
func (c *Core) acceptHello(
	header *streamHeader, isGateway bool, hello *pb.Hello, now time.Duration,
) (*pb.Welcome, error) {
	clusterID, name := c.state.ClusterID(), header.name
	switch {
	case clusterID == "":
		return nil, catalog.Errorf(catalog.Unavailable, "the cluster is not yet initialized")
	case hello.GetProtocolVersion() < nodeprotocol.MinProtocolVersion:
		return nil, catalog.Errorf(catalog.Conflict, "node %q is too old: it speaks protocol version %d, and the scheduler needs at least %d",
			name, hello.GetProtocolVersion(), nodeprotocol.MinProtocolVersion)
	case hello.GetFeatureLevel() < nodeprotocol.FeatureLevel:
		return nil, c.refuseOutdatedNode(name, isGateway, hello, now)
	}
	if err := c.checkRevocation(name); err != nil {
		return nil, err
	}
	header.position = c.decodeHelloPosition(hello)
	// A gateway without a snapshot names a cluster whose chunks it served before its restart.
	isUnused := !isGateway || hello.GetApplied() != 0
	if canChangeCluster := hello.GetHasNoChunks() && (c.wasRestored() || c.hasPublished() && isUnused); c.namesOtherCluster(hello) && !canChangeCluster {
		expiresAt := now + foreignNodeTimeouts*c.state.Settings().SilenceTimeout()
		node := foreignNode{name: name, clusterID: nodeprotocol.TruncateMessage(hello.GetClusterId()),
			expiresAt: expiresAt}
		if header.position != (generation.Position{}) {
			c.presentForeignPosition(hello.GetClusterId(), header.position, now)
			c.provenForeignNode = foreignNode{clusterID: hello.GetClusterId(), expiresAt: expiresAt}
		}
		if c.recordForeignNode(node, isGateway); isGateway && !hello.GetIsStale() {
			c.foreignGatewayServesUntil = expiresAt
		}
		if err := c.CheckNotAwaitingRestore(now); err != nil && !c.hasPublished() {
			// These gateways connected first. Their next Welcome makes them discard the empty snapshot.
			for _, header := range listHeaders(&c.gateways) {
				c.closeStream(header.id, err)
			}
		}
		return nil, catalog.Errorf(catalog.Conflict,
			"node %q belongs to cluster %.100q, and this is cluster %q: restore that cluster's backup, or empty the node's data directory",
			name, hello.GetClusterId(), clusterID)
	}
	welcome := &pb.Welcome{
		ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: clusterID, Settings: c.state.Settings().ToProto(),
		Epoch: new(c.state.Catalog().Epoch()), EpochStart: c.state.Catalog().EpochStart(),
	}
	if c.namesOtherCluster(hello) {
		return welcome, nil
	}
	if !c.PresentPosition(clusterID, header.position, now) {
		return nil, catalog.Errorf(catalog.Unavailable,
			"node %q has seen snapshot %d and record %d, which this scheduler's history lacks: it is at snapshot %d",
			name, header.position.Number, header.position.Sequence, c.state.Number())
	}
	welcome.SignedPosition = c.offerPosition(header)
	return welcome, nil
}

// namesOtherCluster means, for an accepted Hello, that the stream gets only the Welcome:
// the numbers of its reports are the other cluster's.
func (c *Core) namesOtherCluster(hello *pb.Hello) bool {
	return hello.GetClusterId() != "" && hello.GetClusterId() != c.state.ClusterID()
}

// wasRestored is false for an empty cluster that has only recovered from its own archive.
func (c *Core) wasRestored() bool {
	return len(c.state.Catalog().LostHistories()) > 0 || c.state.Catalog().Epoch() > 0 && c.hasPublished()
}

func (c *Core) hasPublished() bool {
	switch {
	case c.machine.routing.VersionCount() > 0:
		return true
	case c.state.Catalog().Epoch() == 0:
		return c.machine.routing.HistoryStart() > 0
	}
	// A recovery starts a history even without chunks.
	for dataset := range c.state.Datasets() {
		if dataset.VisibleChunks() > 0 {
			return true
		}
	}
	return len(c.state.Catalog().LostHistories()) > 0
}

// recordForeignNode follows the refusal of a node for its cluster ID.
func (c *Core) recordForeignNode(node foreignNode, isGateway bool) {
	if isGateway {
		c.foreignGateway = node
	} else if !c.hasPublished() {
		c.foreignWorkers = append(slices.DeleteFunc(c.foreignWorkers, func(known foreignNode) bool { return known.name == node.name }), node)
	}
}

// IsInUse reports whether the cluster has chunks, or a backup has filled it.
func (c *Core) IsInUse() bool {
	return c.machine.routing.VersionCount() > 0 || len(c.state.Catalog().LostHistories()) > 0
}

// findWaitingNode returns the node that shows that this cluster stands in for a lost one, or the zero value. It has no name if the credentials show that.
// No node stops a cluster that is in use: one that was restored, or has published and has a gateway, even a silent one.
func (c *Core) findWaitingNode(now time.Duration) foreignNode {
	hasGateway := len(c.state.Gateways())+len(c.state.SilentGateways()) > 0
	switch {
	case c.wasRestored() || c.hasPublished() && hasGateway:
	case now < c.foreignGateway.expiresAt:
		return c.foreignGateway
	case !c.hasPublished() && c.areWorkersWaiting(now):
		return c.foreignWorkers[len(c.foreignWorkers)-1]
	}
	if former := c.config.FormerClusterID; former != "" && former != c.state.ClusterID() && !c.IsInUse() {
		return foreignNode{clusterID: former}
	}
	if c.config.FormerClusterID == "" && !c.IsInUse() && !c.hasPublished() && c.isStartedLate() {
		return foreignNode{clusterID: nodeprotocol.UnknownClusterID}
	}
	return foreignNode{}
}

// areWorkersWaiting reports whether over a third of the workers are refused. Volunteers
// are not trusted, so a single one counts only while the cluster has no worker.
func (c *Core) areWorkersWaiting(now time.Duration) bool {
	refusedCount, registeredCount := 0, 0
	for _, worker := range c.foreignWorkers {
		if now < worker.expiresAt {
			refusedCount++
		}
	}
	for range c.state.Workers() {
		registeredCount++
	}
	return 2*refusedCount > registeredCount && (refusedCount > 1 || registeredCount == 0)
}

// getAwaitedClusterID returns the cluster whose restore the nodes are waiting for, or "".
func (c *Core) getAwaitedClusterID(now time.Duration) string { return c.findWaitingNode(now).clusterID }

func (c *Core) isUnpublishedAndAwaitingRestore(now time.Duration) bool {
	return !c.hasPublished() && c.getAwaitedClusterID(now) != ""
}

// CheckNotAwaitingRestore fails while nodes are waiting for the restore of another cluster.
func (c *Core) CheckNotAwaitingRestore(now time.Duration) error {
	node := c.findWaitingNode(now)
	switch {
	case node.clusterID == "":
		return nil
	case node.name == "" && node.clusterID == nodeprotocol.UnknownClusterID:
		return catalog.Errorf(catalog.Conflict, nodeprotocol.LateStartProblem)
	case node.name == "":
		return catalog.Errorf(catalog.Conflict, "these schedulers have no chunks, and their credentials have served cluster %q: correct --archive and empty their data directories, "+
			"or restore that cluster's backup; or, if this cluster is meant to be new, create new credentials with 'chunksched init'", node.clusterID)
	case c.hasPublished():
		return catalog.Errorf(catalog.Conflict, "these schedulers have no gateway, and gateway %q belongs to cluster %q: restore that cluster's backup, or stop the gateway",
			node.name, node.clusterID)
	}
	return catalog.Errorf(catalog.Conflict, "these schedulers have no chunks, and node %q belongs to cluster %q: restore that cluster's backup; "+
		"or, if this cluster is meant to be new, stop that cluster's nodes until you publish a chunk, or create new credentials with 'chunksched init'", node.name, node.clusterID)
}
