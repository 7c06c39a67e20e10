package sim

import (
	"cmp"
	"crypto/sha256"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// firstPartObject is the lowest number that stands for a byte range of an object.
const firstPartObject = 1 << 30

func isPartObject(object uint32) bool { return object&firstPartObject != 0 }

// objectRange is a byte range of an origin object.
type objectRange struct {
	object       uint32
	offset, size int64
}

// partTable numbers the byte ranges that the publisher has described. As for a whole
// object, the number determines the SHA-256 and the root.
type partTable struct {
	ranges  []objectRange
	numbers map[objectRange]uint32
}

// describeChange omits the parts if the leader would ignore so many, as the client does.
func (t *partTable) describeChange(change *scenario.Change, request *pb.ChangeRequest, partSize int64) {
	partCount := 0
	for _, chunk := range change.Add {
		partCount += parts.GetCount(chunk.Size, partSize)
	}
	if partCount > parts.MaxCountInChange {
		return
	}
	for index, spec := range request.Add {
		t.describeParts(change.Add[index], spec, partSize)
	}
}

// describeParts adds parts of at most partSize bytes to the description of a chunk.
func (t *partTable) describeParts(chunk scenario.Chunk, spec *pb.ChunkSpec, partSize int64) {
	count := parts.GetCount(chunk.Size, partSize)
	for index := range count {
		offset := parts.GetBoundary(chunk.Size, count, index)
		part := objectRange{uint32(chunk.Content), offset, parts.GetBoundary(chunk.Size, count, index+1) - offset}
		if t.numbers[part] == 0 {
			t.numbers[part], t.ranges = firstPartObject+uint32(len(t.ranges)), append(t.ranges, part)
		}
		keyCount, digest := chunk.End-chunk.Start, formatDigest(t.numbers[part])
		keys := &pb.KeyRange{Start: chunk.Start + parts.GetBoundary(keyCount, count, index), End: chunk.Start + parts.GetBoundary(keyCount, count, index+1)}
		state := digest + strings.Repeat("00", int((offset+part.size)%sha256.BlockSize))
		if index == count-1 {
			state = spec.Sha256
		}
		rowCount := parts.GetBoundary(chunk.CountRows(), count, index+1) - parts.GetBoundary(chunk.CountRows(), count, index)
		spec.Parts = append(spec.Parts, &pb.ChunkPart{
			Size: part.size, Sha256: digest, Root: formatRoot(t.numbers[part]), Keys: keys,
			Sha256State: state, RowSpans: []*pb.RowSpan{{Offset: offset, Size: part.size, Keys: keys, RowCount: rowCount}},
		})
	}
	if count > 0 {
		spec.PartsDigest = parts.ComputeDigest(spec)
	}
}

// findPart returns the number of a range, or forgedObject if no publisher has described it.
func (t *partTable) findPart(part objectRange) uint32 {
	return cmp.Or(t.numbers[part], forgedObject)
}

// findWholeObject returns the object that has the bytes of part at offset, or forgedObject.
func (t *partTable) findWholeObject(part uint32, offset int64) uint32 {
	if !isPartObject(part) || t.ranges[part-firstPartObject].offset != offset {
		return forgedObject
	}
	return t.ranges[part-firstPartObject].object
}
