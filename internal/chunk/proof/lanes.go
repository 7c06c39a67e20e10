package proof

import "lukechampine.com/blake3/guts"

// laneCount is the number of leaves that compressLanes hashes at once.
const laneCount = 8

// hashEachLeaf sets the hashes of the 1 to laneCount whole leaves in data, which starts at offset.
// It requires canCompressLanes.
//
// A leaf is a chain of 16 compressions, so a call takes about as long for one leaf as for eight. The
// library returns only the hash of a subtree, so it needs up to four calls for unaligned leaves.
func hashEachLeaf(hashes *[laneCount]chainingValue, data []byte, offset int64) {
	var leaves [laneCount]*[LeafSize]byte
	var counters [2][laneCount]uint32
	leafCount := len(data) / LeafSize
	for lane := range leaves {
		// Unused lanes repeat the last leaf.
		leaves[lane] = (*[LeafSize]byte)(data[min(lane, leafCount-1)*LeafSize:])
		counter := offset/LeafSize + int64(lane)
		counters[0][lane], counters[1][lane] = uint32(counter), uint32(counter>>32)
	}
	var words [hashWordCount][laneCount]uint32
	compressLanes(&words, &leaves, &counters, &guts.IV)
	for lane := range leafCount {
		for index := range words {
			hashes[lane][index] = words[index][lane]
		}
	}
}
