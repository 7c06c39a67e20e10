package format

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file compares the data of a file, whose structure is valid, with the checksums and the key statistics that it carries.

const (
	// contentBlockSize is the size of a read, which may be a request to an origin.
	contentBlockSize = 4 << 20
	// headerProbeSize covers an ordinary page header.
	headerProbeSize = 1 << 10
	// MaxPageHeaderSize is the limit of Arrow's reader.
	MaxPageHeaderSize = 16 << 20
	// The end record of a ZIP file has zipEndSize bytes before its comment.
	zipEndMagic, zipEndSize = "PK\x05\x06", 22
	// With Zip64, another end record and its locator precede that.
	zip64LocatorMagic, zip64LocatorSize, zip64EndSize = "PK\x06\x07", 20, 56
)

var (
	errPageChecksum    = errors.New("a page differs from its checksum")
	errConcatenatedZip = fmt.Errorf("%w: other bytes precede or follow the archive: merge files with a ZIP writer, not by concatenation", ErrInvalidZip)
)

// CheckPageChecksum calls computeChecksum for the CRC-32 of a page's stored bytes, if the header has one.
func CheckPageChecksum(header *parquet.PageHeader, computeChecksum func() uint32) error {
	if header.CRC != 0 && uint32(header.CRC) != computeChecksum() {
		return errPageChecksum
	}
	return nil
}

// checkParquetContents follows ValidateParquet.
func checkParquetContents(file *io.SectionReader, chunk *pb.ChunkSpec, keyField string) error {
	encoded, release, err := readFooter(file)
	if err != nil {
		return err
	}
	footer, err := decodeFooter(encoded)
	release()
	if err != nil {
		return newParquetError("its footer cannot be decoded: %.200v", err)
	}
	groups := slices.DeleteFunc(footer.RowGroups, func(group RowGroup) bool { return group.NumRows == 0 })
	if err := checkPageChecksums(file, groups); err != nil {
		return err
	}
	keyColumn, keyIndex, err := findKeyColumn(footer.Schema, cmp.Or(keyField, rows.DefaultKeyField))
	keys := keyChecker{file: file, column: keyColumn, chunk: chunk}
	for index := 0; index < len(groups) && err == nil; index++ {
		var defect error
		if defect, err = keys.findDefectInStatistics(&groups[index].Columns[keyIndex].MetaData, groups[index].NumRows); defect != nil {
			err = newParquetError("row group %d, column %.80q: %.300v", index, keyColumn.Name, defect)
		}
	}
	return err
}

// findDefectInStatistics reads the keys that findDefect has judged by their statistics, by which scans exclude a row group.
func (k *keyChecker) findDefectInStatistics(metadata *ColumnMetadata, rowCount int64) (defect, err error) {
	statistics := &metadata.Statistics
	if !k.coversEveryKey(statistics) {
		return nil, nil
	}
	// findDefect has decoded both.
	lowest, _ := decodeKey([]byte(cmp.Or(statistics.MinValue, statistics.Min)), k.column)
	highest, _ := decodeKey([]byte(cmp.Or(statistics.MaxValue, statistics.Max)), k.column)
	bounded := *k
	if lowest.IsInt() && highest.IsInt() && lowest.Cmp(highest) <= 0 {
		bounded.chunk = &pb.ChunkSpec{Start: lowest.Num().Int64(), End: highest.Num().Int64() + 1}
	}
	defect, err = bounded.findDefectInPages(metadata, rowCount)
	k.decodedBytes = bounded.decodedBytes
	if outside, isOutside := errors.AsType[*keyRangeError](defect); isOutside {
		return fmt.Errorf("key %s is outside the bounds in its statistics: write the file again, without statistics or with another writer", outside.key), nil
	}
	if errors.Is(defect, errNullKeys) {
		return fmt.Errorf("%w, although its statistics count none", defect), nil
	}
	// Beyond the limits of findDefectInPages and the layouts that its decoder knows, only the statistics remain.
	return nil, err
}

// checkPageChecksums reads the pages only if the first column has a checksum, because a writer adds all or none.
func checkPageChecksums(file *io.SectionReader, groups []RowGroup) error {
	if len(groups) == 0 {
		return nil
	}
	pages, first := pageReader{file: file, blockSize: headerProbeSize}, &groups[0].Columns[0].MetaData
	hasChecksum := func(offset int64) bool { return pages.readHeader(offset) > 0 && pages.header.CRC != 0 }
	if !hasChecksum(first.DataPageOffset) && !hasChecksum(GetColumnStart(first)) {
		return pages.err
	}
	// Columns that overlap would multiply the work.
	pages.blockSize, pages.remainingBytes = contentBlockSize, file.Size()
	for groupIndex, group := range groups {
		for index, column := range group.Columns {
			if defect := pages.findDefect(&column.MetaData); pages.err != nil {
				return pages.err
			} else if defect != nil {
				return newParquetError("row group %d, column %d: %v", groupIndex, index, defect)
			}
		}
	}
	return nil
}

// pageReader reads the pages of a Parquet file in blocks.
type pageReader struct {
	file                      *io.SectionReader
	blockSize, remainingBytes int64
	block                     []byte
	blockOffset               int64
	header                    parquet.PageHeader
	// err is a failure to read the file.
	err error
}

