package replacement

import (
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// TableSizes has, for each file name, the key range of each chunk with that table and the table's size in it.
type TableSizes map[string][]*pb.ChunkSpec

// AddChunk takes the result of format.ReadTableSizes. It must be called in key order.
func (s TableSizes) AddChunk(chunk *pb.ChunkSpec, sizes map[string]int64) {
	for fileName, size := range sizes {
		s[fileName] = append(s[fileName], &pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: size})
	}
}

// AddRowCounts is AddChunk for the rows of all tables. It omits the extensions, because a correction
// can convert a table. sizes is the result of format.ReadTableSizes, and jsonRowCounts is by file name too.
func (s TableSizes) AddRowCounts(chunk *pb.ChunkSpec, sizes, jsonRowCounts map[string]int64) {
	counts := map[string]int64{}
	for fileName, size := range sizes {
		if format.GetByExtension(fileName) == format.Parquet {
			counts[getTableName(fileName)] = size
		}
	}
	for fileName, count := range jsonRowCounts {
		counts[getTableName(fileName)] = count
	}
	s.AddChunk(chunk, counts)
}

func getTableName(fileName string) string { return strings.TrimSuffix(fileName, path.Ext(fileName)) }

// IsEmpty reports whether no table has a row.
func (s TableSizes) IsEmpty() bool {
	for _, chunks := range s {
		if slices.ContainsFunc(chunks, func(chunk *pb.ChunkSpec) bool { return chunk.Size > 0 }) {
			return false
		}
	}
	return true
}

// CompareWith returns an ErrShrink for the first table that has a Shrinkage. A missing table is a change of the schema instead.
func (s TableSizes) CompareWith(former TableSizes) error { return s.compareTables(former, false) }

// CompareRowsWith is CompareWith for the results of AddRowCounts. It also compares the sums of all
// tables if their names cannot pair them: if a plain chunk meets a ZIP chunk, or no table keeps its name.
func (s TableSizes) CompareRowsWith(former TableSizes) error {
	if err := s.compareTables(former, true); err != nil {
		return err
	}
	hasPlainChunk := s[""] != nil || former[""] != nil
	if !hasPlainChunk && slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(name string) bool { return former[name] != nil }) {
		return nil
	}
	return s.sumTables().compareTables(former.sumTables(), true)
}

// sumTables returns one table without a name.
func (s TableSizes) sumTables() TableSizes {
	sumsByStart := map[int64]*pb.ChunkSpec{}
	for _, chunks := range s {
		for _, chunk := range chunks {
			sum := sumsByStart[chunk.Start].GetSize()
			sumsByStart[chunk.Start] = &pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: sum + min(chunk.Size, math.MaxInt64-sum)}
		}
	}
	return TableSizes{"": sortByStart(slices.Collect(maps.Values(sumsByStart)))}
}

func (s TableSizes) compareTables(former TableSizes, areRowCounts bool) error {
	for _, fileName := range slices.Sorted(maps.Keys(s)) {
		shrinkages := New(s[fileName], nil).CompareWith(former[fileName])
		if len(shrinkages) == 0 {
			continue
		}
		found, err := shrinkages[0], shrinkages[0].BuildError()
		if areRowCounts || format.GetByExtension(fileName) == format.Parquet {
			err = fmt.Errorf("only %.0f rows would replace all %.0f rows of the keys %d:%d, so %w", found.NewBytes, found.FormerBytes, found.Start, found.End, ErrShrink)
		}
		name := fileName
		if !areRowCounts {
			name = getTableName(fileName)
		}
		if name != "" {
			return fmt.Errorf("table %q: %w", name, err)
		}
		return err
	}
	return nil
}
