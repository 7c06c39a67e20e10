package gatewaycore

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file decides when a read passes through other nodes. A worker that this gateway cannot reach
// is tried last, and then by a detour. Probes take none, so it stays last until its own path works.

// A detour asks at most this many gateways, and two of one site.
const maxForwarders, maxForwardersPerSite = 5, 2

// IsUnreachable reports whether the last dial or probe of the worker's own paths has failed.
func (s *Selector) IsUnreachable(id uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, isEjected := s.findEjection(id)
	return isEjected && s.ejections[index].unreachable
}

// needsDetour is also true for a recovery's former holders, which have no ID and whose relays are unknown.
func (r *Read) needsDetour(entry *candidate) bool {
	return entry.tier >= tierUnhealthy && (entry.worker.ID == 0 || r.selector.IsUnreachable(entry.worker.ID))
}

// SelectForwarders returns the relays that a gateway at site asks to dial the worker, in order. Those of third
// sites come first, because the link to the worker's site has probably failed, and those of its own come last.
func SelectForwarders(relays []*pb.Relay, worker *snapshot.Worker, site string) (selected []*pb.Relay) {
	getRank := func(relay *pb.Relay) int {
		if relay.GetSite() == site {
			return 1
		}
		return slices.Index([]string{worker.Site}, relay.GetSite())
	}
	ranked := nodeprotocol.RankRelays(worker.Name, worker.Site, relays)
	slices.SortStableFunc(ranked, func(a, b *pb.Relay) int { return cmp.Compare(getRank(a), getRank(b)) })
	// Each site gets a turn before any gets a second one.
	for turn := range maxForwarders {
		countsBySite := map[string]int{}
		for _, relay := range ranked {
			isDue := countsBySite[relay.GetSite()] == turn && (turn < maxForwardersPerSite || relay.GetSite() == "")
			if countsBySite[relay.GetSite()]++; isDue && len(selected) < maxForwarders {
				selected = append(selected, relay)
			}
		}
	}
	return selected
}
