package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the indexes that a dataset declares. Publishers build them, so the catalog only passes the
// declaration on.

// maxIndexesSize limits the names of one dataset's indexes, which every snapshot carries.
const maxIndexesSize = 4 << 10

// mergeIndexes replaces the indexes of the tables that update names. The result is sorted by table, and has none
// without a field.
func mergeIndexes(current, update []*pb.TableIndexes) []*pb.TableIndexes {
	merged := slices.Concat(update, current)
	slices.SortStableFunc(
		merged,
		func(a, b *pb.TableIndexes) int { return strings.Compare(a.GetTable(), b.GetTable()) },
	)
	merged = slices.CompactFunc(merged, func(a, b *pb.TableIndexes) bool { return a.GetTable() == b.GetTable() })
	return slices.DeleteFunc(merged, func(declared *pb.TableIndexes) bool { return len(declared.GetFields()) == 0 })
}

func areIndexesEqual(a, b []*pb.TableIndexes) bool {
	return slices.EqualFunc(a, b, func(a, b *pb.TableIndexes) bool {
		return a.GetTable() == b.GetTable() && slices.Equal(a.GetFields(), b.GetFields())
	})
}

// resolveIndexes validates an update, and returns the format to set with it. Indexes make a dataset without a format
// one of tables.
func resolveIndexes(
	current, update []*pb.TableIndexes,
	requestedFormat, currentFormat pb.ChunkFormat,
) (pb.ChunkFormat, error) {
	if err := validateIndexes(update); err != nil {
		return formatUnknown, Errorf(Invalid, "%v", err)
	}
	size := 0
	for _, declared := range mergeIndexes(current, update) {
		size += len(declared.GetTable()) + len(strings.Join(declared.GetFields(), ","))
	}
	switch chunkFormat := cmp.Or(requestedFormat, currentFormat); {
	case size > maxIndexesSize:
		return formatUnknown, Errorf(
			Invalid,
			"the names of the indexes have %d bytes, expected at most %d",
			size,
			maxIndexesSize,
		)
	case size == 0 || chunkFormat == format.Zip:
		return requestedFormat, nil
	case chunkFormat != formatUnknown:
		return formatUnknown, Errorf(
			Invalid,
			"an index needs a dataset of tables, whose format is zip, not %s",
			format.GetName(chunkFormat),
		)
	}
	return format.Zip, nil
}

func validateIndexes(update []*pb.TableIndexes) error {
	if len(update) > format.MaxTableCount {
		return fmt.Errorf("indexes has %d tables, expected at most %d", len(update), format.MaxTableCount)
	}
	for position, declared := range update {
		_, err := indexscan.ParseFields(declared)
		if err := cmp.Or(format.CheckTableName(declared.GetTable()), err); err != nil {
			return err
		}
		if indexscan.FindIndexes(update[:position], declared.GetTable()) != nil {
			return fmt.Errorf("indexes has table %q twice", declared.GetTable())
		}
	}
	return nil
}