// readAt returns the buffered bytes from offset on. They are fewer than minLength only at the end of the file, or after a failure.
func (r *pageReader) readAt(offset, minLength int64) []byte {
	if minLength = min(minLength, r.file.Size()-offset); offset < 0 || minLength <= 0 || r.err != nil {
		return nil
	}
	if offset < r.blockOffset || offset+minLength > r.blockOffset+int64(len(r.block)) {
		length := int(min(max(minLength, r.blockSize), r.file.Size()-offset))
		r.block, r.blockOffset = slices.Grow(r.block[:0], length)[:length], offset
		if r.err = readSection(r.file, r.block, offset); r.err != nil {
			return nil
		}
	}
	return r.block[offset-r.blockOffset:]
}

// readHeader sets header and returns its size, or zero if it cannot be decoded.
func (r *pageReader) readHeader(offset int64) int64 {
	for length := int64(1); length <= MaxPageHeaderSize; {
		data := r.readAt(offset, length)
		r.header = parquet.PageHeader{}
		if size, err := DecodeThrift(data, &r.header); err == nil && r.header.CompressedPageSize >= 0 {
			return int64(size)
		} else if int64(len(data)) < length {
			break
		}
		length = 2 * int64(len(data))
	}
	return 0
}

func (r *pageReader) findDefect(column *ColumnMetadata) error {
	offset := GetColumnStart(column)
	for end := offset + column.TotalCompressedSize; offset < end; {
		headerSize := r.readHeader(offset)
		dataOffset, pageSize := offset+headerSize, headerSize+int64(r.header.CompressedPageSize)
		if r.remainingBytes -= pageSize; headerSize == 0 || pageSize > r.file.Size()-offset || r.remainingBytes < 0 {
			return fmt.Errorf("the page header at offset %d is invalid", offset)
		}
		offset += pageSize
		err := CheckPageChecksum(&r.header, func() (checksum uint32) {
			for dataOffset < offset && r.err == nil {
				data := r.readAt(dataOffset, 1)
				data = data[:min(int64(len(data)), offset-dataOffset)]
				checksum, dataOffset = crc32.Update(checksum, crc32.IEEETable, data), dataOffset+int64(len(data))
			}
			return checksum
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkZipContents follows validateTables.
func checkZipContents(file *io.SectionReader, chunk *pb.ChunkSpec, keyField string) error {
	tables, err := ListTables(file)
	if err != nil {
		return err
	}
	archive, err := zip.NewReader(file, file.Size())
	if err != nil {
		return err
	}
	if hasPrefix, hasSuffix, err := findOtherBytes(file, len(archive.Comment)); err != nil {
		return err
	} else if hasPrefix || hasSuffix {
		return errConcatenatedZip
	}
	for _, member := range archive.File {
		if err := checkMemberChecksum(member); errors.Is(err, zip.ErrChecksum) {
			return fmt.Errorf("%w: file %q differs from its checksum", ErrInvalidZip, member.Name)
		} else if err != nil {
			return err
		}
	}
	for _, table := range tables {
		if table.Format != Parquet {
			continue
		}
		if err := checkParquetContents(table.Open(file), chunk, table.GetKeyField(keyField)); err != nil {
			return table.annotateError(err)
		}
	}
	return nil
}

func checkMemberChecksum(member *zip.File) error {
	content, err := member.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	size := int(min(member.UncompressedSize64, contentBlockSize))
	_, err = bufio.NewReaderSize(content, size).WriteTo(struct{ io.Writer }{io.Discard}) // The wrapper hides ReadFrom, which reads 8 KiB at a time.
	return err
}

// CheckSingleArchive follows ListTables for a chunk that an earlier release may have published. It refuses
// an archive that follows another, whose rows the tables lack. Other bytes around an archive hide no table.
func CheckSingleArchive(file *io.SectionReader) error {
	hasPrefix, hasSuffix, err := findOtherBytes(file, 0)
	if err == nil && hasSuffix {
		var archive *zip.Reader
		if archive, err = zip.NewReader(file, file.Size()); err == nil {
			hasPrefix, _, err = findOtherBytes(file, len(archive.Comment))
		}
	}
	if err != nil || !hasPrefix {
		return err
	}
	var start [len(zipMagic)]byte
	if err := readSection(file, start[:], 0); err != nil || !IsZipFile(start[:]) {
		return err
	}
	return errConcatenatedZip
}

// findOtherBytes compares the position of the end record with the end of the file, and then with what
// it points to. Package zip skips any bytes before and after an archive.
func findOtherBytes(file *io.SectionReader, commentSize int) (hasPrefix, hasSuffix bool, _ error) {
	var records [zip64LocatorSize + zipEndSize]byte
	endOffset := file.Size() - int64(zipEndSize+commentSize)
	if err := readSection(file, records[:], endOffset-zip64LocatorSize); err != nil {
		return false, false, err
	}
	locator, end := records[:zip64LocatorSize], records[zip64LocatorSize:]
	directorySize, directoryOffset := binary.LittleEndian.Uint32(end[12:]), binary.LittleEndian.Uint32(end[16:])
	expectedOffset := int64(directoryOffset) + int64(directorySize)
	if bytes.HasPrefix(locator, []byte(zip64LocatorMagic)) {
		expectedOffset = int64(binary.LittleEndian.Uint64(locator[8:])) + zip64EndSize + zip64LocatorSize
	}
	hasSuffix = !bytes.HasPrefix(end, []byte(zipEndMagic))
	return !hasSuffix && endOffset != expectedOffset, hasSuffix, nil
}
