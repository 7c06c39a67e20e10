package placement

import (
	"crypto/sha256"
	"hash/maphash"
	"iter"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
)

type contentKey struct {
	digest [sha256.Size]byte
	size   int64
}

func (v Version) getContentKey() contentKey { return contentKey{v.SHA256(), v.Size()} }

// contentIndex holds the first version of each distinct contents, until all with those bytes
// are removed. It lacks the versions without a dataset, whose hash is unknown.
type contentIndex struct {
	versions *idtable.Table[Version]
	seed     maphash.Seed
	// byHash has a version whose contents are not shared, unless another had the same hash. byKey has the rest.
	byHash map[uint32]idtable.Reference
	byKey  map[contentKey]Version
}

func newContentIndex(versions *idtable.Table[Version]) contentIndex {
	return contentIndex{versions: versions, seed: maphash.MakeSeed(), byKey: map[contentKey]Version{}}
}

func (c *contentIndex) hashKey(key contentKey) uint32 { return uint32(maphash.Comparable(c.seed, key)) }

// addDistinctVersions fills a new index, and modifies no version. It returns those that still need addVersion.
func (c *contentIndex) addDistinctVersions(versions iter.Seq[Version], count int) (duplicates []Version) {
	c.byHash = make(map[uint32]idtable.Reference, count)
	for version := range versions {
		if c.findOrAddFirst(version) != version {
			duplicates = append(duplicates, version)
		}
	}
	return duplicates
}

func (c *contentIndex) findOrAddFirst(version Version) Version {
	if version.Dataset().IsZero() {
		return version
	}
	key := version.getContentKey()
	if first, found := c.byKey[key]; found {
		return first
	}
	hash := c.hashKey(key)
	if reference, found := c.byHash[hash]; !found {
		c.byHash[hash] = version.reference
	} else if first := c.versions.Resolve(reference); first.getContentKey() == key {
		return first
	} else {
		c.byKey[key] = version
	}
	return version
}

// addVersion takes a version whose records are not charged.
func (c *contentIndex) addVersion(version Version) {
	first := c.findOrAddFirst(version)
	if first == version {
		return
	}
	if first.links.shared == nil {
		// The entry may outlast the reference.
		c.removeVersion(first)
		c.byKey[first.getContentKey()] = first
		first.setShared(&sharedContents{versionCount: 1, referenceCounts: map[Worker]int64{}})
		for replica := range first.Replicas() {
			first.links.shared.referenceCounts[replica.Worker()] = 1
		}
	}
	version.setShared(first.links.shared)
	version.links.shared.versionCount++
}

func (c *contentIndex) removeVersion(version Version) {
	shared := version.links.shared
	if shared != nil {
		shared.versionCount--
	}
	if version.Dataset().IsZero() || shared != nil && shared.versionCount > 0 {
		return
	}
	if key := version.getContentKey(); c.byKey[key].IsZero() {
		delete(c.byHash, c.hashKey(key))
	} else {
		delete(c.byKey, key)
	}
}
