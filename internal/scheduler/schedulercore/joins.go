package schedulercore

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file tells gateways where whole copies are being built. An engine query then needs
// neither the commit that lists them, nor their whole floor, and neither does the read of a lost part.

// maxListedJoins bounds the message. Queries of a further version wait for the end of its join.
const maxListedJoins = 1 << 14

// listJoins returns nil if there is none.
func (c *Core) listJoins() *pb.JoinList {
	if c.state.IsRestoring() {
		return nil
	}
	var joins []*pb.Join
	for version := range c.state.SplitVersions() {
		join := &pb.Join{Version: version.ID(), Holders: listFallbackHolders(version)}
		for replica := range version.Replicas() {
			isJoining := replica.State() == placement.Assigned || replica.State() == placement.Confirmed
			if worker := replica.Worker(); isJoining && worker.Spec().GetHasEngine() {
				join.Workers = append(join.Workers, worker.ID())
			}
		}
		if len(join.Workers)+len(join.Holders) > 0 && len(joins) < maxListedJoins {
			joins = append(joins, join)
		}
	}
	if joins == nil {
		return nil
	}
	return &pb.JoinList{Joins: joins}
}

// listFallbackHolders returns pb.Join.Holders. A recovery can bring back parts that were deleted after a join.
func listFallbackHolders(version placement.Version) (holders []uint32) {
	for replica := range version.Replicas() {
		if replica.IsComplete() && replica.Worker().IsEligible() {
			holders = append(holders, replica.Worker().ID())
		}
	}
	if holders == nil || !slices.ContainsFunc(version.Parts(), func(part placement.Version) bool { return part.CountEligible(placement.Listed) == 0 }) {
		return nil
	}
	return holders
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
