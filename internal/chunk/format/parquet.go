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

// ValidateParquet checks a file against the range of chunk. It reads the footer only.
func ValidateParquet(file *io.SectionReader, chunk *pb.ChunkSpec, keyField string) (rowCount int64, err error) {
	footer, err := readFooter(file)
	if err != nil {
		return 0, err
	}
	metadata, err := decodeFooter(footer)
	if err != nil {
		return 0, newParquetError("its footer cannot be decoded: %.200v", err)
	}
	dataEnd := file.Size() - parquetTrailerSize - int64(len(footer))
	keyColumn := findKeyColumn(metadata.Schema, cmp.Or(keyField, rows.DefaultKeyField))
	for groupIndex, group := range metadata.RowGroups {
		for index := range group.Columns {
			column := &group.Columns[index].MetaData
			err := checkColumnExtent(column, dataEnd)
			if err == nil && keyColumn != nil && slices.Equal(column.PathInSchema, []string{keyColumn.Name}) {
				err = checkKeyStatistics(&column.Statistics, keyColumn, chunk)
			}
			if err != nil {
				return 0, newParquetError("row group %d, column %.80q: %v", groupIndex, strings.Join(column.PathInSchema, "."), err)
			}
		}
	}
	return metadata.NumRows, nil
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

// checkColumnExtent detects a file that has lost bytes before its footer.
func checkColumnExtent(column *parquet.ColumnMetaData, dataEnd int64) error {
	start := column.DataPageOffset
	if column.DictionaryPageOffset > 0 {
		start = min(start, column.DictionaryPageOffset)
	}
	if start < 0 || column.TotalCompressedSize < 0 || column.TotalCompressedSize > dataEnd-start {
		return fmt.Errorf("%d bytes at offset %d exceed the data, which ends at offset %d", column.TotalCompressedSize, start, dataEnd)
	}
	return nil
}
