package snapshot

import "math"

const (
	bucketsPerLeaf = 4
	// maxDirectoryBlocks bounds the cost of a delta, which rebuilds the directory: about 1 byte for each block.
	maxDirectoryBlocks = 1 << 15
)

// leafDirectory maps a key to its leaf of a chunkIndex by interpolation, in place of
// a search of each branch above it. The zero value finds no leaf.
type leafDirectory struct {
	start int64
	scale bucketScale
	// firstIndexes has the index of the first leaf that ends in or after each bucket.
	firstIndexes []uint16
	leaves       []directoryEntry
}

type directoryEntry struct {
	// lastKey is the highest key for which findFloor reaches leaf.
	lastKey int64
	leaf    *treeNode[chunkBlock]
}

func newLeafDirectory(blocks *tree[chunkBlock]) leafDirectory {
	if blocks.length <= fanout || blocks.length > maxDirectoryBlocks {
		return leafDirectory{}
	}
	d := leafDirectory{start: blocks.root.keys[0], leaves: make([]directoryEntry, 0, blocks.length/fanout+1)}
	height := 0
	for node := blocks.root; node.children != nil; node = node.children[0] {
		height++
	}
	d.addLeaves(blocks.root, height, math.MaxInt64)
	lastStart, _ := blocks.findFloor(math.MaxInt64)
	d.firstIndexes = make([]uint16, bucketsPerLeaf*len(d.leaves))
	d.scale = newBucketScale(uint64(lastStart-d.start), uint64(len(d.firstIndexes)))
	bucket := uint64(0)
	for index, entry := range d.leaves {
		for lastBucket := d.getBucket(entry.lastKey); bucket <= lastBucket; bucket++ {
			d.firstIndexes[bucket] = uint16(index)
		}
	}
	return d
}

// addLeaves reads only branches: height is zero for a leaf.
func (d *leafDirectory) addLeaves(node *treeNode[chunkBlock], height int, lastKey int64) {
	if height == 0 {
		d.leaves = append(d.leaves, directoryEntry{lastKey, node})
		return
	}
	for index := range node.count - 1 {
		d.addLeaves(node.children[index], height-1, node.keys[index+1]-1)
	}
	d.addLeaves(node.children[node.count-1], height-1, lastKey)
}

func (d *leafDirectory) getBucket(key int64) uint64 {
	return min(d.scale.getBucket(d.start, key), uint64(len(d.firstIndexes)-1))
}

// findLeaf returns nil unless the key's leaf is among the first two of its bucket.
func (d *leafDirectory) findLeaf(key int64) *treeNode[chunkBlock] {
	if len(d.leaves) == 0 {
		return nil
	}
	index := int(d.firstIndexes[d.getBucket(key)])
	if entry := d.leaves[index+countIf(d.leaves[index].lastKey < key)]; key <= entry.lastKey {
		return entry.leaf
	}
	return nil
}
