package compaction

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	metadata "github.com/parquet-go/parquet-go/format"
)

const parquetMagic = "PAR1"

// copyRowGroups merges files whose values the library cannot encode again. It decodes no page, and drops the page
// indexes and the Bloom filters, which have offsets of their own.
func copyRowGroups(output io.Writer, sources []*parquet.File) error {
	footer := *sources[0].Metadata()
	footer.RowGroups, footer.NumRows, footer.KeyValueMetadata = nil, 0, selectSharedMetadata(sources)
	if _, err := io.WriteString(output, parquetMagic); err != nil {
		return err
	}
	end := int64(len(parquetMagic))
	for _, source := range sources {
		if source.Metadata().CreatedBy != footer.CreatedBy {
			// Readers decide by that name which statistics they trust.
			return errors.New("its files have different writers")
		}
		for _, group := range source.Metadata().RowGroups {
			copied := metadata.RowGroup{TotalByteSize: group.TotalByteSize, NumRows: group.NumRows, FileOffset: end}
			for _, column := range group.Columns {
				moved := column.MetaData
				start := moved.DataPageOffset
				if moved.DictionaryPageOffset > 0 {
					start = min(start, moved.DictionaryPageOffset)
					moved.DictionaryPageOffset += end - start
				}
				moved.DataPageOffset += end - start
				moved.IndexPageOffset, moved.BloomFilterOffset, moved.BloomFilterLength = 0, 0, 0
				size := moved.TotalCompressedSize
				if _, err := io.CopyN(output, io.NewSectionReader(source, start, size), size); err != nil {
					return err
				}
				copied.Columns, end = append(copied.Columns, metadata.ColumnChunk{MetaData: moved}), end+size
			}
			copied.TotalCompressedSize = end - copied.FileOffset
			footer.RowGroups, footer.NumRows = append(footer.RowGroups, copied), footer.NumRows+group.NumRows
		}
	}
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	if err != nil {
		return err
	}
	_, err = output.Write(append(binary.LittleEndian.AppendUint32(encoded, uint32(len(encoded))), parquetMagic...))
	return err
}

// selectSharedMetadata returns the entries that all sources have.
func selectSharedMetadata(sources []*parquet.File) []metadata.KeyValue {
	return slices.DeleteFunc(slices.Clone(sources[0].Metadata().KeyValueMetadata), func(entry metadata.KeyValue) bool {
		// Equal Arrow schemas differ in their own metadata, such as the row count of pandas.
		return entry.Key != arrowSchemaMetadataKey && slices.ContainsFunc(sources, func(source *parquet.File) bool {
			value, _ := source.Lookup(entry.Key)
			return value != entry.Value
		})
	})
}
