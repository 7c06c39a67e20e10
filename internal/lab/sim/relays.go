package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file models the workers that accept no connection. If a scenario has any, every gateway is a relay.
// A relay adds its detour to each message, and has no limit of its own on bandwidth.

// tunnelSet is the counterpart of relay.Tunnels.
type tunnelSet struct {
	// ranked holds the relays of the last list, in the worker's order.
	ranked []*pb.Relay
	// open may hold processes that have crashed, or are cut off, since the last refresh.
	open []*gatewayProcess
}

func (s *simulation) hasRelays() bool {
	return slices.ContainsFunc(s.scenario.Workers, func(class scenario.WorkerClass) bool { return class.IsBehindNAT })
}

func (h *gatewayHost) getRelayAddress() string { return h.name + ":1" }

// observeRelays follows an update that the worker's core has received.
func (p *workerProcess) observeRelays(update *pb.WorkerUpdate) {
	if list := update.GetHeartbeat().GetRelays(); list != nil && p.host.Class.IsBehindNAT {
		p.host.tunnels.ranked = nodeprotocol.RankRelays(p.name, p.s.scenario.Sites[p.site].Name, list.GetRelays())
	}
}

// refreshTunnels finds a lost tunnel, and replaces it, within a heartbeat interval.
func (p *workerProcess) refreshTunnels() {
	s, tunnels := p.s, &p.host.tunnels
	var open []*gatewayProcess
	for _, relay := range tunnels.ranked {
		if gateway := s.gatewaysByName[relay.GetName()].process; gateway != nil && p.canReachRelay(gateway) {
			if open = append(open, gateway); len(open) == nodeprotocol.TunnelCount {
				break
			}
		}
	}
	if !slices.Equal(open, tunnels.open) {
		tunnels.open = open
		p.worker.RequestReport()
	}
	p.runAfter(s.settings.HeartbeatInterval, p.refreshTunnels)
}

func (p *workerProcess) canReachRelay(gateway *gatewayProcess) bool {
	return !gateway.hasCrashed && p.s.now >= p.host.gatewaysCutUntil && !p.s.areSitesPartitioned(p.site, gateway.site)
}

func (h *workerHost) listTunnelAddresses() (addresses []string) {
	for _, gateway := range h.tunnels.open {
		addresses = append(addresses, gateway.host.getRelayAddress())
	}
	return addresses
}

// path describes the way from a site to a worker.
type path struct {
	// relay is nil for a direct path.
	relay *gatewayProcess
	// extraDelay is what the relay adds in each direction.
	extraDelay time.Duration
}

// findPath takes the relays that the caller knows. It ignores the faults that would also break a direct path.
func (h *workerHost) findPath(site int, listRelays func() []*pb.Relay) (shortest path, isFound bool) {
	if !h.Class.IsBehindNAT {
		return path{}, true
	}
	s, known := h.s, listRelays()
	for _, gateway := range h.tunnels.open {
		isKnown := nodeprotocol.FindRelay(known, gateway.host.getRelayAddress()) != nil
		if isKnown && h.process != nil && h.process.canReachRelay(gateway) && !s.areSitesPartitioned(site, gateway.site) {
			delay := max(s.getLatency(site, gateway.site)+s.getLatency(gateway.site, h.Site)-s.getLatency(site, h.Site), 0)
			if !isFound || delay < shortest.extraDelay {
				shortest, isFound = path{gateway, delay}, true
			}
		}
	}
	return shortest, isFound
}

func (p path) isBroken() bool { return p.relay != nil && p.relay.hasCrashed }
