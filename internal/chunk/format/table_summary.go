package format

import (
	"io"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file reads a Parquet or ZIP chunk with few ranged requests.

// ListTablesOfFormat represents a Parquet or JSON Lines chunk as one table without a name.
func ListTablesOfFormat(file *io.SectionReader, format pb.ChunkFormat) ([]Table, error) {
	switch format {
	case Zip:
		return ListTables(file)
	case JSONLines:
		return []Table{{Format: JSONLines, Size: file.Size()}}, nil
	}
	return []Table{{Format: Parquet, Size: file.Size()}}, nil
}

func readRowCount(file *io.SectionReader) (rowCount int64, _ error) {
	footer, release, err := readFooter(file)
	if err != nil {
		return 0, err
	}
	defer release()
	metadata, err := decodeFooter(footer)
	if err != nil {
		return 0, newParquetError("its footer cannot be decoded: %.200v", err)
	}
	for _, group := range metadata.RowGroups {
		rowCount = addRowCount(rowCount, group.NumRows)
	}
	return rowCount, nil
}

// ValidateKeys checks the tables of a Parquet or ZIP chunk against its range. It reads of a Parquet
// table what ValidateParquet does, and of a JSON Lines table nothing unless readsJSONTables is set.
func ValidateKeys(file *io.SectionReader, chunk *pb.ChunkSpec, keyField string, readsJSONTables bool) (hasRows bool, _ error) {
	tables, err := ListTablesOfFormat(file, chunk.GetFormat())
	if err != nil {
		return false, err
	}
	for _, table := range tables {
		spec := &pb.ChunkSpec{Start: chunk.GetStart(), End: chunk.GetEnd(), Size: table.Size, Format: table.Format}
		summary := ParquetSummary{HasRows: table.Size > 0}
		if table.Format == Parquet {
			summary, err = ValidateParquet(table.Open(file), spec, table.GetKeyField(keyField))
		} else if readsJSONTables {
			summary.RowCount, err = validateTable(table.Open(file), spec, table.GetKeyField(keyField))
			summary.HasRows = summary.RowCount > 0
		}
		if err != nil {
			return false, table.annotateError(err)
		}
		hasRows = hasRows || summary.HasRows
	}
	return hasRows, nil
}
