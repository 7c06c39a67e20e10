package schedulercore

import (
	"cmp"
	"net"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file passes the list of relays from the gateways' reports, through barriers, to the nodes that need it.

// maxRelayCount bounds a barrier.
const maxRelayCount = 256

// parseRelayAddress returns "" unless address is a host:port.
func parseRelayAddress(address string) string {
	if _, _, err := net.SplitHostPort(address); err != nil || address != nodeprotocol.TruncateMessage(address) {
		return ""
	}
	return address
}

// listRelays returns nil if there is none. It keeps the entries of the gateways that have yet to report in this term.
func (l *leader) listRelays() *pb.RelayList {
	var relays []*pb.Relay
	for _, gateway := range l.gateways.listProcesses() {
		if gateway.relayAddress != "" {
			relays = append(relays, &pb.Relay{Name: gateway.name, Address: gateway.relayAddress, Site: gateway.site})
		}
		for _, relay := range l.core.relays.GetRelays() {
			if !gateway.hasReported && relay.GetName() == gateway.name {
				relays = append(relays, relay)
			}
		}
	}
	if len(relays) == 0 {
		return nil
	}
	slices.SortStableFunc(relays, func(a, b *pb.Relay) int { return cmp.Compare(a.GetAddress(), b.GetAddress()) })
	relays = slices.CompactFunc(relays, func(a, b *pb.Relay) bool { return a.GetAddress() == b.GetAddress() })
	return &pb.RelayList{Relays: relays[:min(len(relays), maxRelayCount)]}
}

// observeRelays takes the list of a periodic barrier.
func (c *Core) observeRelays(list *pb.RelayList) {
	if c.relays == nil || !nodeprotocol.AreRelaysEqual(c.relays.GetRelays(), list.GetRelays()) {
		c.relays = cmp.Or(list, &pb.RelayList{})
	}
}

// takeUnsentRelays returns pb.Heartbeat.Relays for the stream.
func (c *Core) takeUnsentRelays(stream *streamHeader) *pb.RelayList {
	if stream.sentRelays == c.relays {
		return nil
	}
	stream.sentRelays = c.relays
	return c.relays
}
