package snapshot

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
)

const maxIndexBlockLength = 96

const (
	idColumn = iota
	datasetColumn
	locationColumn
	indexColumnCount
)

// versionLocation locates a visible or retained version in the tables of the dataset with datasetIndex.
type versionLocation struct{ id, datasetIndex, end int64 }

// indexBlock has the number of its locations in one byte, and then their packedColumns.
type indexBlock []byte

func newIndexBlock(locations []versionLocation) indexBlock {
	var values [indexColumnCount * maxIndexBlockLength]int64
	var buffer [2560]byte
	count := len(locations)
	for index, location := range locations {
		values[idColumn*count+index], values[datasetColumn*count+index], values[locationColumn*count+index] = location.id, location.datasetIndex, location.end
	}
	return cloneBytes(appendColumns(append(buffer[:0], byte(count)), values[:indexColumnCount*count], count))
}

func (b indexBlock) getLength() int { return int(b[0]) }

func (b indexBlock) getLocation(index int) versionLocation {
	columns := packedColumns(b[1:])
	return versionLocation{columns.getValue(idColumn, index), columns.getValue(datasetColumn, index), columns.getValue(locationColumn, index)}
}

func newIndexEditor() *tableEditor[versionLocation, indexBlock] {
	return &tableEditor[versionLocation, indexBlock]{
		blockLength: maxIndexBlockLength, buildBlock: newIndexBlock,
		getKey: func(location *versionLocation) int64 { return location.id },
		takeRows: func(rows []versionLocation, block indexBlock) []versionLocation {
			for index := range block.getLength() {
				rows = append(rows, block.getLocation(index))
			}
			return rows
		},
	}
}

func (c *content) findLocation(id uint64) (location versionLocation, found bool) {
	if _, block := c.versions.findFloor(int64(id)); block != nil {
		location = block.getLocation(max(packedColumns((*block)[1:]).countUpTo(idColumn, block.getLength(), int64(id))-1, 0))
		return location, location.id == int64(id)
	}
	return location, false
}

// Version returns the visible or retained chunk version or part with the ID, or nil.
func (s *Snapshot) Version(id uint64) *Chunk {
	if chunk := s.findVersion(id); chunk != nil {
		return chunk
	}
	part, _ := s.parts.getValue(int64(id))
	return part
}

// findVersion returns no part.
func (c *content) findVersion(id uint64) *Chunk {
	if location, found := c.findLocation(id); found {
		return c.resolveLocation(location)
	}
	return nil
}

func (c *content) resolveLocation(location versionLocation) *Chunk {
	dataset, _ := c.datasets.Get(c.datasetNames[location.datasetIndex])
	if _, block, index := dataset.findPosition(location.end - 1); block != nil && block.getColumns().getValue(versionColumn, index) == location.id {
		return dataset.readChunk(block, index)
	}
	chunk, _ := dataset.replaced.Get(&Chunk{End: location.end, Version: uint64(location.id)})
	return chunk
}

func (c *content) scanLocations(yield func(versionLocation) bool) {
	for _, block := range c.versions.scanAll {
		for index := range block.getLength() {
			if !yield(block.getLocation(index)) {
				return
			}
		}
	}
}

// Versions returns all visible and retained chunk versions, by ID.
func (s *Snapshot) Versions() iter.Seq[*Chunk] {
	return func(yield func(*Chunk) bool) {
		s.scanLocations(func(location versionLocation) bool { return yield(s.resolveLocation(location)) })
	}
}

// DrawVersion returns a random visible or retained chunk version, or nil if there is none. The draw is roughly uniform.
func (s *Snapshot) DrawVersion(random *rand.Rand) *Chunk {
	for node := s.versions.root; node != nil; {
		index := random.IntN(int(node.count))
		if node.children == nil {
			block := node.values[index]
			return s.resolveLocation(block.getLocation(random.IntN(block.getLength())))
		}
		node = node.children[index]
	}
	return nil
}

// VersionCount returns the number of visible and retained chunk versions.
func (s *Snapshot) VersionCount() int { return s.totals.versionCount }

