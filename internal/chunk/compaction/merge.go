package compaction

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const bufferSize = 256 << 10

// ReadLayout returns a value for Chunk.Layout. It covers the names and formats of the tables, and how a Parquet table
// stores its columns, because Merge converts no value.
func ReadLayout(file *io.SectionReader, chunkFormat pb.ChunkFormat) (uint64, error) {
	tables, err := listTables(file, chunkFormat)
	if err != nil {
		return 0, err
	}
	hash := xxhash.New()
	for _, table := range tables {
		fmt.Fprintf(hash, "%q ", table.GetFileName())
		if table.Format == format.Parquet {
			if err := writeParquetLayout(hash, table.Open(file)); err != nil {
				return 0, err
			}
		}
	}
	return hash.Sum64(), nil
}

// listTables treats a plain chunk as one table without a name.
func listTables(file *io.SectionReader, chunkFormat pb.ChunkFormat) ([]format.Table, error) {
	switch chunkFormat {
	case format.Zip:
		return format.ListPublishedTables(file)
	case format.JSONLines, format.Parquet:
		return []format.Table{{Format: chunkFormat, Size: file.Size()}}, nil
	}
	return nil, fmt.Errorf("the format %s has no rows to merge", format.GetName(chunkFormat))
}

// LacksIndexes reports whether Merge would give a ZIP chunk an index that it does not have. It reads no table.
func LacksIndexes(file *io.SectionReader, dataset *pb.Dataset) (bool, error) {
	tables, err := format.ListPublishedTables(file)
	if err != nil {
		return false, err
	}
	for _, declared := range selectIndexes(dataset, tables) {
		fields, err := indexscan.ParseFields(declared)
		if err != nil {
			return false, err
		}
		indexed, err := format.OpenIndex(file, declared.GetTable())
		if err != nil {
			return true, nil //nolint:nilerr // It has none that this release can use.
		}
		lacksField := func(field scan.Condition) bool {
			return !slices.ContainsFunc(indexed.Index.Header.GetIndexes(), func(index *pb.FieldIndex) bool {
				return field.CanLookUp(index.GetPath(), index.Element)
			})
		}
		if slices.ContainsFunc(fields, lacksField) {
			return true, nil
		}
	}
	return false, nil
}

// selectIndexes leaves out the tables that an older chunk does not have.
func selectIndexes(dataset *pb.Dataset, tables []format.Table) (selected []*pb.TableIndexes) {
	for _, table := range tables {
		if declared := indexscan.FindIndexes(dataset.GetIndexes(), table.Name); len(declared.GetFields()) > 0 {
			selected = append(selected, declared)
		}
	}
	return selected
}

// Merge returns a temporary file with the rows of files, in that order, and its size. They must have one layout.
// A ZIP chunk gets the indexes of dataset, and no others.
func Merge(
	ctx context.Context, files []*io.SectionReader, chunkFormat pb.ChunkFormat, dataset *pb.Dataset,
) (*os.File, int64, error) {
	keyField := cmp.Or(dataset.GetKeyField(), rows.DefaultKeyField)
	if chunkFormat != format.Zip {
		return writeTemporaryFile(func(output *os.File) error {
			return mergeTable(ctx, output, files, chunkFormat, keyField)
		})
	}
	var tables []format.Table
	sources := map[string][]*io.SectionReader{}
	for _, file := range files {
		var err error
		if tables, err = format.ListPublishedTables(file); err != nil {
			return nil, 0, err
		}
		for _, table := range tables {
			sources[table.GetFileName()] = append(sources[table.GetFileName()], table.Open(file))
		}
	}
	// An archive serves as the directory of the merged tables, because a crash leaves no such file behind.
	directory, size, err := writeTemporaryFile(func(output *os.File) error {
		archive := zip.NewWriter(output)
		for _, table := range tables {
			if len(sources) != len(tables) || len(sources[table.GetFileName()]) != len(files) {
				return errors.New("the chunks have different tables")
			}
			member, err := archive.CreateHeader(&zip.FileHeader{Name: table.GetFileName(), Method: zip.Store})
			if err == nil {
				err = mergeTable(ctx, member, sources[table.GetFileName()], table.Format, table.GetKeyField(keyField))
			}
			if err != nil {
				return fmt.Errorf("table %q: %w", table.Name, err)
			}
		}
		return archive.Close()
	})
	if err != nil {
		return nil, 0, err
	}
	defer directory.Close()
	return writeTemporaryFile(func(output *os.File) error {
		merged, err := zip.NewReader(directory, size)
		if err != nil {
			return err
		}
		return indexscan.PackTables(ctx, output, merged, keyField, selectIndexes(dataset, tables))
	})
}

func writeTemporaryFile(write func(output *os.File) error) (file *os.File, size int64, err error) {
	if file, err = tempfile.Create(); err != nil {
		return nil, 0, err
	}
	if err = write(file); err == nil {
		size, err = file.Seek(0, io.SeekCurrent)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, size, nil
}

func mergeTable(
	ctx context.Context, output io.Writer, files []*io.SectionReader, tableFormat pb.ChunkFormat, keyField string,
) error {
	switch {
	case len(files) == 1:
		_, err := io.Copy(output, io.NewSectionReader(files[0], 0, files[0].Size()))
		return err
	case tableFormat == format.Parquet:
		return mergeParquet(ctx, output, files, keyField)
	}
	return concatenateLines(output, files)
}

// concatenateLines drops each byte order mark, and ends each file's last line.
func concatenateLines(output io.Writer, files []*io.SectionReader) error {
	buffered := bufio.NewWriterSize(output, bufferSize)
	for _, file := range files {
		prefix, err := format.ReadPrefix(file)
		if err != nil {
			return err
		}
		offset := int64(len(prefix) - len(bytes.TrimPrefix(prefix, []byte("\ufeff"))))
		if offset == file.Size() {
			continue
		}
		var last [1]byte
		if _, err := io.ReadFull(io.NewSectionReader(file, file.Size()-1, 1), last[:]); err != nil {
			return err
		}
		if _, err := buffered.ReadFrom(io.NewSectionReader(file, offset, file.Size()-offset)); err != nil {
			return err
		}
		if last[0] != '\n' {
			_ = buffered.WriteByte('\n') // Flush returns its error.
		}
	}
	return buffered.Flush()
}
