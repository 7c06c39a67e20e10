package parts

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"sync"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// minConcurrentSize takes much longer to hash than a thread takes to wake.
const minConcurrentSize = 256 << 10

// hasher computes both hashes of a chunk or a part.
type hasher struct {
	sha256 hash.Hash
	tree   proof.Builder
	size   int64
}

func newHasher() *hasher { return &hasher{sha256: sha256.New()} }

func (h *hasher) consumeBytes(data []byte) {
	var group sync.WaitGroup
	addToTree := func() { _, _ = h.tree.Write(data) } // It never fails.
	if len(data) < minConcurrentSize {
		addToTree()
	} else {
		group.Go(addToTree)
	}
	h.sha256.Write(data)
	group.Wait()
	h.size += int64(len(data))
}

func (h *hasher) finish() *pb.ChunkPart {
	root, _ := h.tree.Finish()
	return &pb.ChunkPart{Size: h.size, Sha256: hex.EncodeToString(h.sha256.Sum(nil)), Root: root.String()}
}

// cutter describes the parts of a stream. JSON Lines is cut before the first row whose key differs
// from that of the first whole row after a boundary. The parts of an invalid object mean nothing.
type cutter struct {
	chunk    *pb.ChunkSpec
	keyField string
	count    int

	parts   []*pb.ChunkPart
	current *hasher
	// offset counts the hashed bytes, and firstKey starts the range of the current part.
	offset, firstKey int64
	// boundaryIndex selects the boundary at or after which the current part ends.
	boundaryIndex int

	// From the boundary on, line holds the bytes of the unfinished line, which are not yet hashed.
	line []byte
	// isAtLineStart is false for the line that contains the boundary.
	isAtLineStart bool
	lastKey       *int64
}

func newCutter(chunk *pb.ChunkSpec, keyField string, count int) *cutter {
	return &cutter{chunk: chunk, keyField: keyField, count: count, current: newHasher(), firstKey: chunk.Start, boundaryIndex: 1}
}

func (c *cutter) getBoundary() int64 { return GetBoundary(c.chunk.Size, c.count, c.boundaryIndex) }

func (c *cutter) consumeBytes(data []byte) {
	for len(data) > 0 {
		count := int(min(int64(len(data)), c.getBoundary()-c.offset))
		switch {
		case count > 0:
			c.hashBytes(data[:count])
			data = data[count:]
		case c.chunk.Format != format.JSONLines:
			c.finishPart(0)
		default:
			text, rest, hasEnd := bytes.Cut(data, []byte{'\n'})
			c.line, data = append(c.line, text...), rest
			if hasEnd {
				c.finishLine()
			}
		}
	}
}

func (c *cutter) hashBytes(data []byte) {
	c.current.consumeBytes(data)
	c.offset += int64(len(data))
}

func (c *cutter) finishLine() {
	key, isRow := rows.ReadKey(c.line, c.keyField)
	switch {
	case !c.isAtLineStart:
		c.isAtLineStart = true
	case !isRow:
	case c.lastKey == nil:
		c.lastKey = &key
	case key != *c.lastKey:
		c.finishPart(key)
	}
	c.line = append(c.line, '\n')
	c.hashBytes(c.line)
	c.line = c.line[:0]
}

func (c *cutter) finishPart(endKey int64) {
	part := c.current.finish()
	if c.chunk.Format == format.JSONLines {
		part.Keys = &pb.KeyRange{Start: c.firstKey, End: endKey}
	}
	c.parts, c.current, c.firstKey = append(c.parts, part), newHasher(), endKey
	c.isAtLineStart, c.lastKey = false, nil
	for c.boundaryIndex < c.count && c.getBoundary() <= c.offset {
		c.boundaryIndex++
	}
}

// finish returns nil if the object could not be cut.
func (c *cutter) finish() []*pb.ChunkPart {
	if len(c.parts) == 0 {
		return nil
	}
	c.hashBytes(c.line)
	c.finishPart(c.chunk.End)
	return c.parts
}
