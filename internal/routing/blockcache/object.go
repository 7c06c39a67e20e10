package blockcache

import (
	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

// position is a point in the bytes or the rows of an object.
type position struct {
	// key is an offset for bytes.
	key int64
	// offset counts the preceding bytes of the rows of key, which can fill several blocks. It is zero for bytes.
	offset int64
}

func (p position) isBefore(other position) bool {
	return p.key < other.key || p.key == other.key && p.offset < other.offset
}

// roundUp returns the end of a range of whole keys that includes everything before p.
func (p position) roundUp() int64 { return p.key + min(p.offset, 1) }

// object has the blocks and the running fetches of a Key. Cache.mutex guards it.
type object struct {
	key Key
	// blocks may overlap, but none contains another. So their ends are in the order of their starts.
	blocks  *btree.BTreeG[indexedBlock]
	fetches []*fetch
	// latestRange is that of the latest fetch.
	latestRange keyRange
}

type indexedBlock struct {
	start position
	block *entry
}

// findPrevious returns the last block that starts at or before p, or nil. Like the other find methods, it accepts a
// nil receiver.
func (o *object) findPrevious(p position) (previous *entry) {
	if o != nil {
		o.blocks.Descend(indexedBlock{start: p}, func(found indexedBlock) bool {
			previous = found.block
			return false
		})
	}
	return previous
}

// findBlock returns the block that continues furthest from p, or nil.
func (o *object) findBlock(p position) *entry {
	if previous := o.findPrevious(p); previous != nil && p.isBefore(previous.end) {
		return previous
	}
	return nil
}

// findGap returns the first position from start on that no block has. It stops looking at end.
func (o *object) findGap(start, end position) position {
	for start.isBefore(end) {
		block := o.findBlock(start)
		if block == nil {
			break
		}
		start = block.end
	}
	return start
}

// findLastGapEnd returns the position from which blocks have everything before end. No block has gap.
func (o *object) findLastGapEnd(gap, end position) position {
	if o != nil {
		o.blocks.Descend(indexedBlock{start: end}, func(found indexedBlock) bool {
			isAdjacent := !found.block.end.isBefore(end) && gap.isBefore(found.start)
			if isAdjacent {
				end = found.start
			}
			return isAdjacent
		})
	}
	return end
}

// insertBlock takes a block that none contains. It inherits the hits of those that it contains, which then wait
// in their queue for their eviction.
func (o *object) insertBlock(added *entry) {
	var contained []*entry
	o.blocks.Ascend(indexedBlock{start: added.start}, func(found indexedBlock) bool {
		isContained := !added.end.isBefore(found.block.end)
		if isContained {
			contained = append(contained, found.block)
		}
		return isContained
	})
	for _, block := range contained {
		added.useCount, block.useCount = max(added.useCount, block.useCount), 0
		o.removeBlock(block)
	}
	o.blocks.Set(indexedBlock{added.start, added})
}

func (o *object) removeBlock(block *entry) {
	if found, _ := o.blocks.Get(indexedBlock{start: block.start}); found.block == block {
		o.blocks.Delete(found)
	}
}

// findIndex returns the number of bytes of the block that precede p. It needs no mutex.
func (e *entry) findIndex(p position) (int, error) {
	keyField := e.object.key.KeyField
	switch {
	case !e.start.isBefore(p):
		return 0, nil
	case !p.isBefore(e.end):
		return len(e.data), nil
	case keyField == "":
		return int(p.key - e.start.key), nil
	case p.key == e.start.key:
		return int(p.offset - e.start.offset), nil
	}
	index, err := rows.BisectRows(e.data, keyField, p.key)
	return index + int(p.offset), err
}
