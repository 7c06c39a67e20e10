package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// KeysPerChunk is the width of an initial or appended chunk's key range. It has
// a key for every row of a large chunk, and keeps all keys below 2^53.
const KeysPerChunk = 1 << 26

// RowSize is the size of every row of a chunk but the last, which also takes the remainder.
const RowSize = 128

// Chunk is one version of a chunk as its publisher knows it.
type Chunk struct {
	// Object identifies the version. It counts from 1 in the order of
	// creation, so a later version of a key has a higher one. The cluster's own
	// version IDs are unrelated.
	Object uint64
	// Content identifies the version's bytes. It equals Object, except that a revert
	// restores the Content of an earlier version.
	Content uint64
	// Dataset is an index into Scenario.Datasets.
	Dataset    int
	Start, End int64
	Size       int64
}

// CountRows returns the number of rows.
func (c Chunk) CountRows() int64 { return c.Size / RowSize }

// Catalog is the publisher's view of the datasets, with every submitted change
// applied, and the popularity of their chunks. It is safe for concurrent use.
type Catalog struct {
	scenario *Scenario
	mutex    sync.RWMutex
	// A correction overwrites a slot of chunks, so it keeps its popularity rank.
	chunks []Chunk
	// keyOrder holds the slots of each dataset in key order.
	keyOrder [][]int32
	// ranking holds the slots from the least to the most popular.
	ranking                   []int32
	queryZipf, correctionZipf zipf
	lastObject                uint64
	changeCount               int
	// latestAtomic is the latest atomic correction, and latestAtomicSlots holds the
	// slot of each of its additions.
	latestAtomic      *Change
	latestAtomicSlots []int32
}

// NewCatalog returns the initial catalog. Each dataset covers the keys from 0
// without a gap, and changes keep it so.
func (s *Scenario) NewCatalog() *Catalog {
	c := &Catalog{
		scenario: s, keyOrder: make([][]int32, len(s.Datasets)),
		queryZipf: newZipf(s.Queries.Zipf), correctionZipf: newZipf(s.Corrections.Zipf),
	}
	random := s.NewRandom("catalog")
	for index, dataset := range s.Datasets {
		c.chunks = slices.Grow(c.chunks, dataset.Chunks)
		for range dataset.Chunks {
			c.ranking = append(c.ranking, c.appendChunk(index, random))
		}
	}
	if s.Queries.NewestFirst {
		// The datasets are taken to span the same period, each at its own pace.
		getRecency := func(slot int32) float64 {
			return float64(c.chunks[slot].End) / float64(s.Datasets[c.chunks[slot].Dataset].Chunks)
		}
		slices.SortStableFunc(c.ranking, func(a, b int32) int { return cmp.Compare(getRecency(a), getRecency(b)) })
	} else {
		shuffle(random, c.ranking)
	}
	c.growTables()
	return c
}

func shuffle[T any](random *rand.Rand, items []T) {
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}

func (c *Catalog) growTables() {
	c.queryZipf.grow(len(c.ranking))
	c.correctionZipf.grow(len(c.ranking))
}

func (c *Catalog) addSlot(chunk Chunk) int32 {
	c.lastObject++
	chunk.Object, chunk.Content = c.lastObject, c.lastObject
	c.chunks = append(c.chunks, chunk)
	return int32(len(c.chunks) - 1)
}

// appendChunk adds a chunk after the dataset's last one, without a rank.
func (c *Catalog) appendChunk(dataset int, random *rand.Rand) int32 {
	spec, order := c.scenario.Datasets[dataset], c.keyOrder[dataset]
	chunk := Chunk{Dataset: dataset, Size: spec.ChunkSize}
	if len(order) > 0 {
		chunk.Start = c.chunks[order[len(order)-1]].End
	}
	chunk.End = chunk.Start + KeysPerChunk
	if sigma := spec.ChunkSizeSigma; sigma > 0 {
		// The log-normal factor has mean 1 before clipping.
		factor := min(4, math.Exp(sigma*random.NormFloat64()-sigma*sigma/2))
		chunk.Size = max(1, int64(factor*float64(spec.ChunkSize)))
	}
	slot := c.addSlot(chunk)
	c.keyOrder[dataset] = append(order, slot)
	return slot
}

func (c *Catalog) copyChunks(slots []int32) []Chunk {
	chunks := make([]Chunk, len(slots))
	for index, slot := range slots {
		chunks[index] = c.chunks[slot]
	}
	return chunks
}

// ListChunks returns the chunks of a dataset in key order.
func (c *Catalog) ListChunks(dataset int) []Chunk {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.copyChunks(c.keyOrder[dataset])
}

// CountChunks returns the number of chunks that have a popularity rank, as every initial one has.
func (c *Catalog) CountChunks() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.ranking)
}

func (c *Catalog) getSlotByRank(rank int) int32 { return c.ranking[len(c.ranking)-1-rank] }

// GetChunkByRank returns the chunk of a popularity rank, where 0 is the most
// popular, and its share of the queries. It returns false after the last rank.
func (c *Catalog) GetChunkByRank(rank int) (chunk Chunk, share float64, exists bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if rank >= len(c.ranking) {
		return Chunk{}, 0, false
	}
	return c.chunks[c.getSlotByRank(rank)], c.queryZipf.getShare(rank, rank+1, len(c.ranking)), true
}

// ShiftPopularity draws new ranks for a shift_popularity event.
func (c *Catalog) ShiftPopularity(event Event) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shuffle(event.NewRandom(), c.ranking)
}

// DrawChunk returns the chunk that a short query reads, or false if the catalog
// is empty. The chunk may belong to a change that is not visible yet.
func (c *Catalog) DrawChunk(random *rand.Rand) (Chunk, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.ranking) == 0 {
		return Chunk{}, false
	}
	return c.chunks[c.getSlotByRank(c.queryZipf.drawRank(random, len(c.ranking)))], true
}

// GetScanRange returns the key range of a long query: long_chunks adjacent
// chunks that start at first, or earlier if the dataset ends before them.
func (c *Catalog) GetScanRange(first Chunk) (from, to int64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	order := c.keyOrder[first.Dataset]
	index, _ := slices.BinarySearchFunc(order, first.Start, func(slot int32, key int64) int {
		return cmp.Compare(c.chunks[slot].End-1, key)
	})
	count := min(c.scenario.Queries.LongChunks, len(order))
	index = min(index, len(order)-count)
	return c.chunks[order[index]].Start, c.chunks[order[index+count-1]].End
}
