package proof

import "lukechampine.com/blake3/guts"

const hashWordCount = len(chainingValue{})

// hashStack computes the hash of a subtree from those of its parts, which are pushed from
// left to right. It merges two siblings as soon as it has both, so the result ends at index 0.
type hashStack struct {
	whole byteRange
	depth int
	sizes [maxTreeHeight + 1]int64
	// words holds the hashes adjacently, so that two siblings already are their parent's block.
	words [(maxTreeHeight + 1) * hashWordCount]uint32
}

// reset starts the subtree whole. One that starts at offset 0 must be the entire object.
func (s *hashStack) reset(whole byteRange) { s.whole, s.depth = whole, 0 }

func (s *hashStack) getHash(index int) *chainingValue {
	return (*chainingValue)(s.words[index*hashWordCount:])
}

func (s *hashStack) pushHash(part byteRange, hash *[hashSize]byte) {
	decodeHash(s.getHash(s.depth), hash)
	s.mergeSiblings(part)
}

// pushLeaves takes a subtree within one group, and its bytes.
func (s *hashStack) pushLeaves(part byteRange, data []byte) {
	var output [2 * hashWordCount]uint32
	node := hashLeaves(data, part.start)
	guts.Compress(&output, &node.CV, &node.Block, node.Counter, node.BlockLen, node.Flags|s.getRootFlag(part))
	*s.getHash(s.depth) = chainingValue(output[:])
	s.mergeSiblings(part)
}

// mergeSiblings completes the push of part, whose hash is at index s.depth.
func (s *hashStack) mergeSiblings(part byteRange) {
	var output [2 * hashWordCount]uint32
	isLast := part.end == s.whole.end
	for s.depth > 0 && (isLast || s.sizes[s.depth-1] == part.getSize()) {
		s.depth--
		part.start -= s.sizes[s.depth]
		children := (*[2 * hashWordCount]uint32)(s.words[s.depth*hashWordCount:])
		guts.Compress(&output, &guts.IV, children, 0, guts.BlockSize, guts.FlagParent|s.getRootFlag(part))
		*s.getHash(s.depth) = chainingValue(output[:])
	}
	s.sizes[s.depth] = part.getSize()
	s.depth++
}

func (s *hashStack) getRootFlag(part byteRange) uint32 {
	if part == s.whole && part.start == 0 {
		return guts.FlagRoot
	}
	return 0
}
