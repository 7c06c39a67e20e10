package placement

import (
	"crypto/sha256"
	"hash/maphash"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
)

// contentBucketCount makes each map of a contentIndex fit the CPU's cache while it is built.
const contentBucketCount = 256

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
	byHash [contentBucketCount]map[uint32]idtable.Reference
	byKey  map[contentKey]Version
}

func newContentIndex(versions *idtable.Table[Version]) contentIndex {
	return contentIndex{versions: versions, seed: maphash.MakeSeed(), byKey: map[contentKey]Version{}}
}

func (c *contentIndex) hashKey(key contentKey) uint32 { return uint32(maphash.Comparable(c.seed, key)) }

func (c *contentIndex) getBucket(hash uint32) map[uint32]idtable.Reference {
	bucket := &c.byHash[hash%contentBucketCount]
	if *bucket == nil {
		*bucket = map[uint32]idtable.Reference{}
	}
	return *bucket
}

type contentEntry struct {
	hash      uint32
	reference idtable.Reference
}

// fillBucket may run concurrently for other buckets. It returns the versions that still need addVersion.
func (c *contentIndex) fillBucket(index int, entries []contentEntry) (colliding []Version) {
	if len(entries) == 0 {
		return nil
	}
	c.byHash[index] = make(map[uint32]idtable.Reference, len(entries))
	for _, entry := range entries {
		if _, found := c.byHash[index][entry.hash]; found {
			colliding = append(colliding, c.versions.Resolve(entry.reference))
		} else {
			c.byHash[index][entry.hash] = entry.reference
		}
	}
	return colliding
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
	if reference, found := c.getBucket(hash)[hash]; !found {
		c.getBucket(hash)[hash] = version.reference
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
		first.setShared(&sharedContents{versionCount: 1, referenceCounts: map[Worker]int64{}, setCounts: map[Worker][recordSetCount]int64{}})
		for replica := range first.Replicas() {
			first.links.shared.referenceCounts[replica.Worker()] = 1
			first.links.shared.countRecord(replica, +1)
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
		hash := c.hashKey(key)
		delete(c.getBucket(hash), hash)
	} else {
		delete(c.byKey, key)
	}
}
