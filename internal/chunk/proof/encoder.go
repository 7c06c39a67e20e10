package proof

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"lukechampine.com/blake3/guts"
)

// batchSize is the amount of data that Encode reads and writes at once. With its hashes it
// fits socket.MaxBatchSize and two of the kernel's 64 KiB packets. Eight groups need a third packet.
const batchSize = 7 * GroupSize

// CachedObject is an object whose bytes from Start on are already in Data. Encode uses those in place.
type CachedObject struct {
	Object io.ReaderAt
	Data   []byte
	Start  int64
}

// findBytes returns nil unless Data holds all of part.
func (o *CachedObject) findBytes(part byteRange) []byte {
	cached := byteRange{o.Start, o.Start + int64(len(o.Data))}
	if !cached.contains(part) {
		return nil
	}
	return o.Data[part.start-o.Start : part.end-o.Start]
}

// ReadAt implements io.ReaderAt.
func (o *CachedObject) ReadAt(destination []byte, offset int64) (int, error) {
	data := o.findBytes(byteRange{offset, offset + int64(len(destination))})
	if data == nil {
		return o.Object.ReadAt(destination, offset)
	}
	return copy(destination, data), nil
}

type encoder struct {
	tree     treeReader
	siblings [maxFrameHashes]byteRange
	buffer   [batchSize]byte
	// input is a part of buffer, or of a CachedObject.
	input []byte
	// inputRange is the part of the object that input holds: whole groups.
	inputRange byteRange
	output     []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Encode writes the encoding of the bytes [start, end) of an object of size bytes.
// tree is the result of Builder.Finish. It is not read if GetTreeSize is zero.
func Encode(output io.Writer, object, tree io.ReaderAt, size, start, end int64) error {
	return encodeAfterPrefix(output, nil, object, tree, size, start, end)
}

// EncodeWithRange is Encode for a range that the sender chooses. The range precedes the
// encoding, as two big-endian 64-bit integers, which ReadRange reads.
func EncodeWithRange(output io.Writer, object, tree io.ReaderAt, size, start, end int64) error {
	var prefix [RangeSize]byte
	binary.BigEndian.PutUint64(prefix[:], uint64(start))
	binary.BigEndian.PutUint64(prefix[RangeSize/2:], uint64(end))
	return encodeAfterPrefix(output, prefix[:], object, tree, size, start, end)
}

// encodeAfterPrefix includes prefix in its first write, so a short answer takes one write.
func encodeAfterPrefix(output io.Writer, prefix []byte, object, tree io.ReaderAt, size, start, end int64) error {
	if err := checkRange(size, start, end); err != nil {
		return err
	}
	e := encoders.Get().(*encoder)
	defer e.release()
	e.tree.reset(tree, size)
	e.output = append(e.output[:0], prefix...)
	for offset := start; offset < end; offset = e.inputRange.end {
		batch := byteRange{offset, min(end, offset&^(GroupSize-1)+batchSize)}
		if err := e.appendBatch(object, byteRange{start, end}, batch); err != nil {
			return err
		}
		if err := e.flushOutput(output); err != nil {
			return err
		}
	}
	return e.flushOutput(output)
}

func (e *encoder) release() {
	e.tree.tree, e.input = nil, nil
	encoders.Put(e)
}

func (e *encoder) flushOutput(output io.Writer) (err error) {
	if len(e.output) > 0 {
		_, err = output.Write(e.output)
	}
	e.output = e.output[:0]
	return err
}

// appendBatch appends the frames that hold batch, a part of requested.
func (e *encoder) appendBatch(object io.ReaderAt, requested, batch byteRange) error {
	if err := e.loadInput(object, alignRange(batch, GroupSize, e.tree.size)); err != nil {
		return err
	}
	for offset := e.inputRange.start; offset < batch.end; offset += GroupSize {
		if err := e.appendFrame(getFrame(e.tree.size, requested, offset)); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) loadInput(object io.ReaderAt, groups byteRange) error {
	e.input, e.inputRange = nil, groups
	if cached, isCached := object.(*CachedObject); isCached {
		e.input = cached.findBytes(groups)
	}
	if e.input != nil {
		return nil
	}
	e.input = e.buffer[:groups.getSize()]
	count, err := object.ReadAt(e.input, groups.start)
	if count < len(e.input) {
		return fmt.Errorf("read the object at offset %d: %w", groups.start, err)
	}
	return nil
}

func (e *encoder) getInput(part byteRange) []byte {
	return e.input[part.start-e.inputRange.start : part.end-e.inputRange.start]
}

func (e *encoder) appendFrame(next frame) error {
	group := alignRange(next.leaves, GroupSize, e.tree.size)
	for _, sibling := range next.appendSiblings(e.siblings[:0], e.tree.size) {
		if group.contains(sibling) {
			hash := encodeHash(guts.ChainingValue(hashLeaves(e.getInput(sibling), sibling.start)))
			e.output = append(e.output, hash[:]...)
			continue
		}
		hash, err := e.tree.readHash(sibling)
		if err != nil {
			return err
		}
		e.output = append(e.output, hash...)
	}
	e.output = append(e.output, e.getInput(next.leaves)...)
	return nil
}
