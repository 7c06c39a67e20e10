package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	parquetgo "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquet "github.com/parquet-go/parquet-go/format"
)

const valueBatchSize = 256

// maxUnlockedKeyColumnSize is read without keyColumnMutex, so that the latency of one source delays no other file.
const maxUnlockedKeyColumnSize = 1 << 20

// keyColumnMutex lets a process decode one key column at a time, and hold one above maxUnlockedKeyColumnSize.
var keyColumnMutex sync.Mutex

// findDefectInPages checks one row group. err is a failure to read the file. The library gets a file of
// the key column alone, so that it decodes only what has passed the limits.
func (k *keyChecker) findDefectInPages(metadata *ColumnMetadata, rowCount int64) (defect, err error) {
	if metadata.TotalCompressedSize > maxKeyColumnSize {
		return newLimitError("it has %d bytes, expected at most %d", metadata.TotalCompressedSize, maxKeyColumnSize), nil
	}
	trailer, err := k.encodeTrailer(metadata, rowCount)
	if err != nil {
		return nil, err
	}
	isLarge := metadata.TotalCompressedSize > maxUnlockedKeyColumnSize
	if isLarge {
		keyColumnMutex.Lock()
		defer keyColumnMutex.Unlock()
	}
	dataEnd := len(parquetMagic) + int(metadata.TotalCompressedSize)
	file := append(make([]byte, dataEnd, dataEnd+len(trailer)), trailer...)
	pages := file[copy(file, parquetMagic):dataEnd]
	if err := readSection(k.file, pages, GetColumnStart(metadata)); err != nil {
		return nil, err
	}
	if !isLarge {
		keyColumnMutex.Lock()
		defer keyColumnMutex.Unlock()
	}
	if defect = k.checkPageLimits(pages, metadata.Codec); defect == nil {
		defect = k.checkKeyFile(file, rowCount)
	}
	return defect, nil
}

// encodeTrailer returns what follows the pages in a file of the key column.
func (k *keyChecker) encodeTrailer(metadata *ColumnMetadata, rowCount int64) ([]byte, error) {
	element := parquet.SchemaElement{Name: k.column.Name, Type: k.column.Type, TypeLength: k.column.TypeLength, RepetitionType: k.column.RepetitionType}
	column := parquet.ColumnChunk{MetaData: parquet.ColumnMetaData{
		Type: element.Type.V, PathInSchema: []string{element.Name}, Codec: metadata.Codec, NumValues: rowCount,
		DataPageOffset: int64(len(parquetMagic)), TotalCompressedSize: metadata.TotalCompressedSize,
	}}
	footer, err := thrift.Marshal(&thrift.CompactProtocol{}, &parquet.FileMetaData{
		Schema:    []parquet.SchemaElement{{NumChildren: thrift.New[int32](1)}, element},
		NumRows:   rowCount,
		RowGroups: []parquet.RowGroup{{Columns: []parquet.ColumnChunk{column}, NumRows: rowCount}},
	})
	return append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), parquetMagic...), err
}

func (k *keyChecker) checkKeyFile(data []byte, rowCount int64) (err error) {
	defer func() {
		if failure := recover(); failure != nil { // The library panics at some invalid pages.
			err = fmt.Errorf("a page cannot be decoded: %v", failure)
		}
	}()
	file, err := parquetgo.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	pages := file.RowGroups()[0].ColumnChunks()[0].Pages()
	defer pages.Close()
	for keyCount := int64(0); keyCount < rowCount; {
		page, err := pages.ReadPage()
		if err != nil {
			return fmt.Errorf("after %d of %d keys: %w", keyCount, rowCount, err)
		}
		keyCount += page.NumValues()
		err = k.checkPage(page)
		parquetgo.Release(page)
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *keyChecker) checkPage(page parquetgo.Page) error {
	if err := k.checkKeys(page.NumNulls()); err != nil {
		return err
	}
	order := page.Type()
	if isUnsigned(k.column) {
		order = parquetgo.Uint(8 * plainSizes[k.column.Type.V]).Type()
	}
	var lowest, highest parquetgo.Value
	for reader, batch := page.Values(), make([]parquetgo.Value, valueBatchSize); ; {
		count, err := reader.ReadValues(batch)
		for _, value := range batch[:count] {
			switch {
			case !isOrdered(value):
				if err := k.checkKeys(0, string(value.Bytes())); err != nil {
					return err
				}
			case lowest.IsNull():
				lowest, highest = value, value
			case order.Compare(value, highest) > 0:
				highest = value
			case order.Compare(value, lowest) < 0:
				lowest = value
			}
		}
		if errors.Is(err, io.EOF) {
			return k.checkKeys(0, string(lowest.Bytes()), string(highest.Bytes()))
		} else if err != nil {
			return err
		}
	}
}

// isOrdered reports whether the physical type of value compares it as a number.
func isOrdered(value parquetgo.Value) bool {
	switch kind := value.Kind(); kind {
	case parquetgo.Float:
		return !math.IsNaN(float64(value.Float()))
	case parquetgo.Double:
		return !math.IsNaN(value.Double())
	default:
		return kind == parquetgo.Int32 || kind == parquetgo.Int64
	}
}
