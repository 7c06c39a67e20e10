package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	parquet "github.com/parquet-go/parquet-go/format"
)

// Limits on the memory and the time that reading a key column takes. A few bytes can
// encode billions of values.
const (
	// maxKeyColumnSize applies to the stored bytes of one row group.
	maxKeyColumnSize   = 128 << 20
	maxDecodedPageSize = 64 << 20
	// maxDecodedKeyBytes applies to a file. It permits 500 million keys of 64 bits.
	maxDecodedKeyBytes = 4 << 30
	// minDecodedPageSize stands for the fixed cost of a page.
	minDecodedPageSize = 1 << 10
)

func newLimitError(message string, arguments ...any) error {
	return fmt.Errorf("%s, so its keys cannot be checked: write an integer key column with statistics", fmt.Sprintf(message, arguments...))
}

func (k *keyChecker) checkPageLimits(pages []byte, codec parquet.CompressionCodec) error {
	valueSize := int64(maxDecimalSize)
	if size := plainSizes[k.column.Type.V]; size > 0 {
		valueSize = int64(size)
	} else if k.column.TypeLength.V > maxDecimalSize {
		return newLimitError("a key has %d bytes", k.column.TypeLength.V)
	}
	for len(pages) > 0 {
		var header parquet.PageHeader
		headerSize, err := DecodeThrift(pages, &header)
		if err != nil {
			return fmt.Errorf("a page header cannot be decoded: %w", err)
		}
		pageEnd := headerSize + int(header.CompressedPageSize)
		if pageEnd < headerSize || pageEnd > len(pages) || header.UncompressedPageSize < 0 {
			return errors.New("a page header has an invalid size")
		}
		encoding, valueCount := GetPageEncoding(&header)
		decodedSize := max(int64(pageEnd), int64(header.UncompressedPageSize), int64(valueCount)*valueSize, minDecodedPageSize)
		k.decodedBytes += decodedSize
		if decodedSize > maxDecodedPageSize || k.decodedBytes > maxDecodedKeyBytes {
			return newLimitError("it decodes to over %d bytes in one page, or over %d in all", maxDecodedPageSize, int64(maxDecodedKeyBytes))
		}
		switch encoding {
		case parquet.Plain, parquet.PlainDictionary, parquet.RLEDictionary, parquet.ByteStreamSplit: //nolint:staticcheck // Writers still use PlainDictionary.
		case parquet.DeltaBinaryPacked:
			err = k.checkDeltaValueCount(&header, pages[headerSize:pageEnd], codec)
		default:
			err = newLimitError("it has the encoding %s", encoding)
		}
		if err != nil {
			return err
		}
		pages = pages[pageEnd:]
	}
	return nil
}

// GetPageEncoding takes the header of a dictionary or data page.
func GetPageEncoding(header *parquet.PageHeader) (encoding parquet.Encoding, valueCount int32) {
	switch header.Type {
	case parquet.DictionaryPage:
		return header.DictionaryPageHeader.V.Encoding, header.DictionaryPageHeader.V.NumValues
	case parquet.DataPageV2:
		return header.DataPageHeaderV2.V.Encoding, header.DataPageHeaderV2.V.NumValues
	default:
		return header.DataPageHeader.V.Encoding, header.DataPageHeader.V.NumValues
	}
}

// checkDeltaValueCount checks the count inside a page's data, by which the library allocates.
func (k *keyChecker) checkDeltaValueCount(header *parquet.PageHeader, data []byte, codec parquet.CompressionCodec) error {
	if header.Type == parquet.DataPageV2 {
		details := header.DataPageHeaderV2.V
		data = skipBytes(skipBytes(data, uint32(details.RepetitionLevelsByteLength)), uint32(details.DefinitionLevelsByteLength))
		if details.IsCompressed.Valid && !details.IsCompressed.V {
			codec = parquet.Uncompressed
		}
	}
	data, err := DecompressPage(make([]byte, header.UncompressedPageSize), data, codec)
	if errors.Is(err, errUnsupportedCodec) {
		return newLimitError("it has the codec %s", codec)
	} else if err != nil {
		return err
	}
	if header.Type == parquet.DataPage && k.column.RepetitionType.V == parquet.Optional && len(data) >= 4 {
		data = skipBytes(data[4:], binary.LittleEndian.Uint32(data))
	}
	var count uint64
	reader := bytes.NewReader(data)
	for range 3 { // The count follows the block size and the number of miniblocks.
		if count, err = binary.ReadUvarint(reader); err != nil {
			return fmt.Errorf("a page cannot be decoded: %w", err)
		}
	}
	if _, expected := GetPageEncoding(header); count > uint64(max(0, expected)) {
		return fmt.Errorf("a page has %d values, expected %d", count, expected)
	}
	return nil
}

func skipBytes(data []byte, count uint32) []byte { return data[min(int64(count), int64(len(data))):] }
