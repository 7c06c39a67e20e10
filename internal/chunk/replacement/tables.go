package replacement

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// TableSizes has, for each file name, the key range of each chunk with that table and the table's size in it.
type TableSizes map[string][]*pb.ChunkSpec

// AddChunk must be called in key order.
func (s TableSizes) AddChunk(chunk *pb.ChunkSpec, tables []format.Table) {
	for _, table := range tables {
		s[table.GetFileName()] = append(s[table.GetFileName()], &pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: table.Size})
	}
}

// CompareWith returns an ErrShrink for the first table that has a Shrinkage. A missing table is a change of the schema instead.
func (s TableSizes) CompareWith(former TableSizes) error {
	for _, fileName := range slices.Sorted(maps.Keys(s)) {
		if shrinkages := New(s[fileName], nil).CompareWith(former[fileName]); len(shrinkages) > 0 {
			return fmt.Errorf("table %q: %w", strings.TrimSuffix(fileName, path.Ext(fileName)), shrinkages[0].BuildError())
		}
	}
	return nil
}
