package compaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

// This file encodes the values of Parquet files again. Copying their row groups is cheaper, but a group for each block
// makes a footer as large as the data, so that is left for the files that the library cannot read or write, and those
// whose dictionaries must not be merged.

const (
	// rowGroupSize is the uncompressed size of the source groups after which a row group ends.
	rowGroupSize          = 16 << 20
	maxDictionarySize     = 1 << 20
	bloomFilterBitsPerRow = 10
	rowsPerBatch          = 256
)

func openParquet(file *io.SectionReader) (*parquet.File, error) {
	return parquet.OpenFile(file, file.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
}

// recoverAsError turns the library's panic on a file that it does not support into an error.
func recoverAsError(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("unsupported Parquet file: %v", cause)
	}
}

func writeParquetLayout(output io.Writer, file *io.SectionReader) (err error) {
	defer recoverAsError(&err)
	schema, err := format.ReadSchema(file, format.Parquet)
	if err != nil {
		return err
	}
	opened, err := openParquet(file)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%d ", schema.ComputeHash())
	for _, element := range opened.Metadata().Schema[1:] {
		fmt.Fprintf(output, "%q %d %v %v %d ",
			element.Name, element.NumChildren.V, element.RepetitionType.V, element.Type, element.TypeLength.V)
	}
	return writeArrowLayout(output, opened)
}

func mergeParquet(ctx context.Context, output io.Writer, files []*io.SectionReader, keyField string) (err error) {
	defer recoverAsError(&err)
	sources := make([]*parquet.File, len(files))
	for index, file := range files {
		if sources[index], err = openParquet(file); err != nil {
			return err
		}
	}
	if needsOriginalDictionaries(sources[0]) {
		return copyRowGroups(output, sources)
	}
	temporary, size, encodingErr := writeTemporaryFile(func(file *os.File) error {
		return encodeAndVerify(ctx, file, sources, files, keyField)
	})
	if encodingErr == nil {
		defer temporary.Close()
		_, err = io.Copy(output, io.NewSectionReader(temporary, 0, size))
		return err
	}
	if err := cmp.Or(ctx.Err(), copyRowGroups(output, sources)); err != nil {
		return errors.Join(encodingErr, err)
	}
	return nil
}

// encodeAndVerify fails unless output has the schema of files, and a gateway would return the same rows from it. That
// takes the gateways' reader: the library's has decoded a valid file to other values, without an error.
func encodeAndVerify(
	ctx context.Context, output *os.File, sources []*parquet.File, files []*io.SectionReader, keyField string,
) (err error) {
	defer recoverAsError(&err)
	if err := writeRows(ctx, output, sources); err != nil {
		return err
	}
	size, err := output.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	merged := io.NewSectionReader(output, 0, size)
	if err := requireEqualSchemas(files[0], merged); err != nil {
		return err
	}
	expected, err := hashRows(ctx, keyField, files...)
	if err != nil {
		return err
	}
	if actual, err := hashRows(ctx, keyField, merged); err != nil || actual != expected {
		return cmp.Or(err, errors.New("the encoded Parquet file has other rows than its sources"))
	}
	return nil
}

func hashRows(ctx context.Context, keyField string, files ...*io.SectionReader) (uint64, error) {
	hash := xxhash.New()
	for _, file := range files {
		if err := scan.WriteRowHashes(ctx, hash, scan.Source{File: file, IsParquet: true}, keyField); err != nil {
			return 0, err
		}
	}
	return hash.Sum64(), nil
}

func requireEqualSchemas(source, merged *io.SectionReader) error {
	expected, err := format.ReadSchema(source, format.Parquet)
	if err != nil {
		return err
	}
	actual, err := format.ReadSchema(merged, format.Parquet)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if actual[name] != expected[name] {
			return fmt.Errorf("column %q has the type %s, which a merge would turn into %q",
				name, expected[name], actual[name])
		}
	}
	return nil
}

func writeRows(ctx context.Context, output io.Writer, sources []*parquet.File) error {
	writer := parquet.NewWriter(output, listWriterOptions(sources)...)
	var groupSize int64
	for _, source := range sources {
		for index, group := range source.RowGroups() {
			if err := cmp.Or(ctx.Err(), copyRows(writer, group)); err != nil {
				return err
			}
			if groupSize += source.Metadata().RowGroups[index].TotalByteSize; groupSize >= rowGroupSize {
				groupSize = 0
				if err := writer.Flush(); err != nil {
					return err
				}
			}
		}
	}
	return writer.Close()
}

// listWriterOptions keeps the Bloom filters of the first source, and the metadata that all sources share.
func listWriterOptions(sources []*parquet.File) []parquet.WriterOption {
	first := sources[0]
	options := []parquet.WriterOption{
		parquet.NewSchema(first.Schema().Name(), encodedNode{first.Root()}),
		parquet.Compression(&parquet.Zstd), parquet.DictionaryMaxBytes(maxDictionarySize),
	}
	for _, entry := range selectSharedMetadata(sources) {
		options = append(options, parquet.KeyValueMetadata(entry.Key, entry.Value))
	}
	var filters []parquet.BloomFilterColumn
	if groups := first.Metadata().RowGroups; len(groups) > 0 {
		for _, column := range groups[0].Columns {
			if column.MetaData.BloomFilterOffset != 0 {
				path := column.MetaData.PathInSchema
				filters = append(filters, parquet.SplitBlockFilter(bloomFilterBitsPerRow, path...))
			}
		}
	}
	return append(options, parquet.BloomFilters(filters...))
}

// copyRows passes each value with its levels. It does not use parquet.CopyRows, which converts between two schemas.
func copyRows(writer parquet.RowWriter, group parquet.RowGroup) error {
	reader := group.Rows()
	defer reader.Close()
	batch := make([]parquet.Row, min(max(group.NumRows(), 0), rowsPerBatch))
	for remaining := group.NumRows(); remaining > 0; {
		count, err := reader.ReadRows(batch[:min(remaining, rowsPerBatch)])
		if remaining -= int64(count); err != nil && (remaining > 0 || !errors.Is(err, io.EOF)) {
			return fmt.Errorf("read a Parquet row group: %w", err)
		}
		if _, err := writer.WriteRows(batch[:count]); err != nil {
			return err
		}
	}
	return nil
}
