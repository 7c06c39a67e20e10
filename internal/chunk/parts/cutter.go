package parts

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// minConcurrentSize takes much longer to hash than a thread takes to wake.
const minConcurrentSize = 256 << 10

// writeToHashes takes writers that never fail.
func writeToHashes(data []byte, hashes ...io.Writer) {
	var group sync.WaitGroup
	for _, hash := range hashes {
		if write := func() { _, _ = hash.Write(data) }; len(data) < minConcurrentSize {
			write()
		} else {
			group.Go(write)
		}
	}
	group.Wait()
}

// cutter computes the SHA-256 of a stream, and describes its parts. A JSON Lines table is cut before the first row
// whose key differs from that of the first whole row after a boundary. The parts of an invalid object mean nothing.
type cutter struct {
	chunk    *pb.ChunkSpec
	keyField string
	// count is zero if the object needs no parts.
	count int
	// tables has the JSON Lines tables that end after offset, in the order of their bytes.
	tables []format.Table

	objectHash hash.Hash
	parts      []*pb.ChunkPart
	// These describe the current part.
	part     *pb.ChunkPart
	partHash hash.Hash
	partTree *proof.Builder
	// offset counts the hashed bytes.
	offset int64
	// boundaryIndex selects the boundary at or after which the current part ends.
	boundaryIndex int

	// The current span has the last spanSize hashed bytes, and its keys start at firstKey.
	spanSize, firstKey int64
	spanRows           format.LineCounter
	// From the boundary on, line holds the bytes of the unfinished line, which are not yet hashed.
	line []byte
	// isAtLineStart is false for the line that contains the boundary.
	isAtLineStart bool
	lastKey       *int64
}

// newCutter reads only the directory of a ZIP chunk from content.
func newCutter(chunk *pb.ChunkSpec, content io.ReaderAt, keyField string, count int) (*cutter, error) {
	c := &cutter{
		chunk:         chunk,
		keyField:      keyField,
		count:         count,
		objectHash:    sha256.New(),
		firstKey:      chunk.Start,
		boundaryIndex: 1,
	}
	c.startPart()
	if count == 0 {
		return c, nil
	}
	tables, err := format.ListTablesOfFormat(io.NewSectionReader(content, 0, chunk.Size), chunk.Format)
	if err != nil && !format.IsInvalid(err) {
		return nil, err
	}
	c.tables = selectJSONTables(tables)
	for index := 1; index < len(c.tables); index++ {
		if previous := c.tables[index-1]; previous.Offset+previous.Size > c.tables[index].Offset {
			c.count = 0
		}
	}
	return c, nil
}

func (c *cutter) startPart() {
	c.part, c.partHash, c.partTree = &pb.ChunkPart{}, sha256.New(), &proof.Builder{}
}

func (c *cutter) getBoundary() int64 { return GetBoundary(c.chunk.Size, c.count, c.boundaryIndex) }

func (c *cutter) isInTable() bool { return len(c.tables) > 0 && c.offset >= c.tables[0].Offset }

// getNextEdge returns the next offset at which a JSON Lines table starts or ends, or else the size.
func (c *cutter) getNextEdge() int64 {
	switch {
	case c.isInTable():
		return c.tables[0].Offset + c.tables[0].Size
	case len(c.tables) > 0:
		return c.tables[0].Offset
	}
	return c.chunk.Size
}

// consumeBytes takes at most the chunk's size in total.
func (c *cutter) consumeBytes(data []byte) {
	if c.count == 0 {
		c.objectHash.Write(data)
		return
	}
	for len(data) > 0 {
		wasInTable, edge := c.isInTable(), c.getNextEdge()
		consumed := data[:min(int64(len(data)), edge-c.offset-int64(len(c.line)))]
		switch boundary := c.getBoundary(); {
		case c.offset < boundary:
			consumed = consumed[:min(int64(len(consumed)), boundary-c.offset)]
			c.hashBytes(consumed)
		case c.spanSize == 0:
			consumed = nil
			c.finishPart()
		default:
			consumed = c.consumeLine(consumed)
		}
		data = data[len(consumed):]
		if wasInTable && c.offset+int64(len(c.line)) == edge {
			c.hashLine()
			c.finishSpan(c.chunk.End)
			c.tables, c.firstKey = c.tables[1:], c.chunk.Start
		}
	}
}

func (c *cutter) hashBytes(data []byte) {
	if c.isInTable() {
		c.spanRows.AddBytes(data)
		c.spanSize += int64(len(data))
	}
	writeToHashes(data, c.objectHash, c.partHash, c.partTree)
	c.offset, c.part.Size = c.offset+int64(len(data)), c.part.Size+int64(len(data))
}

func (c *cutter) hashLine() {
	c.hashBytes(c.line)
	c.line = c.line[:0]
}

// consumeLine returns the prefix of data that belongs to the unfinished line.
func (c *cutter) consumeLine(data []byte) []byte {
	text, _, hasEnd := bytes.Cut(data, []byte{'\n'})
	if c.line = append(c.line, text...); !hasEnd {
		if len(c.line) > rows.MaxLineSize {
			// The table is invalid.
			c.hashLine()
		}
		return text
	}
	key, isRow := rows.ReadKey(c.line, c.tables[0].GetKeyField(c.keyField))
	switch {
	case !c.isAtLineStart:
		c.isAtLineStart = true
	case !isRow:
	case c.lastKey == nil:
		c.lastKey = &key
	case key != *c.lastKey:
		c.finishSpan(key)
		c.finishPart()
	}
	c.line = append(c.line, '\n')
	c.hashLine()
	return data[:len(text)+1]
}

func (c *cutter) finishSpan(endKey int64) {
	c.part.RowSpans = append(c.part.RowSpans, &pb.RowSpan{
		Offset: c.offset - c.spanSize, Size: c.spanSize, Keys: &pb.KeyRange{Start: c.firstKey, End: endKey},
		RowCount: c.spanRows.RowCount, Table: c.tables[0].Name,
	})
	c.spanSize, c.firstKey, c.spanRows, c.isAtLineStart, c.lastKey = 0, endKey, format.LineCounter{}, false, nil
}

func (c *cutter) finishPart() {
	root, _ := c.partTree.Finish()
	c.part.Sha256, c.part.Root = hex.EncodeToString(c.partHash.Sum(nil)), root.String()
	c.part.Sha256State = hex.EncodeToString(GetEndState(c.objectHash, c.offset == c.chunk.Size))
	if c.chunk.Format == format.JSONLines {
		c.part.Keys = proto.CloneOf(c.part.RowSpans[0].Keys)
	}
	c.parts = append(c.parts, c.part)
	c.startPart()
	for c.boundaryIndex < c.count && c.getBoundary() <= c.offset {
		c.boundaryIndex++
	}
}

// finish follows the last byte. It returns nil if the object could not be cut.
func (c *cutter) finish() []*pb.ChunkPart {
	if len(c.parts) == 0 {
		return nil
	}
	c.finishPart()
	return c.parts
}
