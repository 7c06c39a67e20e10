package format

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	parquetMagic = "PAR1"
	// parquetTrailerSize covers the footer's length and the magic number.
	parquetTrailerSize = 8
	// maxFooterSize is enough for several hundred thousand column chunks.
	maxFooterSize            = 64 << 20
	maxConcurrentFooterBytes = 2 << 20
)

// footerBytes limits the total size of the footers in memory, and thus of what is decoded
// from them. A footer above maxConcurrentFooterBytes is validated alone.
var footerBytes = semaphore.NewWeighted(maxConcurrentFooterBytes)

// ErrInvalidParquet means that a Parquet file is invalid, or that its keys are missing
// or outside the chunk's range.
var ErrInvalidParquet = errors.New("invalid Parquet file")

func newParquetError(message string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidParquet, fmt.Sprintf(message, arguments...))
}

// ParquetSummary describes a valid Parquet file.
type ParquetSummary struct {
	// HasRows and RowCount follow the row groups, as readers do. Some writers leave the file's own count at zero.
	HasRows  bool
	RowCount int64
}

// keyColumnExtent is the key column of a row group whose statistics do not cover every key.
type keyColumnExtent struct {
	metadata   ColumnMetadata
	groupIndex int
	rowCount   int64
	// hasBounds means that the statistics are complete, and only their order is in doubt.
	hasBounds bool
}

// ValidateParquet checks a file against the range of chunk. It reads the footer, and the
// key column of each row group whose statistics do not cover every key.
func ValidateParquet(file *io.SectionReader, chunk *pb.ChunkSpec, keyField string) (summary ParquetSummary, err error) {
	footer, release, err := readFooter(file)
	if err != nil {
		return summary, err
	}
	release = sync.OnceFunc(release)
	defer release()
	dataEnd := file.Size() - parquetTrailerSize - int64(len(footer))
	metadata, err := decodeFooter(footer)
	if err != nil {
		return summary, newParquetError("its footer cannot be decoded: %.200v", err)
	}
	if err := checkSingleFile(file, metadata.RowGroups, dataEnd); err != nil {
		return summary, err
	}
	keyField = cmp.Or(keyField, rows.DefaultKeyField)
	keyColumn, keyIndex, err := findKeyColumn(metadata.Schema, keyField)
	if err != nil {
		return summary, err
	}
	keys := keyChecker{file: file, column: keyColumn, chunk: chunk}
	var uncovered []keyColumnExtent
	for groupIndex, group := range metadata.RowGroups {
		for index, column := range group.Columns {
			if err := checkColumnExtent(&column.MetaData, dataEnd); err != nil {
				return summary, newParquetError("row group %d, column %d: %v", groupIndex, index, err)
			}
		}
		if group.NumRows == 0 {
			continue
		}
		summary.HasRows, summary.RowCount = true, addRowCount(summary.RowCount, group.NumRows)
		if keyColumn == nil || keyIndex >= len(group.Columns) {
			return summary, newParquetError("it has no numeric column %q to check against the range: a dataset names its key with --key-field, and the format opaque has no checks", keyField)
		}
		column := group.Columns[keyIndex].MetaData
		if defect := keys.checkStatistics(&column.Statistics); defect != nil {
			return summary, keys.newGroupError(groupIndex, defect)
		}
		if hasBounds := keys.coversEveryKey(&column.Statistics); !hasBounds || keys.mayHaveBothSignBits() {
			column.Statistics = columnStatistics{}
			uncovered = append(uncovered, keyColumnExtent{column, groupIndex, group.NumRows, hasBounds})
		}
	}
	if len(uncovered) > 0 {
		// The reads of a slow source must hold neither the footer nor its share of footerBytes.
		keys.column = new(*keyColumn)
		keys.column.Name = strings.Clone(keyColumn.Name)
		release()
	}
	for _, extent := range uncovered {
		defect, err := keys.findDefectInPages(&extent.metadata, extent.rowCount)
		// As in findDefectInStatistics, only the statistics remain beyond the limits and encodings of findDefectInPages.
		_, isOutside := errors.AsType[*keyRangeError](defect)
		if defect != nil && (!extent.hasBounds || isOutside || errors.Is(defect, errNullKeys)) {
			err = keys.newGroupError(extent.groupIndex, defect)
		}
		if err != nil {
			return summary, err
		}
	}
	return summary, nil
}

