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
	return errors.Join(s.checkWorkers(), s.checkVersions(), s.checkIrregular(), s.checkCatalog(), s.checkDependencies(), s.checkUploads())
}

func (s *State) checkWorkers() error {
	var totals Usage
	for worker := range s.Workers() {
		var usage Usage
		var checksum uint64
		for index, version := range worker.Versions {
			replica := version.FindReplica(worker)
			if replica == nil || int(replica.index) != index || s.Version(version.ID) != version {
				return fmt.Errorf("worker %s has a wrong index entry for version %d", worker.Name, version.ID)
			}
			isCharged := func(other *Version) bool { return other.SHA256 == version.SHA256 && !other.FindReplica(worker).isLink }
			if replica.isLink != slices.Contains(worker.links[version.SHA256], version) || replica.isLink && !slices.ContainsFunc(worker.Versions, isCharged) {
				return fmt.Errorf("worker %s has a wrong link record for version %d", worker.Name, version.ID)
			}
			usage.add(replica, version.GetCopySize(replica), +1)
			totals.add(replica, version.GetCopySize(replica), +1)
			checksum += version.hashEntry(replica.State)
		}
		if usage != worker.Usage || checksum != worker.checksum || s.workersByName[worker.Name] != worker {
			return fmt.Errorf("worker %s has usage %v and checksum %x, expected %v and %x", worker.Name, worker.Usage, worker.checksum, usage, checksum)
		}
	}
	if totals != s.totals {
		return fmt.Errorf("the totals are %v, expected %v", s.totals, totals)
	}
	return nil
}

func (s *State) checkVersions() error {
	for version := range s.Versions() {
		_, isRetained := s.replaced.Get(version.ID)
		switch {
		case (version.Phase == catalog.Pending) != (version.Change != nil), version.Change != nil && !version.Change.IsPending():
			return fmt.Errorf("%s version %d has a wrong change", version.Phase, version.ID)
		case version.Phase == catalog.Expired && len(version.Replicas) == 0, (version.Phase == catalog.Replaced) != isRetained:
			return fmt.Errorf("%s version %d is in a wrong index", version.Phase, version.ID)
		}
		for _, replica := range version.Replicas {
			isActive := replica.State == Assigned || replica.State == Confirmed || replica.State == Listed
			isStarted := version.Phase == catalog.Visible || (version.Phase == catalog.Pending && version.Change.Started) || (version.Phase == catalog.Replaced && replica.State == Assigned)
			if (isActive && !isStarted) || (replica.State == Listed && version.Phase != catalog.Visible) || s.Worker(replica.Worker.ID) != replica.Worker {
				return fmt.Errorf("%s version %d has a %s replica on worker %s", version.Phase, version.ID, replica.State, replica.Worker.Name)
			}
		}
	}
	return nil
}

func (s *State) checkIrregular() error {
	expected := slices.DeleteFunc(s.versions.ordered.Values(), func(version *Version) bool { return !version.isIrregular() })
	if !slices.Equal(s.irregular.Values(), expected) {
		return fmt.Errorf("the index of irregular versions has %d entries, which are not the expected %d", s.irregular.Len(), len(expected))
	}
	return nil
}

// checkCatalog replays the pending changes, in order, on the visible versions. No
// step may overlap, and the result must be the head.
func (s *State) checkCatalog() error {
	replayed := map[*Dataset]*Dataset{}
	for dataset := range s.Datasets() {
		replayed[dataset] = &Dataset{}
	}
	insert := func(version *Version) error {
		for other := range replayed[version.Dataset].iterateHead(version.Start, version.End) {
			return fmt.Errorf("versions %d and %d overlap", version.ID, other.ID)
		}
		replayed[version.Dataset].head.Set(version.Start, version)
		return nil
	}
	for version := range s.Versions() {
		if version.Phase == catalog.Visible {
			if err := insert(version); err != nil {
				return err
			}
			replayed[version.Dataset].accountVisible(version, +1)
		}
	}
	for change := range s.PendingChanges() {
		for _, version := range change.Removes {
			if removed, _ := replayed[change.Dataset].head.Delete(version.Start); removed != version {
				return fmt.Errorf("change %d removes version %d, which is not there", change.ID, version.ID)
			}
		}
		for _, version := range change.Adds {
			if err := insert(version); err != nil {
				return err
			}
		}
	}
	for dataset, expected := range replayed {
		if !slices.Equal(dataset.head.Values(), expected.head.Values()) || dataset.VisibleChunks != expected.VisibleChunks || dataset.VisibleBytes != expected.VisibleBytes ||
			dataset.ChunksWithoutRoot != expected.ChunksWithoutRoot {
			return fmt.Errorf("dataset %s differs from its visible versions with the pending changes applied", dataset.Name)
		}
	}
	return nil
}

// checkDependencies rebuilds the index of writers in submission order, as loading a checkpoint does.
func (s *State) checkDependencies() error {
	rebuilt := map[*Dataset]*writerIndex{}
	for dataset := range s.Datasets() {
		rebuilt[dataset] = &writerIndex{}
	}
	for change := range s.PendingChanges() {
		if s.HasVersion3() && (!change.requestedKeys.containsAll(change.alteredKeys) || !change.alteredKeys.containsAll(newKeySet(nil, change.Adds, change.Removes))) {
			return fmt.Errorf("change %d alters keys outside %v or %v", change.ID, change.alteredKeys, change.requestedKeys)
		}
		for _, writer := range rebuilt[change.Dataset].findWriters(change.requestedKeys) {
			if _, found := slices.BinarySearchFunc(change.dependencies, writer, compareChanges); !found {
				return fmt.Errorf("change %d does not depend on change %d, which alters its keys", change.ID, writer.ID)
			}
		}
		for _, keys := range change.alteredKeys {
			rebuilt[change.Dataset].addWriter(keys, change)
		}
	}
	for dataset, expected := range rebuilt {
		if !slices.Equal(dataset.writers.joinSegments(), expected.joinSegments()) {
			return fmt.Errorf("dataset %s has a wrong index of writers", dataset.Name)
		}
	}
	return nil
}

// joinSegments returns the same segments for equal indexes, however they were split.
func (w *writerIndex) joinSegments() []writerSegment {
	var joined []writerSegment
	for segment := range iterateValues(w.segments.Scan) {
		if last := len(joined) - 1; last >= 0 && joined[last].change == segment.change && joined[last].keys.end == segment.keys.start {
			joined[last].keys.end = segment.keys.end
		} else {
			joined = append(joined, segment)
		}
	}
	return joined
}

func (s *State) checkUploads() error {
	expected := map[string]int{}
	for version := range s.Versions() {
		for _, objectURL := range version.listURLs() {
			if version.Phase != catalog.Expired {
				expected[getObjectName(objectURL)]++
			}
		}
	}
	for name, entry := range s.uploads.Scan {
		if entry.referenceCount != expected[name] {
			return fmt.Errorf("upload %s has %d references, expected %d", entry.url, entry.referenceCount, expected[name])
		}
	}
	return nil
}
