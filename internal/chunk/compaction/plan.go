// Package compaction selects the chunks that are worth merging, and merges their bytes without changing a row.
package compaction

const (
	// DefaultChunkSize is the size up to which chunks are merged.
	DefaultChunkSize = 128 << 20
	// maxGroupLength bounds the work of one change on the leader.
	maxGroupLength = 1024
	// tierFactor is how much the largest chunk of a growing run must gain. A byte is thus rewritten at most
	// log(ChunkSize / its first chunk's size) / log(tierFactor) + 1 times.
	tierFactor = 8
	// settledFactor replaces it for a group that cannot grow.
	settledFactor = 1.25
	// negligibleSize is that of a settled group which is merged for any gain.
	negligibleSize = 1 << 20
)

// Chunk is what the selection knows of a visible chunk.
type Chunk struct {
	Start, End, Size int64
	// Layout is equal for the chunks that can be merged with each other.
	Layout uint64
	// IsExcluded keeps it out of every group.
	IsExcluded bool
}

// Group is the chunks with the indexes [Start, End).
type Group struct{ Start, End int }

// Policy is the rule of SelectGroups.
type Policy struct {
	// ChunkSize limits the bytes of a group.
	ChunkSize int64
	// IsGrowing means that further chunks will follow the last one, so that its run waits for a full tier.
	IsGrowing bool
}

// SelectGroups takes chunks in key order, and returns disjoint groups in that order. firstOpen is the index of the
// first chunk that may still be merged with one that follows them all.
func (p Policy) SelectGroups(chunks []Chunk) (groups []Group, firstOpen int) {
	firstOpen = len(chunks)
	for start := 0; start < len(chunks); {
		end, size, largest := p.extendGroup(chunks, start)
		isOpen := end == len(chunks) && end-start < maxGroupLength
		if isOpen {
			firstOpen = min(firstOpen, start)
		}
		isWorthwhile := float64(size) >= settledFactor*float64(largest) || size <= negligibleSize
		if isOpen && p.IsGrowing {
			isWorthwhile = size >= tierFactor*largest && end-start >= tierFactor
		}
		if end-start < 2 || !isWorthwhile {
			start++
			continue
		}
		groups, start = append(groups, Group{start, end}), end
	}
	return groups, firstOpen
}

// extendGroup returns the longest valid group from start, with its bytes and those of its largest chunk.
func (p Policy) extendGroup(chunks []Chunk, start int) (end int, size, largest int64) {
	for end = start; end < min(len(chunks), start+maxGroupLength); end++ {
		next := chunks[end]
		if next.IsExcluded || size+next.Size > p.ChunkSize || next.Layout != chunks[start].Layout ||
			end > start && chunks[end-1].End != next.Start {
			break
		}
		size, largest = size+next.Size, max(largest, next.Size)
	}
	return end, size, largest
}
