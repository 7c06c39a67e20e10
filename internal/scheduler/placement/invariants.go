package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// CheckInvariants recomputes everything that Apply maintains incrementally, and
// returns the first inconsistency. It scans the whole state.
func (s *State) CheckInvariants() error {
	return errors.Join(s.checkWorkers(), s.checkVersions(), s.checkIrregular(), s.checkChanges(), s.checkReservations(),
		s.catalog.CheckInvariants())
}

func (s *State) checkWorkers() error {
	var totals Usage
	for worker := range s.Workers() {
		var usage Usage
		var checksum uint64
		isCharged := map[contentKey]bool{}
		for version := range worker.Versions() {
			replica := version.FindReplica(worker)
			if replica.IsZero() || s.Version(version.ID()) != version {
				return fmt.Errorf("worker %s has a wrong index entry for version %d", worker.name, version.ID())
			}
			if version.Dataset().IsZero() || !isCharged[version.getContentKey()] {
				isCharged[version.getContentKey()] = isCharged[version.getContentKey()] || !version.Dataset().IsZero()
				usage.UsedBytes += version.getCopyCharge(replica)
				totals.UsedBytes += version.getCopyCharge(replica)
			}
			usage.addRecord(version, replica, +1)
			totals.addRecord(version, replica, +1)
			checksum += version.hashEntry(replica.State())
		}
		if expected := computeSavedCharges(worker); expected != worker.savedBytes {
			return fmt.Errorf("worker %s has the saved charges %v, expected %v", worker.name, worker.savedBytes, expected)
		}
		if usage != worker.usage || checksum != worker.checksum || s.workersByName[worker.name] != worker {
			return fmt.Errorf("worker %s has usage %v and checksum %x, expected %v and %x", worker.name, worker.usage, worker.checksum, usage, checksum)
		}
	}
	if totals != s.totals {
		return fmt.Errorf("the totals are %v, expected %v", s.totals, totals)
	}
	return nil
}

func (s *State) checkVersions() error {
	for version := range s.Versions() {
		isRetained := !s.replaced.Get(version.ID()).IsZero()
		switch {
		case (version.Phase() == catalog.Pending) != (!version.links.change.IsZero()), !version.links.change.IsZero() && !version.links.change.IsPending():
			return fmt.Errorf("%s version %d has a wrong change", version.Phase(), version.ID())
		case (version.Phase() != catalog.Expired) != (s.catalog.Version(version.ID()) == version.catalogVersion):
			return fmt.Errorf("%s version %d differs from the catalog's", version.Phase(), version.ID())
		case !s.hasConsistentParts(version):
			return fmt.Errorf("the parts of %s version %d differ from the catalog's, or it is listed beside them", version.Phase(), version.ID())
		case version.Phase() == catalog.Expired && len(version.replicas) == 0, (version.Phase() == catalog.Replaced) != isRetained:
			return fmt.Errorf("%s version %d is in a wrong index", version.Phase(), version.ID())
		}
		for replica := range version.Replicas() {
			if _, isIndexed := replica.Worker().versions.Get(version.reference.Key()); !isIndexed {
				return fmt.Errorf("worker %s has no index entry for version %d", replica.Worker().name, version.ID())
			}
			isActive := replica.State() == Assigned || replica.State() == Confirmed || replica.State() == Listed
			isStarted := version.Phase() == catalog.Visible || (version.Phase() == catalog.Pending && version.links.change.started) || (version.Phase() == catalog.Replaced && replica.State() == Assigned)
			if (isActive && !isStarted) || (replica.State() == Listed && version.Phase() != catalog.Visible) || s.Worker(replica.Worker().id) != replica.Worker() {
				return fmt.Errorf("%s version %d has a %s replica on worker %s", version.Phase(), version.ID(), replica.State(), replica.Worker().name)
			}
		}
	}
	return nil
}

func (s *State) checkIrregular() error {
	expected := slices.DeleteFunc(slices.Collect(s.Versions()), func(version Version) bool { return !version.isIrregular() })
	if !slices.Equal(slices.Collect(s.irregular.Values()), expected) {
		return fmt.Errorf("the index of irregular versions has %d entries, which are not the expected %d", s.irregular.Len(), len(expected))
	}
	return nil
}

func (s *State) checkChanges() error {
	formerCount := 0
	for stored := range s.catalog.PendingChanges() {
		change := s.PendingChange(stored.ID())
		_, isDecided := s.decidedChanges.Get(stored.ID())
		if change.IsZero() || isDecided != stored.IsDecided() ||
			!slices.Equal(change.adds, s.getVersions(stored.Adds())) || !slices.Equal(change.removes, s.getVersions(stored.Removes())) {
			return fmt.Errorf("change %d differs from the catalog's", stored.ID())
		}
		formerCount += len(change.removes)
	}
	for version := range s.Versions() {
		if !version.IsLive() && !version.Dataset().IsZero() {
			formerCount++
		}
	}
	if s.former.entries.Len() != formerCount || s.pendingChanges.Len() != s.catalog.PendingChangeCount() {
		return fmt.Errorf("there are %d former versions and %d pending changes, expected %d and %d",
			s.former.entries.Len(), s.pendingChanges.Len(), formerCount, s.catalog.PendingChangeCount())
	}
	return nil
}
