package schedulercore

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file tells a gateway that starts from a full snapshot which further replicas the earlier snapshots list.

// maxListedRetirements keeps the message below MaxUpdateBytes. The latest are listed.
const maxListedRetirements = 1 << 16

// retiredReplicaCache lets the gateways that start together share one scan.
type retiredReplicaCache struct {
	number   uint64
	replicas []*pb.RetiredReplica
}

func (c *Core) pushRetiredReplicas(stream *gatewayStream) {
	if c.retiredReplicas.number != c.state.Number() {
		c.retiredReplicas = retiredReplicaCache{c.state.Number(), listRetiredReplicas(c.state)}
	}
	if replicas := c.retiredReplicas.replicas; len(replicas) > 0 {
		c.output.SendToGateway(stream.id, &pb.GatewayUpdate{Update: &pb.GatewayUpdate_RetiredReplicas{RetiredReplicas: &pb.RetiredReplicaList{Replicas: replicas}}})
	}
}

// listRetiredReplicas returns the oldest first.
func listRetiredReplicas(current *placement.State) (replicas []*pb.RetiredReplica) {
	for version := range current.IrregularVersions() {
		for replica := range version.Replicas() {
			if replica.State() == placement.Retired && version.Phase() == catalog.Visible {
				replicas = append(replicas, &pb.RetiredReplica{Version: version.ID(), Worker: replica.Worker().ID(), RetiredIn: replica.Since()})
			}
		}
	}
	slices.SortStableFunc(replicas, func(a, b *pb.RetiredReplica) int { return cmp.Compare(a.RetiredIn, b.RetiredIn) })
	return replicas[max(len(replicas)-maxListedRetirements, 0):]
}