// maxUnreservedFooterSize is about what the reader of a file buffers anyway.
const maxUnreservedFooterSize = 64 << 10

// transferredFooterBytes bounds the footers that are being read, or wait for footerBytes. It has room beside two of the largest.
var transferredFooterBytes = semaphore.NewWeighted(160 << 20)

// readFooter holds the footer's share of footerBytes until release is called. It takes that only
// after the read, so that a slow source does not delay the decoding of other footers.
func readFooter(file *io.SectionReader) (footer []byte, release func(), _ error) {
	footerSize, err := readFooterSize(file)
	if err != nil {
		return nil, nil, err
	}
	if footerSize > maxUnreservedFooterSize {
		_ = transferredFooterBytes.Acquire(context.Background(), footerSize) // Only its context can fail it.
		defer transferredFooterBytes.Release(footerSize)
	}
	footer = make([]byte, footerSize)
	if err := readSection(file, footer, file.Size()-parquetTrailerSize-footerSize); err != nil {
		return nil, nil, err
	}
	weight := min(footerSize, maxConcurrentFooterBytes)
	_ = footerBytes.Acquire(context.Background(), weight) // Likewise.
	return footer, func() { footerBytes.Release(weight) }, nil
}

func readFooterSize(file *io.SectionReader) (int64, error) {
	if file.Size() <= parquetTrailerSize+int64(len(parquetMagic)) {
		return 0, newParquetError("it has only %d bytes", file.Size())
	}
	var header [len(parquetMagic)]byte
	var trailer [parquetTrailerSize]byte
	if err := errors.Join(readSection(file, header[:], 0), readSection(file, trailer[:], file.Size()-parquetTrailerSize)); err != nil {
		return 0, err
	}
	if string(header[:]) != parquetMagic {
		return 0, newParquetError("it starts with %q, expected %q", header, parquetMagic)
	}
	_, footerSize, err := LocateFooter(trailer[:], file.Size())
	return footerSize, err
}

// LocateFooter takes the last bytes of a Parquet file. It fails with ErrInvalidParquet.
func LocateFooter(tail []byte, fileSize int64) (offset, size int64, _ error) {
	if len(tail) < parquetTrailerSize || !bytes.HasSuffix(tail, []byte(parquetMagic)) {
		return 0, 0, newParquetError("it does not end with %q: it is truncated, or its writer was not closed", parquetMagic)
	}
	size = int64(binary.LittleEndian.Uint32(tail[len(tail)-parquetTrailerSize:]))
	if maxSize := min(fileSize-parquetTrailerSize-int64(len(parquetMagic)), maxFooterSize); size > maxSize {
		return 0, 0, newParquetError("its footer has %d bytes, expected at most %d", size, maxSize)
	}
	return fileSize - parquetTrailerSize - size, size, nil
}

func readSection(file io.ReaderAt, buffer []byte, offset int64) error {
	_, err := io.ReadFull(io.NewSectionReader(file, offset, int64(len(buffer))), buffer)
	return err
}

// GetColumnStart returns the offset of the first page.
func GetColumnStart(column *ColumnMetadata) int64 {
	if column.DictionaryPageOffset > 0 {
		return min(column.DataPageOffset, column.DictionaryPageOffset)
	}
	return column.DataPageOffset
}

// checkColumnExtent detects a file that has lost bytes before its footer.
func checkColumnExtent(column *ColumnMetadata, dataEnd int64) error {
	start := GetColumnStart(column)
	if start < 0 || column.TotalCompressedSize < 0 || column.TotalCompressedSize > dataEnd-start {
		return fmt.Errorf("%d bytes at offset %d exceed the data, which ends at offset %d", column.TotalCompressedSize, start, dataEnd)
	}
	return nil
}
