package indexscan

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/index"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxConcurrentBuilds lets one table's rows be read while another's entries are sorted.
const maxConcurrentBuilds = 2

// ParseFields returns the fields that a dataset declares for the indexes of a table.
func ParseFields(declared *pb.TableIndexes) (fields []scan.Condition, _ error) {
	if count := len(declared.GetFields()); count > index.MaxIndexCount {
		return nil, fmt.Errorf(
			"table %.80q has %d indexes, expected at most %d",
			declared.GetTable(),
			count,
			index.MaxIndexCount,
		)
	}
	for _, text := range declared.GetFields() {
		field, err := scan.ParseField(text)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(
			fields,
			func(other scan.Condition) bool { return other.CanLookUp(field.Path, field.Element) },
		) {
			return nil, fmt.Errorf("table %.80q has the index %.80q twice", declared.GetTable(), text)
		}
		fields = append(fields, field)
	}
	return fields, nil
}

// PackTables is format.PackTables with a dataset's indexes. It reads the tables back from output, which must be empty.
func PackTables(
	ctx context.Context,
	output format.PackedFile,
	directory fs.FS,
	keyField string,
	declarations []*pb.TableIndexes,
) error {
	return format.PackIndexedTables(output, directory, func(tables []format.Table) ([][]byte, error) {
		for _, declared := range declarations {
			if !slices.ContainsFunc(
				tables,
				func(table format.Table) bool { return table.Name == declared.GetTable() },
			) {
				return nil, fmt.Errorf(
					"the dataset has an index of table %q, which the directory lacks: "+
						"add the table, or run `dataset set --index %[1]s:`",
					declared.GetTable(),
				)
			}
		}
		indexes := make([][]byte, len(tables))
		builds, ctx := errgroup.WithContext(ctx)
		builds.SetLimit(maxConcurrentBuilds)
		for number, table := range tables {
			builds.Go(func() (err error) {
				if indexes[number], err = buildIndex(
					ctx,
					table,
					table.Open(output),
					keyField,
					FindIndexes(declarations, table.Name),
				); err != nil {
					return fmt.Errorf("index %s: %w", table.GetFileName(), err)
				}
				return nil
			})
		}
		return indexes, builds.Wait()
	})
}

// buildIndex returns nil for a table without indexes.
func buildIndex(
	ctx context.Context,
	table format.Table,
	file *io.SectionReader,
	keyField string,
	declared *pb.TableIndexes,
) ([]byte, error) {
	fields, err := ParseFields(declared)
	if err != nil || len(fields) == 0 {
		return nil, err
	}
	source := scan.Source{File: file, IsParquet: table.Format == format.Parquet}
	return scan.BuildIndex(
		ctx,
		source,
		table.Checksum,
		table.GetKeyField(cmp.Or(keyField, rows.DefaultKeyField)),
		fields,
	)
}

// FindIndexes returns nil for a table that has none.
func FindIndexes(declared []*pb.TableIndexes, table string) *pb.TableIndexes {
	for _, indexes := range declared {
		if indexes.GetTable() == table {
			return indexes
		}
	}
	return nil
}
