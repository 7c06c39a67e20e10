package replacement

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ErrRowCount is the error of a compaction that would add or remove rows.
var ErrRowCount = errors.New("a compaction must keep every row")

// RequireEqualRowCounts returns an ErrRowCount unless each table has as many rows in added as in removed.
func RequireEqualRowCounts(added, removed []*pb.ChunkSpec) error {
	addedCounts, removedCounts := sumRowCounts(added), sumRowCounts(removed)
	names := slices.AppendSeq(slices.Collect(maps.Keys(addedCounts)), maps.Keys(removedCounts))
	for _, name := range slices.Sorted(slices.Values(names)) {
		if addedCounts[name] == removedCounts[name] {
			continue
		}
		err := fmt.Errorf("%d rows would replace %d, but %w", addedCounts[name], removedCounts[name], ErrRowCount)
		if name != "" {
			return fmt.Errorf("table %q: %w", name, err)
		}
		return err
	}
	return nil
}

func sumRowCounts(chunks []*pb.ChunkSpec) map[string]int64 {
	counts := map[string]int64{}
	for _, chunk := range chunks {
		for _, table := range chunk.GetTables() {
			counts[table.GetName()] += table.GetRowCount()
		}
	}
	return counts
}
