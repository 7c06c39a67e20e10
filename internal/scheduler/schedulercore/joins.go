package schedulercore

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file tells gateways where whole copies are being built. An engine query then needs
// neither the commit that lists them, nor their whole floor.

// maxListedJoins bounds the message. Queries of a further version wait for the end of its join.
const maxListedJoins = 1 << 14

// listJoins returns nil if there is none.
func (c *Core) listJoins() *pb.JoinList {
	if !c.state.HasEngines() || c.state.IsRestoring() {
		return nil
	}
	var joins []*pb.Join
	for version := range c.state.SplitVersions() {
		join := &pb.Join{Version: version.ID()}
		for replica := range version.Replicas() {
			isJoining := replica.State() == placement.Assigned || replica.State() == placement.Confirmed
			if worker := replica.Worker(); isJoining && worker.Spec().GetHasEngine() {
				join.Workers = append(join.Workers, worker.ID())
			}
		}
		if len(join.Workers) > 0 && len(joins) < maxListedJoins {
			joins = append(joins, join)
		}
	}
	if joins == nil {
		return nil
	}
	return &pb.JoinList{Joins: joins}
}

// pushJoins sends the current list to each of streams that lacks it.
func (c *Core) pushJoins(streams ...*gatewayStream) {
	list := c.listJoins()
	update := &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Joins{Joins: cmp.Or(list, &pb.JoinList{})}}
	equalList := list
	for _, stream := range streams {
		if !stream.isSynchronized {
			continue
		}
		if stream.sentJoins == equalList || proto.Equal(stream.sentJoins, list) {
			equalList = stream.sentJoins
		} else {
			c.output.SendToGateway(stream.id, update)
		}
		stream.sentJoins = list
	}
}
