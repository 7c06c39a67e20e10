package placement

import (
	"iter"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// isIrregular reports whether a version that is not pending differs from a visible
// one with exactly its floor listed on distinct operators. It ignores the
// condition of workers, so that a change of liveness updates no index.
func (v Version) isIrregular() bool {
	if v.Phase() != catalog.Visible {
		return v.Phase() == catalog.Replaced || v.Phase() == catalog.Expired && len(v.replicas) > 0
	}
	return v.IsPart() || v.extraReplicas > 0 || v.Object() != catalog.ObjectVerified || v.NeedsRoot() || len(v.replicas) != v.Floor() ||
		v.CountOperators(func(replica Replica) bool { return replica.State() == Listed }) != v.Floor()
}

// indexIrregular follows every change to an input of isIrregular.
func (s *State) indexIrregular(versions iter.Seq[Version]) {
	for version := range versions {
		if version.isIrregular() {
			s.irregular.Set(version.ID(), version)
		} else {
			s.irregular.Delete(version.ID())
		}
	}
}

// UnsettledVersions iterates in ID order over at least the versions that are not
// settled. A settled version is visible, is no part, has a root, a verified object and no extra replicas, and has exactly its
// floor of records, all listed on eligible, non-draining workers of distinct
// operators. The cost is proportional to the result, not to the catalog.
func (s *State) UnsettledVersions() iter.Seq[Version] {
	var workers []Worker
	for worker := range s.Workers() {
		if worker.UnsettlesVersions() {
			workers = append(workers, worker)
		}
	}
	return s.listUnsettledVersions(workers)
}

// IrregularVersions is UnsettledVersions without those that are unsettled only by the condition of a worker, which
// are most of the catalog in a mass failure.
func (s *State) IrregularVersions() iter.Seq[Version] { return s.listUnsettledVersions(nil) }

// UnsettlesVersions reports whether no version with a record on the worker is settled.
func (w Worker) UnsettlesVersions() bool { return !w.IsEligible() || w.draining }

func (s *State) listUnsettledVersions(workers []Worker) iter.Seq[Version] {
	var lists [][]Version
	count := s.irregular.Len()
	for change := range s.PendingChanges() {
		lists, count = append(lists, change.adds), count+len(change.adds)
		for _, version := range change.adds {
			if parts := version.Parts(); parts != nil {
				lists, count = append(lists, parts), count+len(parts)
			}
		}
	}
	for _, worker := range workers {
		count += worker.VersionCount()
	}
	// Above this share of the catalog, sorting costs more than a scan.
	const maxShare = 8
	if count > s.versions.Len()/maxShare {
		return s.Versions()
	}
	versions := slices.Concat(append(lists, slices.Collect(s.irregular.Values()))...)
	for _, worker := range workers {
		versions = slices.AppendSeq(versions, worker.Versions())
	}
	slices.SortFunc(versions, compareIDs)
	return slices.Values(slices.Compact(versions))
}
