package proof

import (
	"fmt"
	"io"
	"sync"

	"lukechampine.com/blake3/guts"
)

// batchSize is the amount of data that Encode reads and writes at once.
const batchSize = 16 * GroupSize

type encoder struct {
	tree     treeReader
	siblings [maxFrameHashes]byteRange
	input    [batchSize]byte
	// inputRange is the part of the object that input holds: whole groups.
	inputRange byteRange
	output     []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Encode writes the encoding of the bytes [start, end) of an object of size bytes.
// tree is the result of Builder.Finish. It is not read if GetTreeSize is zero.
func Encode(output io.Writer, object, tree io.ReaderAt, size, start, end int64) error {
	if err := checkRange(size, start, end); err != nil {
		return err
	}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.tree.reset(tree, size)
	defer e.tree.reset(nil, 0)
	for offset := start; offset < end; offset = e.inputRange.end {
		batch := byteRange{offset, min(end, offset&^(batchSize-1)+batchSize)}
		if err := e.encodeBatch(object, byteRange{start, end}, batch); err != nil {
			return err
		}
		if _, err := output.Write(e.output); err != nil {
			return err
		}
	}
	return nil
}

// encodeBatch sets e.output to the frames that hold batch, a part of requested.
func (e *encoder) encodeBatch(object io.ReaderAt, requested, batch byteRange) error {
	e.inputRange, e.output = alignRange(batch, GroupSize, e.tree.size), e.output[:0]
	input := e.getInput(e.inputRange)
	count, err := object.ReadAt(input, e.inputRange.start)
	if count < len(input) {
		return fmt.Errorf("read the object at offset %d: %w", e.inputRange.start, err)
	}
	for offset := e.inputRange.start; offset < batch.end; offset += GroupSize {
		if err := e.appendFrame(getFrame(e.tree.size, requested, offset)); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) getInput(part byteRange) []byte {
	return e.input[part.start-e.inputRange.start : part.end-e.inputRange.start]
}

func (e *encoder) appendFrame(next frame) error {
	group := alignRange(next.leaves, GroupSize, e.tree.size)
	for _, sibling := range appendSiblings(e.siblings[:0], next.anchor, next.leaves) {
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
