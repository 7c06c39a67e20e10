// Package blockcache keeps verified bytes and rows of chunks in memory, and lets concurrent readers share the
// fetches of what it lacks. journal/block-cache.md explains the design.
//
// A block is any range of up to maxBlockSize bytes that a fetch has returned, so a lone miss requests only what its
// reader needs. Blocks are immutable, and their Key has the root that proved them, so none is ever out of date. The
// caller decides whether a query may read that root at all.
package blockcache

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
)

const (
	// maxBlockSize is a whole number of pages, and fits one write of the gateway. Only a longer row exceeds it.
	maxBlockSize = 120 << 10
	// entryOverhead covers an entry's struct, its list element, and its share of the index.
	entryOverhead = 512
	// New entries displace only each other while they hold 1/probationDivisor of the capacity.
	probationDivisor = 4
	// maxUseCount is the number of rounds of the protected queue that an entry can survive without a hit.
	maxUseCount = 3
)

// Key names the bytes or the rows of one object.
type Key struct {
	Root proof.Root
	// SHA256 separates a chunk in parts, whose root is unconfirmed, from the object that really has that root.
	SHA256 [32]byte
	Size   int64
	// KeyField is empty for bytes. Otherwise, ranges are those of that field's keys.
	KeyField string
}

// Cache is safe for concurrent use.
//
// It evicts like S3-FIFO. An entry starts in the probation queue, and moves to the protected queue only if it has
// had a hit by the time that it reaches the front. So data that is read once displaces little.
type Cache struct {
	// LongRowCapacity, if greater, replaces the capacity while a fetch has a row that needs it. Otherwise each reader
	// of that row needs its own request and buffer. Seven times the row's size suffice. It is set before the first use.
	LongRowCapacity int64

	capacity                   int64
	returnedBytes, bypassCount atomic.Int64

	mutex                sync.Mutex
	objects              map[Key]*object
	values               map[ValueKey]*entry
	probation, protected entryQueue
	// pinnedSize is the part of the queues that readers and fetches use. reservedSize is for the fetches' buffers.
	pinnedSize, reservedSize int64
	fetchCount               int64
	// longRowFetchCount counts the fetches with hasLongRow.
	longRowFetchCount int
	statistics        Statistics
}

// Statistics has totals since the start, and the current Size.
type Statistics struct {
	// Hits counts the reads that needed no fetch, Merges those that shared one, and Misses those that started one.
	Hits, Merges, Misses int64
	// Bypasses counts the reads that went on without the cache, because its memory was in use.
	Bypasses int64
	// ReturnedBytes were copied from blocks, and FetchedBytes into them.
	ReturnedBytes, FetchedBytes int64
	Size                        int64
}

// entry is a block or a value. Cache.mutex guards useCount and pinCount, and the rest is immutable.
// Only a pin keeps data from being reused.
type entry struct {
	size               int64
	useCount, pinCount int

	object     *object
	start, end position
	data       []byte
	workerName string
	// The readers of the fetch with fetchNumber cause no hits, or two downloads at once would displace the cache.
	fetchNumber int64

	valueKey ValueKey
	value    any
}

type entryQueue struct {
	entries list.List
	size    int64
}

func (q *entryQueue) pushEntry(added *entry) {
	q.entries.PushBack(added)
	q.size += added.size
}

func (q *entryQueue) popEntry() *entry {
	removed := q.entries.Remove(q.entries.Front()).(*entry)
	q.size -= removed.size
	return removed
}

// New returns a cache that holds at most capacity bytes, with the buffers of its fetches.
func New(capacity int64) *Cache {
	return &Cache{capacity: capacity, objects: map[Key]*object{}, values: map[ValueKey]*entry{}}
}

// GetCapacity returns the argument of New.
func (c *Cache) GetCapacity() int64 { return c.capacity }

// GetStatistics returns the current totals.
func (c *Cache) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statistics := c.statistics
	statistics.ReturnedBytes, statistics.Bypasses = c.returnedBytes.Load(), c.bypassCount.Load()
	statistics.Size = c.getSize()
	return statistics
}

// The methods below require the mutex.

func (c *Cache) getSize() int64 { return c.probation.size + c.protected.size + c.reservedSize }

// tryFreeMemory evicts entries until size more bytes fit. It leaves half of the capacity to entries that are not in
// use, so that slow readers cannot displace them, and fails otherwise.
func (c *Cache) tryFreeMemory(size int64) bool {
	capacity := c.capacity
	if c.longRowFetchCount > 0 {
		capacity = max(capacity, c.LongRowCapacity)
	}
	if c.pinnedSize+c.reservedSize+size > capacity/2 {
		return false
	}
	for c.getSize()+size > capacity {
		queue := &c.protected
		if c.probation.size >= c.capacity/probationDivisor || c.protected.size == 0 {
			queue = &c.probation
		}
		switch oldest := queue.popEntry(); {
		case oldest.useCount > 0:
			oldest.useCount--
			c.protected.pushEntry(oldest)
		case oldest.pinCount > 0:
			// Either queue may consist of pinned entries, so it changes to the other.
			c.getOtherQueue(queue).pushEntry(oldest)
		case oldest.object != nil:
			oldest.object.removeBlock(oldest)
			c.deleteIfUnused(oldest.object)
			recycleBuffer(oldest.data)
		default:
			delete(c.values, oldest.valueKey)
		}
	}
	return true
}

func (c *Cache) getOtherQueue(queue *entryQueue) *entryQueue {
	if queue == &c.probation {
		return &c.protected
	}
	return &c.probation
}

func (e *entry) recordHit() { e.useCount = min(e.useCount+1, maxUseCount) }

// movePin releases *pinned, and replaces it with next. Each may be nil.
func (c *Cache) movePin(pinned **entry, next *entry) {
	if next != nil {
		if next.pinCount++; next.pinCount == 1 {
			c.pinnedSize += next.size
		}
	}
	if previous := *pinned; previous != nil {
		if previous.pinCount--; previous.pinCount == 0 {
			c.pinnedSize -= previous.size
		}
	}
	*pinned = next
}

// obtainObject adds the object if it is new. The caller must add a fetch to it.
func (c *Cache) obtainObject(key Key) *object {
	found := c.objects[key]
	if found == nil {
		isBefore := func(a, b indexedBlock) bool { return a.start.isBefore(b.start) }
		found = &object{key: key, blocks: btree.NewBTreeGOptions(isBefore, btree.Options{NoLocks: true})}
		c.objects[key] = found
	}
	return found
}

func (c *Cache) deleteIfUnused(candidate *object) {
	if candidate.blocks.Len() == 0 && len(candidate.fetches) == 0 && c.objects[candidate.key] == candidate {
		delete(c.objects, candidate.key)
	}
}
