package blockcache

// Hit is a range that lies in one block. It must be released.
type Hit struct {
	// Data is the cache's own memory, which nobody may modify.
	Data       []byte
	WorkerName string

	cache *Cache
	block *entry
}

// FindHit saves the copy and the state of a Reader. It returns false unless one block has all of [from, to).
func (c *Cache) FindHit(key Key, from, to int64) (hit Hit, isFound bool) {
	start, end := position{key: from}, position{key: to}
	c.mutex.Lock()
	block := c.objects[key].findBlock(start)
	if isFound = block != nil && !block.end.isBefore(end); isFound {
		hit = Hit{WorkerName: block.workerName, cache: c}
		c.movePin(&hit.block, block)
		block.recordHit()
		c.statistics.Hits++
	}
	c.mutex.Unlock()
	if !isFound {
		return Hit{}, false
	}
	startIndex, startErr := block.findIndex(start)
	endIndex, endErr := block.findIndex(end)
	if startErr != nil || endErr != nil {
		hit.Release()
		return Hit{}, false
	}
	hit.Data = block.data[startIndex:endIndex]
	c.returnedBytes.Add(int64(len(hit.Data)))
	return hit, true
}

// Release ends the use of Data.
func (h *Hit) Release() {
	h.cache.mutex.Lock()
	defer h.cache.mutex.Unlock()
	h.cache.movePin(&h.block, nil)
	h.Data = nil
}
