package snapshot

import (
	"encoding/binary"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const maxBlockLength = 32

const (
	endColumn = iota
	lengthColumn
	versionColumn
	sizeColumn
	visibleFromColumn
	formatColumn
	rowsChangedAtColumn
	chunkColumnCount
)

// chunkBlock holds up to maxBlockLength visible chunks in key order, in immutable arrays without pointers.
type chunkBlock struct {
	// descriptions has the number of chunks in one byte, and their packedColumns.
	descriptions []byte
	// digests has the SHA-256 and the root of each. Those of a full block fill a size class of the allocator.
	digests []byte
	// replicas has, for each chunk, a length in bytes and then the differences of its worker IDs, all
	// as varints. It is separate, because most deltas change nothing else.
	replicas []byte
}

func newChunkBlock(chunks []Chunk) chunkBlock {
	var values [chunkColumnCount * maxBlockLength]int64
	var buffer [4096]byte
	count, replicas := len(chunks), buffer[:0]
	for index := range chunks {
		chunk := &chunks[index]
		values[endColumn*count+index], values[lengthColumn*count+index] = chunk.End, chunk.End-chunk.Start
		values[versionColumn*count+index], values[sizeColumn*count+index] = int64(chunk.Version), chunk.Size
		values[visibleFromColumn*count+index], values[formatColumn*count+index] = int64(chunk.VisibleFrom), int64(chunk.Format)
		values[rowsChangedAtColumn*count+index] = int64(chunk.rowsChangedAt)
		replicas = appendReplicaList(replicas, chunk.Replicas)
	}
	block := chunkBlock{replicas: cloneBytes(replicas)}
	block.descriptions = cloneBytes(appendColumns(append(buffer[:0], byte(count)), values[:chunkColumnCount*count], count))
	digests := buffer[:0]
	for index := range chunks {
		digests = append(append(digests, chunks[index].SHA256[:]...), chunks[index].Root[:]...)
	}
	block.digests = cloneBytes(digests)
	return block
}

// cloneBytes differs from slices.Clone in that its argument can stay on the stack.
func cloneBytes(data []byte) []byte { return append([]byte(nil), data...) }

func appendReplicaList(buffer []byte, ids []uint32) []byte {
	list, previous := make([]byte, 0, 64), uint32(0)
	for _, id := range ids {
		list, previous = binary.AppendUvarint(list, uint64(id-previous)), id
	}
	return append(binary.AppendUvarint(buffer, uint64(len(list))), list...)
}

// readReplicaList appends the IDs of the first of lists, and returns the other lists.
func readReplicaList(ids []uint32, lists []byte) ([]uint32, []byte) {
	length, offset := binary.Uvarint(lists)
	end, id := offset+int(length), uint32(0)
	for offset < end {
		difference, size := binary.Uvarint(lists[offset:])
		id, offset = id+uint32(difference), offset+size
		ids = append(ids, id)
	}
	return ids, lists[end:]
}

func skipReplicaLists(lists []byte, count int) []byte {
	for range count {
		length, size := binary.Uvarint(lists)
		lists = lists[size+int(length):]
	}
	return lists
}

func (b *chunkBlock) getLength() int { return int(b.descriptions[0]) }

func (b *chunkBlock) getColumns() packedColumns { return b.descriptions[1:] }

func (b *chunkBlock) getStart(index int) int64 {
	return b.getColumns().getValue(endColumn, index) - b.getColumns().getValue(lengthColumn, index)
}

// findIndex returns the index of the first chunk that ends above key, or else the number of chunks.
func (b *chunkBlock) findIndex(key int64) int {
	return b.getColumns().countUpTo(endColumn, b.getLength(), key)
}

// readDescription sets the fields of chunk other than its dataset and replicas.
func (b *chunkBlock) readDescription(chunk *Chunk, index int) {
	columns, digests := b.getColumns(), b.digests[index*2*digestSize:]
	chunk.SHA256, chunk.Root = [digestSize]byte(digests), [digestSize]byte(digests[digestSize:])
	chunk.End, chunk.Version = columns.getValue(endColumn, index), uint64(columns.getValue(versionColumn, index))
	chunk.Start, chunk.Size = chunk.End-columns.getValue(lengthColumn, index), columns.getValue(sizeColumn, index)
	chunk.VisibleFrom, chunk.Format = uint64(columns.getValue(visibleFromColumn, index)), pb.ChunkFormat(columns.getValue(formatColumn, index))
	chunk.rowsChangedAt = uint64(columns.getValue(rowsChangedAtColumn, index))
}

// replaceReplicas returns a block that shares the descriptions of b.
func (b *chunkBlock) replaceReplicas(index int, ids []uint32) chunkBlock {
	rest := skipReplicaLists(b.replicas, index)
	return chunkBlock{b.descriptions, b.digests, slices.Concat(b.replicas[:len(b.replicas)-len(rest)], appendReplicaList(make([]byte, 0, 64), ids), skipReplicaLists(rest, 1))}
}

// findPosition returns the block and the index of the visible chunk that contains key. The block is nil if there is none.
func (d *Dataset) findPosition(key int64) (blockKey int64, block *chunkBlock, index int) {
	if blockKey, block = d.blocks.findFloor(key); block != nil {
		if index = block.findIndex(key); index < block.getLength() && block.getStart(index) <= key {
			return blockKey, block, index
		}
	}
	return 0, nil, 0
}

func (d *Dataset) readChunk(block *chunkBlock, index int) *Chunk {
	chunk := &Chunk{dataset: d.handle}
	chunk.Replicas, _ = readReplicaList(chunk.inlineReplicas[:0], skipReplicaLists(block.replicas, index))
	block.readDescription(chunk, index)
	return chunk
}

// scanRange yields the visible chunks that overlap [from, to), in key order.
func (d *Dataset) scanRange(from, to int64, yield func(*Chunk) bool) {
	if from >= to {
		return
	}
	d.blocks.scanFromFloor(from, func(_ int64, block chunkBlock) bool {
		for index := block.findIndex(from); index < block.getLength(); index++ {
			if block.getStart(index) >= to {
				return false
			}
			// Testing End avoids the cache miss on the block after the range.
			if chunk := d.readChunk(&block, index); !yield(chunk) || chunk.End >= to {
				return false
			}
		}
		return true
	})
}

// scanBlock overwrites chunk with each chunk of the block in turn, and calls visit.
func (d *Dataset) scanBlock(block *chunkBlock, chunk *Chunk, visit func(*Chunk) bool) bool {
	chunk.dataset = d.handle
	for index, lists := 0, block.replicas; index < block.getLength(); index++ {
		chunk.Replicas, lists = readReplicaList(chunk.Replicas[:0], lists)
		if block.readDescription(chunk, index); !visit(chunk) {
			return false
		}
	}
	return true
}
