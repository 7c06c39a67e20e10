package snapshot

import "math"

// KeyRange is the half-open range [Start, End).
type KeyRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// blockStamp has the highest VisibleFrom of the block with key.
type blockStamp struct {
	number uint64
	key    int64
}

func newBlockStamp(chunks []Chunk) blockStamp {
	stamp := blockStamp{key: chunks[0].Start}
	for index := range chunks {
		stamp.number = max(stamp.number, chunks[index].VisibleFrom)
	}
	return stamp
}

func isStampBefore(a, b blockStamp) bool {
	return a.number < b.number || a.number == b.number && a.key < b.key
}

func isReplacedBefore(a, b *Chunk) bool {
	return a.ReplacedAt < b.ReplacedAt || a.ReplacedAt == b.ReplacedAt && a.Version < b.Version
}

// visitChangedChunks calls visit, which must not keep its argument, for each version that was added
// or removed after snapshot `number`. It reads at most one block for each of them.
func (d *Dataset) visitChangedChunks(number uint64, visit func(*Chunk)) {
	if number == math.MaxUint64 {
		return
	}
	visitIfChanged := func(chunk *Chunk) bool {
		if max(chunk.VisibleFrom, chunk.ReplacedAt) > number {
			visit(chunk)
		}
		return true
	}
	var buffer Chunk
	d.blockStamps.Ascend(blockStamp{number + 1, math.MinInt64}, func(stamp blockStamp) bool {
		_, block := d.blocks.findFloor(stamp.key)
		return d.scanBlock(block, &buffer, visitIfChanged)
	})
	d.replacedByNumber.Ascend(&Chunk{ReplacedAt: number + 1}, visitIfChanged)
}

// ListChangedRanges returns the maximal key ranges, in order, in which a version of the dataset was
// added or removed after snapshot `number`. The result is complete only if ChunksAsOf accepts number.
func (d *Dataset) ListChangedRanges(number uint64) []KeyRange {
	var changed []KeyRange
	d.visitChangedChunks(number, func(chunk *Chunk) { changed = appendRange(changed, KeyRange{chunk.Start, chunk.End}) })
	return MergeRanges(changed)
}

// appendRange extends the last range instead, if next starts within it or at its end.
func appendRange(ranges []KeyRange, next KeyRange) []KeyRange {
	last := len(ranges) - 1
	if last < 0 || next.Start < ranges[last].Start || next.Start > ranges[last].End {
		return append(ranges, next)
	}
	ranges[last].End = max(ranges[last].End, next.End)
	return ranges
}

// ComputeFingerprint returns a hash of the versions that were visible in snapshot `number`, which
// ChunksAsOf must accept. It covers their IDs, ranges and contents, and not their replicas.
func (d *Dataset) ComputeFingerprint(number uint64) uint64 {
	fingerprint := d.fingerprint
	d.visitChangedChunks(number, func(chunk *Chunk) {
		switch _, identity := hashChunk(chunk, d.nameHash); {
		case chunk.ReplacedAt == 0:
			fingerprint -= identity
		case chunk.VisibleFrom <= number:
			fingerprint += identity
		}
	})
	return fingerprint
}
