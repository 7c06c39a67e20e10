package schedulercore

import (
	"cmp"
	"net"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file passes the lists of relays and owners from the gateways' reports, through barriers, to the nodes.

const (
	// maxRelayCount bounds a barrier.
	maxRelayCount = 256
	// maxOwnersPerSite bounds the connections of each gateway to owners of hot blocks.
	maxOwnersPerSite = 16
)

// parseRelayAddress returns "" unless address is a host:port.
func parseRelayAddress(address string) string {
	if _, _, err := net.SplitHostPort(address); err != nil || address != nodeprotocol.TruncateMessage(address) {
		return ""
	}
	return address
}

// listRelays returns nil if there is neither a relay nor an owner.
func (l *leader) listRelays() *pb.RelayList {
	relays := l.listAddresses(l.core.relays.GetRelays(), func(g *gatewayTracker) string { return g.relayAddress })
	owners := l.listAddresses(l.core.relays.GetOwners(), func(g *gatewayTracker) string { return g.ownerAddress })
	countsBySite := map[string]int{}
	owners = slices.DeleteFunc(owners, func(owner *pb.Relay) bool {
		countsBySite[owner.GetSite()]++
		return countsBySite[owner.GetSite()] > maxOwnersPerSite
	})
	if len(relays)+len(owners) == 0 {
		return nil
	}
	relays, owners = relays[:min(len(relays), maxRelayCount)], owners[:min(len(owners), maxRelayCount)]
	return &pb.RelayList{Relays: relays, Owners: owners}
}

// listAddresses sorts by address. It keeps the previous entries of the gateways that have yet to report in this term.
func (l *leader) listAddresses(previous []*pb.Relay, getAddress func(*gatewayTracker) string) (entries []*pb.Relay) {
	for _, gateway := range l.gateways.listProcesses() {
		if address := getAddress(gateway); address != "" {
			entries = append(entries, &pb.Relay{Name: gateway.name, Address: address, Site: gateway.site})
		}
		for _, entry := range previous {
			if !gateway.hasReported && entry.GetName() == gateway.name {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b *pb.Relay) int { return cmp.Compare(a.GetAddress(), b.GetAddress()) })
	return slices.CompactFunc(entries, func(a, b *pb.Relay) bool { return a.GetAddress() == b.GetAddress() })
}

// observeRelays takes the list of a periodic barrier.
func (c *Core) observeRelays(list *pb.RelayList) {
	if c.relays == nil || !nodeprotocol.AreRelaysEqual(c.relays.GetRelays(), list.GetRelays()) ||
		!nodeprotocol.AreRelaysEqual(c.relays.GetOwners(), list.GetOwners()) {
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