// IsExpired reports whether the version ID was issued and is neither visible
// nor retained. That also holds for the version of a pending change, so the
// answer is final only for a version that was visible at or before this snapshot.
func (s *Snapshot) IsExpired(id uint64) bool {
	_, found := s.findLocation(id)
	return id != 0 && id <= s.lastVersion && !found
}

// indexAllChunks builds the version index at the last page of a full snapshot. Pages are in key
// order, so each could touch, and therefore rebuild, one block of the index for each of its chunks.
func (e *editor) indexAllChunks() error {
	// Sorting the locations of runLength chunks at a time, and packing them, bounds the temporary memory.
	const runLength = 1 << 16
	const maxSorterCount = 4
	runs, runCount := make([]locationRun, (e.totals.versionCount+runLength-1)/runLength), 0
	var sorters sync.WaitGroup
	freeBuffers := make(chan []versionLocation, maxSorterCount+1)
	for range maxSorterCount {
		freeBuffers <- nil
	}
	locations := make([]versionLocation, 0, min(e.totals.versionCount, runLength))
	endRun := func() {
		if unsorted, run := locations, runCount; len(unsorted) > 0 {
			sorters.Go(func() {
				runs[run] = newLocationRun(unsorted)
				freeBuffers <- unsorted[:0]
			})
			runCount++
			locations = slices.Grow(<-freeBuffers, min(max(e.totals.versionCount-runCount*runLength, 0), runLength))
		}
	}
	addLocation := func(location versionLocation) {
		if locations = append(locations, location); len(locations) == runLength {
			endRun()
		}
	}
	for _, dataset := range e.datasets.Scan {
		for _, block := range dataset.blocks.scanAll {
			for index := range block.getLength() {
				addLocation(versionLocation{block.getColumns().getValue(versionColumn, index), dataset.index, block.getColumns().getValue(endColumn, index)})
			}
		}
		for chunk := range dataset.replaced.Scan {
			addLocation(versionLocation{int64(chunk.Version), dataset.index, chunk.End})
		}
	}
	endRun()
	sorters.Wait()
	return e.mergeRuns(runs)
}

// locationRun is a cursor over ascending locations.
type locationRun struct {
	head   versionLocation
	blocks []indexBlock
	index  int
}

func compareLocations(a, b versionLocation) int { return cmp.Compare(a.id, b.id) }

func newLocationRun(locations []versionLocation) locationRun {
	slices.SortFunc(locations, compareLocations)
	run := locationRun{head: locations[0]}
	for rows := range slices.Chunk(locations, maxIndexBlockLength) {
		run.blocks = append(run.blocks, newIndexBlock(rows))
	}
	return run
}

// advanceHead returns false at the end of the run.
func (r *locationRun) advanceHead() bool {
	if r.index++; r.index == r.blocks[0].getLength() {
		if r.blocks[0], r.blocks, r.index = nil, r.blocks[1:], 0; len(r.blocks) == 0 {
			return false
		}
	}
	r.head = r.blocks[0].getLocation(r.index)
	return true
}

// mergeRuns keeps the runs as a binary heap of their heads.
func (e *editor) mergeRuns(runs []locationRun) error {
	slices.SortFunc(runs, func(a, b locationRun) int { return compareLocations(a.head, b.head) })
	rows, previousID := make([]versionLocation, 0, maxIndexBlockLength), int64(0)
	for len(runs) > 0 {
		if runs[0].head.id == previousID {
			return fmt.Errorf("version %d: %w", uint64(previousID), errRepeatedVersion)
		}
		if rows, previousID = append(rows, runs[0].head), runs[0].head.id; !runs[0].advanceHead() {
			runs[0], runs = runs[len(runs)-1], runs[:len(runs)-1]
		}
		for parent, child := 0, 1; child < len(runs); parent, child = child, 2*child+1 {
			if child += countIf(child+1 < len(runs) && runs[child+1].head.id < runs[child].head.id); runs[parent].head.id <= runs[child].head.id {
				break
			}
			runs[parent], runs[child] = runs[child], runs[parent]
		}
		if len(rows) == maxIndexBlockLength || len(runs) == 0 {
			e.versions.putValue(rows[0].id, newIndexBlock(rows), e.owner)
			rows = rows[:0]
		}
	}
	return nil
}
