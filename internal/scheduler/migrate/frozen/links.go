package frozen

import (
	"cmp"
	"crypto/sha256"
	"slices"
)

// This file charges a worker once for copies that are hard links to one file. If a link fails,
// the worker downloads the copy only after OpChargeLink.

// From linkFeatureLevel on, a worker makes a link without free space.
const linkFeatureLevel = 2

// ListLinkHolders returns the workers that need no space for a copy of version, whatever their condition.
// Each live version keeps a charge of its own, because a move or a repair separates it from the shared
// file. So the base must not be live, and must have no live link.
func (s *State) ListLinkHolders(version *Version) (holders []*Worker) {
	if !s.HasVersion3() || s.needsObjectRead(version) {
		return nil
	}
	for _, base := range s.listFormerVersions(version.SHA256) {
		for _, replica := range base.Replicas {
			worker := replica.Worker
			canLink := !base.IsLive() && base.Size == version.Size && replica.isComplete() && worker.Spec.GetFeatureLevel() >= linkFeatureLevel
			if canLink && !slices.ContainsFunc(worker.links[version.SHA256], (*Version).IsLive) &&
				version.FindReplica(worker) == nil && !slices.Contains(holders, worker) {
				holders = append(holders, worker)
			}
		}
	}
	return holders
}

func (w *Worker) addLink(version *Version) {
	if w.links == nil {
		w.links = map[[sha256.Size]byte][]*Version{}
	}
	w.links[version.SHA256] = append(w.links[version.SHA256], version)
}

func (w *Worker) removeLink(version *Version) {
	w.links[version.SHA256] = slices.DeleteFunc(w.links[version.SHA256], func(other *Version) bool { return other == version })
	if len(w.links[version.SHA256]) == 0 {
		delete(w.links, version.SHA256)
	}
}

// transferCharge precedes the removal of a record. The oldest link to its bytes takes its charge.
func (s *State) transferCharge(version *Version, replica *Replica) {
	worker := replica.Worker
	if replica.isLink {
		worker.removeLink(version)
		return
	}
	links := worker.links[version.SHA256]
	if len(links) == 0 {
		return
	}
	oldest := slices.MinFunc(links, func(a, b *Version) int { return cmp.Compare(a.ID, b.ID) })
	s.chargeLink(oldest, worker)
}

// IsAssignedLink reports whether the worker's order for v has needs_link.
func (v *Version) IsAssignedLink(worker *Worker) bool {
	replica := v.FindReplica(worker)
	return replica != nil && replica.isLink && replica.State == Assigned
}

// CanChargeLink is the precondition of OpChargeLink.
func (v *Version) CanChargeLink(worker *Worker) bool {
	return v.IsAssignedLink(worker) && v.Size <= worker.Spec.GetCapacity()-worker.Usage.UsedBytes
}

func (s *State) chargeLink(version *Version, worker *Worker) {
	worker.removeLink(version)
	s.touchEntry(version)
	link := version.FindReplica(worker)
	s.accountRecord(version, link, -1)
	link.isLink = false
	s.accountRecord(version, link, +1)
}
