package proof

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
)

// ErrInvalid means that the sender's bytes are not those of the object.
var ErrInvalid = errors.New("invalid proof")

// ReadRange reads the range that starts the output of EncodeWithRange. It fails like a Verifier.
func ReadRange(source io.Reader, size int64) (start, end int64, err error) {
	var prefix [RangeSize]byte
	if err := readFull(source, prefix[:]); err != nil {
		return 0, 0, err
	}
	start, end = int64(binary.BigEndian.Uint64(prefix[:])), int64(binary.BigEndian.Uint64(prefix[RangeSize/2:]))
	if err := checkRange(size, start, end); err != nil {
		return 0, 0, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return start, end, nil
}

// Verifier is an io.Reader that decodes the encoding of a range, and returns only
// bytes that it has verified. It fails with ErrInvalid, with io.ErrUnexpectedEOF if
// the encoding is truncated, or with the source's error. Every error is final. It
// reads nothing beyond the encoding.
type Verifier struct {
	source    io.Reader
	root      Root
	size      int64
	requested byteRange
	// offset is the first byte that is not verified yet.
	offset int64
	// verified holds the bytes of buffer that Read has not returned yet.
	verified []byte
	err      error

	// anchors holds the hashes of the subtrees after offset, by getAnchorIndex.
	anchors  [maxTreeHeight + 1]chainingValue
	siblings [maxFrameHashes]byteRange
	hashes   [maxFrameHashes * hashSize]byte
	stack    hashStack
	// buffer has the spare capacity with which any part of a group is hashed in place.
	buffer [2 * GroupSize]byte
}

// NewVerifier returns a reader of the bytes [start, end) of the object with root and
// size, whose encoding source supplies.
func NewVerifier(source io.Reader, root Root, size, start, end int64) *Verifier {
	verifier := new(Verifier)
	verifier.Reset(source, root, size, start, end)
	return verifier
}

// Reset makes v equivalent to the result of NewVerifier.
func (v *Verifier) Reset(source io.Reader, root Root, size, start, end int64) {
	v.source, v.root, v.size = source, root, size
	v.requested, v.offset, v.verified = byteRange{start, end}, start, nil
	v.err = checkRange(size, start, end)
}

// Read implements io.Reader. It reads one frame at most. If destination holds
// GroupSize bytes, it avoids a copy by using destination as scratch space.
func (v *Verifier) Read(destination []byte) (int, error) {
	if len(v.verified) == 0 && v.err == nil {
		if v.offset >= v.requested.end {
			return 0, io.EOF
		}
		if len(destination) >= GroupSize && v.offset%GroupSize == 0 {
			var data []byte
			data, v.err = v.readFrame(destination[:len(destination):len(destination)])
			return len(data), v.err
		}
		v.verified, v.err = v.readFrame(v.buffer[:])
	}
	count := copy(destination, v.verified)
	v.verified = v.verified[count:]
	return count, v.err
}

// readFrame reads the leaves of the next frame into buffer, and returns the requested part.
func (v *Verifier) readFrame(buffer []byte) ([]byte, error) {
	next := getFrame(v.size, v.requested, v.offset)
	siblings := next.appendSiblings(v.siblings[:0], v.size)
	data := buffer[:next.leaves.getSize()]
	if err := readFull(v.source, v.hashes[:len(siblings)*hashSize]); err != nil {
		return nil, err
	}
	if err := readFull(v.source, data); err != nil {
		return nil, err
	}
	isValid := v.verifyFrame(next, siblings, data)
	if !isValid {
		return nil, fmt.Errorf("%w: the bytes [%d, %d) do not match the root %s", ErrInvalid, next.leaves.start, next.leaves.end, v.root)
	}
	start, end := v.offset, min(next.leaves.end, v.requested.end)
	v.offset = end
	return data[start-next.leaves.start : end-next.leaves.start], nil
}

func readFull(source io.Reader, buffer []byte) error {
	_, err := io.ReadFull(source, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// verifyFrame hashes the frame's anchor from v.hashes, which are those of siblings, and the bytes of its leaves.
//
// It records the anchors of later frames before they are proven. That is safe because no
// frame follows one that fails.
func (v *Verifier) verifyFrame(next frame, siblings []byteRange, data []byte) bool {
	v.stack.reset(next.anchor)
	leftCount := bits.OnesCount64(uint64(next.leaves.start - next.anchor.start))
	for index, sibling := range siblings[:leftCount] {
		v.stack.pushHash(sibling, v.getHash(index))
	}
	for part := next.leaves; part.start < part.end; {
		subtree := getFirstSubtree(part, v.size)
		v.stack.pushLeaves(subtree, data[:subtree.getSize()])
		part.start, data = subtree.end, data[subtree.getSize():]
	}
	for index := leftCount; index < len(siblings); index++ {
		if siblings[index].start < v.requested.end {
			decodeHash(&v.anchors[getAnchorIndex(siblings[index])], v.getHash(index))
		}
		v.stack.pushHash(siblings[index], v.getHash(index))
	}
	if next.anchor.start == 0 {
		return encodeHash(*v.stack.getHash(0)) == v.root
	}
	return *v.stack.getHash(0) == v.anchors[getAnchorIndex(next.anchor)]
}

func (v *Verifier) getHash(index int) *[hashSize]byte {
	return (*[hashSize]byte)(v.hashes[index*hashSize:])
}

// getAnchorIndex differs among the right siblings on any path, and among a subtree
// and the right siblings inside it.
func getAnchorIndex(subtree byteRange) int {
	return bits.TrailingZeros64(uint64(subtree.start / LeafSize))
}
