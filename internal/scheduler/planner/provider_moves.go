package planner

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
)

// A download avoids the provider of all other replicas at a price; see getDomainPrice. If it could not, a
// move follows. Unlike a move between sites, that may fill a worker beyond the band. See journal/providers.md.

// improveProviders starts a move of one replica of a version whose holders all have one provider, if a worker is idle.
func (m *domainMover) improveProviders(version placement.Version, holders []placement.Worker) {
	provider := m.fleet.FindCommonProvider(version, holders)
	if provider == "" || !m.recordMisplaced(version) {
		return
	}
	fullestFirst := slices.SortedStableFunc(slices.Values(holders), func(a, b placement.Worker) int {
		return cmp.Compare(m.fleet.GetNode(b).Entry.Fill, m.fleet.GetNode(a).Entry.Fill)
	})
	for _, holder := range fullestFirst {
		source := m.fleet.GetNode(holder)
		r := m.newMoveRequest(version, removeWorker(holders, holder))
		r.reserve = m.changes.reserve
		var destination *fleet.Node
		m.fleet.Available.Scan(func(item fleet.IndexItem) bool {
			m.VisitsLeft--
			candidate := item.Node
			if !candidate.HasProvider(provider) && r.allows(candidate) &&
				m.balancer.keepsSites(version, source, candidate) && keepsIndependentPath(version, source, candidate) {
				destination = candidate
			}
			return destination == nil
		})
		if destination != nil {
			m.balancer.startMove(version, source, destination)
			return
		}
	}
}

// keepsProviders is false for a move that would put the last replica at the provider of all others.
func (b *balancer) keepsProviders(version placement.Version, source, destination *fleet.Node) bool {
	common := b.fleet.FindCommonProvider(version, removeWorker(listHolders(version), source.Worker))
	return !destination.HasProvider(common) || source.HasProvider(common)
}
