package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// Change is a change of the catalog with its placement.
type Change struct{ *changeRow }

type changeRow struct {
	catalogChange
	// started means that its footprint is reserved and its additions may be assigned.
	started bool
	// adds and removes are in key order. They are nil once the change has ended.
	adds, removes []Version
}

// IsDecisionArchived reports whether the change is decided by a record up to archivedSequence.
func (c Change) IsDecisionArchived(archivedSequence uint64) bool {
	return c.IsDecisionInForce() && c.DecidedSequence() <= archivedSequence
}

// linkChange enters a pending change into every index.
func (s *State) linkChange(stored catalog.Change) Change {
	change := Change{&changeRow{catalogChange: stored, adds: s.getVersions(stored.Adds()), removes: s.getVersions(stored.Removes())}}
	s.pendingChanges.Set(change.ID(), change)
	sharedLinks := &versionLinks{context: s.context, change: change}
	for _, version := range change.adds {
		if version.links == &s.context.emptyLinks {
			version.links = sharedLinks
		} else {
			version.setChange(change)
		}
		for _, part := range version.Parts() {
			part.setChange(change)
		}
	}
	for _, version := range change.removes {
		s.former.addVersion(version)
	}
	s.indexDecision(change)
	return change
}

func (s *State) indexDecision(change Change) {
	if change.IsDecided() {
		s.decidedChanges.Set(change.ID(), change)
	} else {
		s.decidedChanges.Delete(change.ID())
	}
}

func (s *State) unlinkChange(change Change) {
	for _, version := range change.removes {
		if version.IsLive() {
			s.former.removeVersion(version)
		}
	}
	s.pendingChanges.Delete(change.ID())
	s.decidedChanges.Delete(change.ID())
	change.adds, change.removes = nil, nil
}

func (s *State) getVersions(stored []catalog.Version) []Version {
	versions := make([]Version, len(stored))
	for index, version := range stored {
		versions[index] = s.Version(version.ID())
	}
	return versions
}

// FindOverlapping returns the part of versions, which are disjoint and in key
// order, that overlaps [start, end).
func FindOverlapping(versions []Version, start, end int64) []Version {
	first, _ := slices.BinarySearchFunc(versions, start, func(version Version, key int64) int {
		if version.End() <= key {
			return -1
		}
		return 1
	})
	last := first
	for last < len(versions) && versions[last].Start() < end {
		last++
	}
	return versions[first:last]
}
