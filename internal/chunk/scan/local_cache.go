package scan

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// LocalCache keeps the footers of local Parquet tables, the locations of their pages, and the rows of their keys.
// It is safe for concurrent use.
type LocalCache struct {
	mutex         sync.Mutex
	entries       *simplelru.LRU[localKey, localEntry]
	size, maxSize int64
}

// localKey has the offset of a column in its table, or zero for the footer.
type localKey struct {
	version                   uint64
	tableOffset, columnOffset int64
	// hasKeys selects the runs of a key column, instead of its pages.
	hasKeys bool
}

type localEntry struct {
	value any
	size  int64
}

// localEntryOverhead covers a localKey, a localEntry and their list element.
const localEntryOverhead = 256

// NewLocalCache returns a cache of up to maxSize bytes.
func NewLocalCache(maxSize int64) *LocalCache {
	c := &LocalCache{maxSize: maxSize}
	// The count is positive.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ localKey, entry localEntry) { c.size -= entry.size })
	return c
}

// SelectTable returns the Source.Footers of the table at an offset of a chunk version. A nil cache gives nil.
func (c *LocalCache) SelectTable(version uint64, offset int64) FooterCache {
	if c == nil {
		return nil
	}
	return localSlot{c, localKey{version: version, tableOffset: offset}}
}

// localSlot implements FooterCache for one key.
type localSlot struct {
	cache *LocalCache
	key   localKey
}

func (s localSlot) GetFooter() any {
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	entry, _ := s.cache.entries.Get(s.key)
	return entry.value
}

func (s localSlot) AddFooter(value any, size int64) {
	c := s.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size += localEntryOverhead; size > c.maxSize/2 || c.entries.Contains(s.key) {
		return
	}
	c.entries.Add(s.key, localEntry{value, size})
	for c.size += size; c.size > c.maxSize; {
		c.entries.RemoveOldest()
	}
}
