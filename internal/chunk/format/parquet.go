package format

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	parquetMagic = "PAR1"
	// parquetTrailerSize covers the footer's length and the magic number.
	parquetTrailerSize = 8
	// maxFooterSize is enough for several hundred thousand column chunks.
	maxFooterSize = 64 << 20
)

// ErrInvalidParquet means that a Parquet file's footer is invalid, or that the
// statistics of its key column contradict the chunk's range.
var ErrInvalidParquet = errors.New("invalid Parquet file")

func newParquetError(message string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidParquet, fmt.Sprintf(message, arguments...))
}

// ParquetSummary describes a valid Parquet file.
type ParquetSummary struct {
	RowCount int64
	// HasUncheckedKeys means that some rows have no numeric key column with statistics.
	HasUncheckedKeys bool
}

// ValidateParquet checks a file against the range of chunk. It reads the footer only.
func ValidateParquet(file *io.SectionReader, chunk *pb.ChunkSpec, keyField string) (summary ParquetSummary, err error) {
	footer, err := readFooter(file)
	if err != nil {
		return summary, err
	}
	metadata, err := decodeFooter(footer)
	if err != nil {
		return summary, newParquetError("its footer cannot be decoded: %.200v", err)
	}
	dataEnd := file.Size() - parquetTrailerSize - int64(len(footer))
	if err := checkSingleFile(file, metadata.RowGroups, dataEnd); err != nil {
		return summary, err
	}
	keyColumn := findKeyColumn(metadata.Schema, cmp.Or(keyField, rows.DefaultKeyField))
	for groupIndex, group := range metadata.RowGroups {
		isChecked := group.NumRows == 0
		for index := range group.Columns {
			column := &group.Columns[index].MetaData
			err := checkColumnExtent(column, dataEnd)
			if err == nil && keyColumn != nil && slices.Equal(column.PathInSchema, []string{keyColumn.Name}) {
				isChecked = hasBounds(&column.Statistics)
				err = checkKeyStatistics(&column.Statistics, keyColumn, chunk)
			}
			if err != nil {
				return summary, newParquetError("row group %d, column %.80q: %v", groupIndex, strings.Join(column.PathInSchema, "."), err)
			}
		}
		summary.HasUncheckedKeys = summary.HasUncheckedKeys || !isChecked
	}
	summary.RowCount = metadata.NumRows
	return summary, nil
}

// checkSingleFile detects concatenated files. Their last footer has the rows of the last
// file only, and offsets that point into the first.
func checkSingleFile(file io.ReaderAt, groups []parquet.RowGroup, dataEnd int64) error {
	describedEnd := int64(len(parquetMagic))
	for _, group := range groups {
		for index := range group.Columns {
			column := &group.Columns[index]
			describedEnd = max(describedEnd,
				getColumnStart(&column.MetaData)+column.MetaData.TotalCompressedSize,
				column.MetaData.BloomFilterOffset+int64(column.MetaData.BloomFilterLength),
				column.ColumnIndexOffset+int64(column.ColumnIndexLength),
				column.OffsetIndexOffset+int64(column.OffsetIndexLength))
		}
	}
	lastFileStart := dataEnd - describedEnd
	if lastFileStart < parquetTrailerSize {
		return nil
	}
	var boundary [2 * len(parquetMagic)]byte
	if err := readSection(file, boundary[:], lastFileStart-int64(len(parquetMagic))); err != nil {
		return err
	}
	if string(boundary[:]) == parquetMagic+parquetMagic {
		return newParquetError("another file starts at offset %d: merge files with a Parquet writer, not by concatenation", lastFileStart)
	}
	return nil
}

func readFooter(file *io.SectionReader) ([]byte, error) {
	availableSize := file.Size() - parquetTrailerSize - int64(len(parquetMagic))
	if availableSize <= 0 {
		return nil, newParquetError("it has only %d bytes", file.Size())
	}
	var header [len(parquetMagic)]byte
	var trailer [parquetTrailerSize]byte
	if err := errors.Join(readSection(file, header[:], 0), readSection(file, trailer[:], file.Size()-parquetTrailerSize)); err != nil {
		return nil, err
	}
	footerSize := int64(binary.LittleEndian.Uint32(trailer[:]))
	switch {
	case string(header[:]) != parquetMagic:
		return nil, newParquetError("it starts with %q, expected %q", header, parquetMagic)
	case !strings.HasSuffix(string(trailer[:]), parquetMagic):
		return nil, newParquetError("it does not end with %q: it is truncated, or its writer was not closed", parquetMagic)
	case footerSize > min(availableSize, maxFooterSize):
		return nil, newParquetError("its footer has %d bytes, expected at most %d", footerSize, min(availableSize, maxFooterSize))
	}
	footer := make([]byte, footerSize)
	return footer, readSection(file, footer, file.Size()-parquetTrailerSize-footerSize)
}

func readSection(file io.ReaderAt, buffer []byte, offset int64) error {
	_, err := io.ReadFull(io.NewSectionReader(file, offset, int64(len(buffer))), buffer)
	return err
}

func getColumnStart(column *parquet.ColumnMetaData) int64 {
	if column.DictionaryPageOffset > 0 {
		return min(column.DataPageOffset, column.DictionaryPageOffset)
	}
	return column.DataPageOffset
}

// checkColumnExtent detects a file that has lost bytes before its footer.
func checkColumnExtent(column *parquet.ColumnMetaData, dataEnd int64) error {
	start := getColumnStart(column)
	if start < 0 || column.TotalCompressedSize < 0 || column.TotalCompressedSize > dataEnd-start {
		return fmt.Errorf("%d bytes at offset %d exceed the data, which ends at offset %d", column.TotalCompressedSize, start, dataEnd)
	}
	return nil
}
