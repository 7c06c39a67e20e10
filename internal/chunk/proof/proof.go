// Package proof proves that bytes belong to an object, given only its size and the
// root of its Merkle tree. The tree is that of BLAKE3, so the root is the object's
// BLAKE3 hash.
//
// The encoding of a byte range is a sequence of frames, one for each 16 KiB group of
// the object that the range touches. A frame holds
//
//   - the 32-byte hashes of the subtrees that connect its leaves to a hash which the
//     verifier already trusts, from left to right;
//   - the 1 KiB leaves of the group that the range touches.
//
// The first frame connects to the root. Each later one connects to the largest
// subtree that starts with it, whose hash an earlier frame has proven. The layout
// follows from the size and the range, so a verifier parses no length from the sender,
// and holds one frame at a time.
package proof

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

const (
	// LeafSize is the granularity at which a range is sent.
	LeafSize = guts.ChunkSize
	// GroupSize is the size of the smallest subtree whose hash is stored, and the
	// most data in one frame.
	GroupSize = guts.MaxSIMD * LeafSize
	// RangeSize is what EncodeWithRange adds to GetEncodedSize.
	RangeSize = 16

	hashSize = 32
	// maxTreeHeight is that of an object of 2^63 bytes.
	maxTreeHeight = 53
	// maxFrameHashes allows for one sibling on each level, and a second one on the
	// four levels inside a group.
	maxFrameHashes = maxTreeHeight + 4
)

// Root is the BLAKE3 hash of an object.
type Root [hashSize]byte

// String returns 64 hexadecimal digits.
func (r Root) String() string { return hex.EncodeToString(r[:]) }

// ParseRoot is the inverse of String.
func ParseRoot(text string) (Root, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != hashSize {
		return Root{}, fmt.Errorf("invalid root %.80q: expected %d hexadecimal digits", text, 2*hashSize)
	}
	return Root(decoded), nil
}

// chainingValue is BLAKE3's hash of a subtree.
type chainingValue = [8]uint32

func decodeHash(value *chainingValue, data *[hashSize]byte) {
	for index := range value {
		value[index] = binary.LittleEndian.Uint32(data[4*index:])
	}
}

func encodeHash(value chainingValue) (data [hashSize]byte) {
	for index, word := range value {
		binary.LittleEndian.PutUint32(data[4*index:], word)
	}
	return data
}

// hashLeaves returns the node of a subtree within one group, whose data starts at offset.
func hashLeaves(data []byte, offset int64) guts.Node {
	return guts.CompressSlice(data, &guts.IV, uint64(offset/LeafSize), 0)
}

func joinChildren(left, right chainingValue) guts.Node {
	return guts.ParentNode(left, right, &guts.IV, 0)
}

func finalizeRoot(node guts.Node) Root {
	node.Flags |= guts.FlagRoot
	return encodeHash(guts.ChainingValue(node))
}

// byteRange is a half-open range of an object. A subtree is named by its range.
type byteRange struct{ start, end int64 }

func (r byteRange) getSize() int64 { return r.end - r.start }

func (r byteRange) contains(other byteRange) bool {
	return r.start <= other.start && other.end <= r.end
}

// getFirstSubtree returns the largest subtree that starts part, a run of whole leaves of an
// object of size bytes. Only a subtree at the object's end can have a size other than a power of two.
func getFirstSubtree(part byteRange, size int64) byteRange {
	subtreeSize := part.getSize()
	if part.end < size {
		subtreeSize = 1 << (bits.Len64(uint64(subtreeSize)) - 1)
	}
	if part.start > 0 {
		subtreeSize = min(subtreeSize, 1<<bits.TrailingZeros64(uint64(part.start)))
	}
	return byteRange{part.start, part.start + subtreeSize}
}

// appendSubtrees appends the fewest subtrees that make up part.
func appendSubtrees(subtrees []byteRange, part byteRange, size int64) []byteRange {
	for part.start < part.end {
		first := getFirstSubtree(part, size)
		subtrees, part.start = append(subtrees, first), first.end
	}
	return subtrees
}

// alignRange widens a range to multiples of unit, a power of two, within the object.
func alignRange(requested byteRange, unit, size int64) byteRange {
	return byteRange{requested.start &^ (unit - 1), min(size, (requested.end+unit-1)&^(unit-1))}
}

func checkRange(size, start, end int64) error {
	if start < 0 || start > end || end > size {
		return fmt.Errorf("range [%d, %d) is outside the object of %d bytes", start, end, size)
	}
	return nil
}

// frame is the layout of one frame.
type frame struct {
	leaves byteRange
	// anchor is the subtree whose hash the verifier already trusts.
	anchor byteRange
}

// getFrame returns the frame that holds the byte at offset of a requested range.
func getFrame(size int64, requested byteRange, offset int64) frame {
	group := alignRange(byteRange{offset, offset + 1}, GroupSize, size)
	covered := alignRange(requested, LeafSize, size)
	leaves := byteRange{max(group.start, covered.start), min(group.end, covered.end)}
	if leaves.start == covered.start {
		return frame{leaves, byteRange{0, size}}
	}
	return frame{leaves, getFirstSubtree(byteRange{group.start, size}, size)}
}

// appendSiblings appends the subtrees whose hashes the frame holds.
func (f frame) appendSiblings(siblings []byteRange, size int64) []byteRange {
	siblings = appendSubtrees(siblings, byteRange{f.anchor.start, f.leaves.start}, size)
	return appendSubtrees(siblings, byteRange{f.leaves.end, f.anchor.end}, size)
}

// GetEncodedSize returns the size of the encoding of the bytes [start, end) of an
// object of size bytes. An empty range has an empty encoding.
func GetEncodedSize(size, start, end int64) int64 {
	var siblings [maxFrameHashes]byteRange
	var encodedSize int64
	for offset := start; offset < min(end, size); {
		next := getFrame(size, byteRange{start, end}, offset)
		hashCount := len(next.appendSiblings(siblings[:0], size))
		encodedSize += int64(hashCount)*hashSize + next.leaves.getSize()
		if offset > start && end-offset >= GroupSize && size-offset >= GroupSize {
			// In a subtree of 2^k whole groups, the frames after the first have 2^k - 1 - k hashes together.
			subtree := getFirstSubtree(byteRange{offset, min(end, size) &^ (GroupSize - 1)}, math.MaxInt64)
			groupCount := subtree.getSize() / GroupSize
			encodedSize += (groupCount-int64(bits.Len64(uint64(groupCount))))*hashSize + subtree.getSize() - GroupSize
			next.leaves.end = subtree.end
		}
		offset = next.leaves.end
	}
	return encodedSize
}
