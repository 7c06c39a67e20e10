package placement

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"
)

// This file finds the workers that can build a version from copies they already hold:
// one with the same bytes, or every base of its patch. Such copies belong to former
// versions, which a pending or visible change has removed from the catalog.

// maxSameContents bounds a search among many versions with equal bytes, such as empty ones.
const maxSameContents = 8

type formerIndex struct{ entries *btree.BTreeG[formerEntry] }

type formerEntry struct {
	digest  [sha256.Size]byte
	id      uint64
	version Version
}

func newFormerIndex() formerIndex {
	isLess := func(a, b formerEntry) bool {
		return cmp.Or(bytes.Compare(a.digest[:], b.digest[:]), cmp.Compare(a.id, b.id)) < 0
	}
	return formerIndex{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

func (f formerIndex) addVersion(version Version) {
	f.entries.Set(formerEntry{version.SHA256(), version.ID(), version})
}

func (f formerIndex) removeVersion(version Version) {
	f.entries.Delete(formerEntry{digest: version.SHA256(), id: version.ID()})
}

// listFormerVersions returns the newest former versions that have this hash.
func (s *State) listFormerVersions(digest [sha256.Size]byte) []Version {
	var versions []Version
	s.former.entries.Descend(formerEntry{digest: digest, id: math.MaxUint64}, func(entry formerEntry) bool {
		if entry.digest != digest {
			return false
		}
		versions = append(versions, entry.version)
		return len(versions) < maxSameContents
	})
	return versions
}

// iterateHolders yields the workers with a complete copy of a former version that has
// this hash. A copy that is being dropped does not count.
func (s *State) iterateHolders(digest [sha256.Size]byte) iter.Seq[Worker] {
	return func(yield func(Worker) bool) {
		for _, version := range s.listFormerVersions(digest) {
			for replica := range version.Replicas() {
				if replica.IsComplete() && !yield(replica.Worker()) {
					return
				}
			}
		}
	}
}

// LocalSource is a worker that needs less than the whole object to get a version.
type LocalSource struct {
	Worker Worker
	// TransferSize is zero if it holds the same bytes, and otherwise the size of the patch.
	TransferSize int64
}

// FindLocalSources returns each worker that can build version from its own copies,
// whatever the worker's condition. The order is the same on every scheduler.
func (s *State) FindLocalSources(version Version) []LocalSource {
	var sources []LocalSource
	addSource := func(worker Worker, size int64) {
		if !slices.ContainsFunc(sources, func(source LocalSource) bool { return source.Worker == worker }) {
			sources = append(sources, LocalSource{worker, size})
		}
	}
	if !s.needsObjectRead(version) {
		for worker := range s.iterateHolders(version.SHA256()) {
			addSource(worker, 0)
		}
	}
	if version.Patch() == nil || version.Patch().Size >= version.Size() {
		return sources
	}
	holders := slices.Collect(s.iterateHolders(version.Patch().Bases[0]))
	for _, base := range version.Patch().Bases[1:] {
		others := slices.Collect(s.iterateHolders(base))
		holders = slices.DeleteFunc(holders, func(worker Worker) bool { return !slices.Contains(others, worker) })
	}
	for _, worker := range holders {
		addSource(worker, version.Patch().Size)
	}
	return sources
}
