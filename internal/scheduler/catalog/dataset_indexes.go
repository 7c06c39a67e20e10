package catalog

import (
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the indexes that a dataset declares. Publishers build them, so the catalog only passes the declaration on.

// maxIndexesSize limits the names of one dataset's indexes, which every snapshot carries.
const maxIndexesSize = 4 << 10

// mergeIndexes replaces the indexes of the tables that update names. The result is sorted by table, and has none without a field.
func mergeIndexes(current, update []*pb.TableIndexes) []*pb.TableIndexes {
	merged := slices.Concat(update, current)
	slices.SortStableFunc(merged, func(a, b *pb.TableIndexes) int { return strings.Compare(a.GetTable(), b.GetTable()) })
	merged = slices.CompactFunc(merged, func(a, b *pb.TableIndexes) bool { return a.GetTable() == b.GetTable() })
	return slices.DeleteFunc(merged, func(declared *pb.TableIndexes) bool { return len(declared.GetFields()) == 0 })
}

func areIndexesEqual(a, b []*pb.TableIndexes) bool {
	return slices.EqualFunc(a, b, func(a, b *pb.TableIndexes) bool {
		return a.GetTable() == b.GetTable() && slices.Equal(a.GetFields(), b.GetFields())
	})
}

// validateIndexes takes the format that the dataset will have.
func validateIndexes(current, update []*pb.TableIndexes, chunkFormat pb.ChunkFormat) error {
	if len(update) > format.MaxTableCount {
		return Errorf(Invalid, "indexes has %d tables, expected at most %d", len(update), format.MaxTableCount)
	}
	for position, declared := range update {
		_, err := indexscan.ParseFields(declared)
		if err == nil {
			err = format.CheckTableName(declared.GetTable())
		}
		if err != nil {
			return Errorf(Invalid, "%v", err)
		}
		if indexscan.FindIndexes(update[:position], declared.GetTable()) != nil {
			return Errorf(Invalid, "indexes has table %q twice", declared.GetTable())
		}
	}
	size := 0
	for _, declared := range mergeIndexes(current, update) {
		size += len(declared.GetTable()) + len(strings.Join(declared.GetFields(), ","))
	}
	switch {
	case size > maxIndexesSize:
		return Errorf(Invalid, "the names of the indexes have %d bytes, expected at most %d", size, maxIndexesSize)
	case size > 0 && chunkFormat != formatUnknown && chunkFormat != format.Zip:
		return Errorf(Invalid, "an index needs a dataset of tables, whose format is zip, not %s: publish directories, after `dataset set --format zip`", format.GetName(chunkFormat))
	}
	return nil
}
