package format

import (
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the rules of pb.ChunkSpec.Tables.

// ErrOtherTables means that an object does not have the tables or the rows that its publisher has stated.
var ErrOtherTables = errors.New("the stated row counts are wrong")

// SummarizeRows returns the tables of a JSON Lines or Parquet chunk.
func SummarizeRows(rowCount int64) []*pb.TableSummary {
	return []*pb.TableSummary{{RowCount: rowCount}}
}

// Summarize takes a result of ListTablesOfFormat.
func (t Table) Summarize(rowCount int64) *pb.TableSummary {
	summary := &pb.TableSummary{RowCount: rowCount}
	if t.Name != "" {
		summary.Name, summary.Format = t.Name, t.Format
		if t.Format == JSONLines {
			summary.Size = t.Size
		}
	}
	return summary
}

// addRowCount ignores a negative count, and saturates.
func addRowCount(total, added int64) int64 { return total + min(max(added, 0), math.MaxInt64-total) }

// HasRows reports whether any of tables has a row.
func HasRows(tables []*pb.TableSummary) bool {
	return slices.ContainsFunc(tables, func(table *pb.TableSummary) bool { return table.GetRowCount() > 0 })
}

// ValidateStatedTables checks that tables can describe a chunk in chunkFormat.
func ValidateStatedTables(tables []*pb.TableSummary, chunkFormat pb.ChunkFormat) error {
	if len(tables) > MaxTableCount {
		return fmt.Errorf("tables has %d elements, expected at most %d", len(tables), MaxTableCount)
	}
	for index, table := range tables {
		isJSON, isParquet := table.GetFormat() == JSONLines, table.GetFormat() == Parquet
		switch {
		case table.GetRowCount() < 0 || table.GetSize() < 0:
			return fmt.Errorf("tables[%d] has a negative row_count or size", index)
		case chunkFormat != Zip && (index > 0 || table.GetName() != "" || table.GetFormat() != Unspecified || table.GetSize() != 0):
			return fmt.Errorf(
				"tables must be one element with only row_count, because the format is %s",
				GetName(chunkFormat),
			)
		case chunkFormat != Zip:
		case !tableNamePattern.MatchString(table.GetName()) || index > 0 && tables[index-1].GetName() >= table.GetName():
			return fmt.Errorf(
				"tables[%d] has the name %.80q, expected valid names in ascending order",
				index,
				table.GetName(),
			)
		case !isJSON && (!isParquet || table.GetSize() != 0):
			return fmt.Errorf("tables[%d] must have the format jsonl, or parquet without a size", index)
		}
	}
	return nil
}

// CompareStatedTables returns an ErrOtherTables, unless stated is empty or equals actual.
func CompareStatedTables(stated, actual []*pb.TableSummary) error {
	if len(stated) == 0 || AreTablesEqual(stated, actual) {
		return nil
	}
	return fmt.Errorf("%w: it has %.200q, expected %.200q", ErrOtherTables, EncodeTables(actual), EncodeTables(stated))
}

// AreTablesEqual ignores unknown fields.
func AreTablesEqual(a, b []*pb.TableSummary) bool { return EncodeTables(a) == EncodeTables(b) }

// EncodeTables returns ROWS for a plain chunk. For a ZIP chunk, it returns NAME.parquet:ROWS or
// NAME.jsonl:ROWS:BYTES for each table, separated by spaces.
func EncodeTables(tables []*pb.TableSummary) string {
	texts := make([]string, len(tables))
	for index, table := range tables {
		texts[index] = strconv.FormatInt(table.GetRowCount(), 10)
		if table.GetName() != "" {
			texts[index] = Table{Name: table.GetName(), Format: table.GetFormat()}.GetFileName() + ":" + texts[index]
		}
		if table.GetFormat() == JSONLines {
			texts[index] += fmt.Sprint(":", table.GetSize())
		}
	}
	return strings.Join(texts, " ")
}

// ParseTables is the inverse of EncodeTables.
func ParseTables(text string) (tables []*pb.TableSummary, err error) {
	for element := range strings.FieldsSeq(text) {
		table, numbers := &pb.TableSummary{}, element
		if fileName, rest, hasName := strings.Cut(element, ":"); hasName {
			table.Name, table.Format, numbers = strings.TrimSuffix(
				fileName,
				path.Ext(fileName),
			), GetByExtension(
				fileName,
			), rest
		}
		if table.Format == JSONLines {
			var size string
			numbers, size, _ = strings.Cut(numbers, ":")
			table.Size, err = strconv.ParseInt(size, 10, 64)
		}
		if err == nil {
			table.RowCount, err = strconv.ParseInt(numbers, 10, 64)
		}
		if err != nil || len(tables) == MaxTableCount {
			return nil, fmt.Errorf(
				"invalid table %.100q: expected ROWS, or up to %d of NAME.parquet:ROWS and NAME.jsonl:ROWS:BYTES",
				element,
				MaxTableCount,
			)
		}
		tables = append(tables, table)
	}
	return tables, nil
}

// ReadTables summarizes a chunk from its directory and footers. The RowCount of a JSON Lines table stays zero.
func ReadTables(file *io.SectionReader, chunkFormat pb.ChunkFormat) ([]*pb.TableSummary, error) {
	tables, err := ListTablesOfFormat(file, chunkFormat)
	if err != nil {
		return nil, err
	}
	summaries := make([]*pb.TableSummary, len(tables))
	for index, table := range tables {
		var rowCount int64
		if table.Format == Parquet {
			if rowCount, err = readRowCount(table.Open(file)); err != nil {
				return nil, table.annotateError(err)
			}
		}
		summaries[index] = table.Summarize(rowCount)
	}
	return summaries, nil
}
