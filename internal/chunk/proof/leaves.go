package proof

import (
	"math/bits"
	_ "unsafe" // For go:linkname.

	"lukechampine.com/blake3/guts"
)

// The exported functions of package guts return only the top of a subtree, and a call for one leaf costs
// almost as much as one for sixteen. These two return a whole level (journal/frames.md). They are unexported,
// so check their signatures when the module is upgraded: the tests compare every proof with the library's root.

//go:linkname compressChunks lukechampine.com/blake3/guts.compressChunks
//go:noescape
func compressChunks(hashes *[guts.MaxSIMD]chainingValue, data *[GroupSize]byte, leafCount int, key *chainingValue, counter uint64, flags uint32)

//go:linkname compressParents lukechampine.com/blake3/guts.compressParents
//go:noescape
func compressParents(hashes *[guts.MaxSIMD]chainingValue, parentCount int, key *chainingValue, flags uint32)

// hashEachLeaf hashes the whole leaves of data, which starts at offset and has a capacity of at least GroupSize.
func hashEachLeaf(hashes *[guts.MaxSIMD]chainingValue, data []byte, offset int64) []chainingValue {
	leafCount := len(data) / LeafSize
	compressChunks(hashes, (*[GroupSize]byte)(data[:GroupSize]), leafCount, &guts.IV, uint64(offset/LeafSize), 0)
	return hashes[:leafCount]
}

// groupLevels holds the hashes of all subtrees inside one whole group, the leaves first.
type groupLevels [4][guts.MaxSIMD]chainingValue

func (l *groupLevels) hashGroup(data []byte, offset int64) {
	hashEachLeaf(&l[0], data, offset)
	for level := 1; level < len(l); level++ {
		l[level] = l[level-1]
		compressParents(&l[level], guts.MaxSIMD>>level, &guts.IV, 0)
	}
}

func (l *groupLevels) getHash(subtree byteRange) chainingValue {
	return l[bits.TrailingZeros64(uint64(subtree.getSize()/LeafSize))][subtree.start%GroupSize/subtree.getSize()]
}
