package blockcache

import "github.com/fathom-archive/chunksched/internal/chunk/proof"

// ValueKey names something that was parsed from a chunk, such as a footer.
type ValueKey struct {
	// Version is part of the key because the bytes may have come from parts, which do not prove Root.
	Version uint64
	Root    proof.Root
	Name    string
}

// GetValue returns the result of AddValue, or nil.
func (c *Cache) GetValue(key ValueKey) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.values[key]
	if found == nil {
		return nil
	}
	found.recordHit()
	return found.value
}

// AddValue stores an immutable value that occupies size bytes, unless key has one or the memory is in use.
func (c *Cache) AddValue(key ValueKey, value any, size int64) {
	added := &entry{size: size + int64(len(key.Name)) + entryOverhead, valueKey: key, value: value}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values[key] == nil && added.size <= c.capacity/probationDivisor && c.tryFreeMemory(added.size) {
		c.values[key] = added
		c.probation.pushEntry(added)
	}
}
