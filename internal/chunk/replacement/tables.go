package replacement

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// CompareTables returns an ErrShrink if a table of added has much fewer rows than in removed or, as JSON Lines in ZIP
// chunks, much fewer bytes. Both lists are in key order, and have the Tables of each chunk with rows. allowsEmpty
// permits additions without any row.
func CompareTables(added, removed []*pb.ChunkSpec, allowsEmpty bool) error {
	if allowsEmpty &&
		!slices.ContainsFunc(added, func(chunk *pb.ChunkSpec) bool { return format.HasRows(chunk.GetTables()) }) {
		return nil
	}
	addedBytes, addedRows := measureTables(added)
	removedBytes, removedRows := measureTables(removed)
	return cmp.Or(addedBytes.compareTables(removedBytes, false), addedRows.compareRows(removedRows))
}

// tableSizes has, for each table's name, the key range of each chunk with that table and the table's size in it.
type tableSizes map[string][]*pb.ChunkSpec

// measureTables ignores the formats for the rows, because a correction can convert a table.
func measureTables(chunks []*pb.ChunkSpec) (jsonBytes, rowCounts tableSizes) {
	jsonBytes, rowCounts = tableSizes{}, tableSizes{}
	for _, chunk := range chunks {
		for _, table := range chunk.GetTables() {
			name := table.GetName()
			rowCounts[name] = append(
				rowCounts[name],
				&pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: table.GetRowCount()},
			)
			if table.GetFormat() == format.JSONLines {
				jsonBytes[name] = append(
					jsonBytes[name],
					&pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: table.GetSize()},
				)
			}
		}
	}
	return jsonBytes, rowCounts
}

// compareRows also compares the sums of all tables if their names cannot pair them: if
// a plain chunk meets a ZIP chunk, or no table keeps its name.
func (s tableSizes) compareRows(former tableSizes) error {
	if err := s.compareTables(former, true); err != nil {
		return err
	}
	hasPlainChunk := s[""] != nil || former[""] != nil
	if !hasPlainChunk &&
		slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(name string) bool { return former[name] != nil }) {
		return nil
	}
	return s.sumTables().compareTables(former.sumTables(), true)
}

// sumTables returns one table without a name.
func (s tableSizes) sumTables() tableSizes {
	sumsByStart := map[int64]*pb.ChunkSpec{}
	for _, chunks := range s {
		for _, chunk := range chunks {
			sum := sumsByStart[chunk.Start].GetSize()
			sumsByStart[chunk.Start] = &pb.ChunkSpec{
				Start: chunk.Start,
				End:   chunk.End,
				Size:  sum + min(chunk.Size, math.MaxInt64-sum),
			}
		}
	}
	return tableSizes{"": sortByStart(slices.Collect(maps.Values(sumsByStart)))}
}

// compareTables reports the first table that has a Shrinkage. A missing table is a change of the schema instead.
func (s tableSizes) compareTables(former tableSizes, areRowCounts bool) error {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		shrinkages := New(s[name], nil).CompareWith(former[name])
		if len(shrinkages) == 0 {
			continue
		}
		found, err := shrinkages[0], shrinkages[0].BuildError()
		if areRowCounts {
			err = fmt.Errorf(
				"only %.0f rows would replace all %.0f rows of the keys %d:%d, so %w",
				found.NewBytes,
				found.FormerBytes,
				found.Start,
				found.End,
				ErrShrink,
			)
		}
		if name != "" {
			return fmt.Errorf("table %q: %w", name, err)
		}
		return err
	}
	return nil
}
