package client

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file gives the Parquet columns of the type NULL, which have no values, the types that the dataset has for them.

const (
	// maxTypeReferenceCount chunks are tried, because one may be an empty batch, or precede a change of the schema.
	maxTypeReferenceCount = 3
	// Each listing for those covers searchGrowth times as many keys as the last.
	searchGrowth = 64
)

// typeNullColumns returns a copy of object with the schema of a nearby chunk, which the caller closes. It returns
// the zero value if object needs none, or none can be made. The leader's check then explains any difference.
func (c *Client) typeNullColumns(ctx context.Context, dataset string, object Object) localFile {
	if object.Content == nil || checkSize(object.Content, object.Size) != nil {
		return localFile{}
	}
	file := io.NewSectionReader(object.Content, 0, object.Size)
	prefix, _ := format.ReadPrefix(file) // Put reads it again.
	chunkFormat := format.Detect(prefix)
	if !format.HasSchema(chunkFormat) || object.Format != format.Unspecified && object.Format != chunkFormat {
		return localFile{}
	}
	schema, err := format.ReadSchema(file, chunkFormat)
	if err != nil || !schema.HasNullType() {
		return localFile{}
	}
	for _, info := range c.listTypeReferences(ctx, dataset, object) {
		if info.Chunk.Format != chunkFormat || info.Chunk.SchemaHash == schema.ComputeHash() {
			break
		}
		reference := io.NewSectionReader(c.openOriginFile(ctx, info), 0, info.Chunk.Size)
		expected, err := format.ReadSchema(reference, chunkFormat)
		if err != nil || schema.DescribeDifference(expected) == "" {
			break
		}
		typed, err := c.copyWithTypes(ctx, dataset, file, reference, chunkFormat)
		if err != nil {
			break
		}
		actual, err := format.ReadSchema(io.NewSectionReader(typed, 0, typed.Size()), chunkFormat)
		if err == nil && actual.DescribeDifference(expected) == "" {
			return typed
		}
		typed.close()
	}
	return localFile{}
}

// listTypeReferences returns the chunks that object replaces, then the nearest earlier ones, or else the next ones.
func (c *Client) listTypeReferences(ctx context.Context, dataset string, object Object) []*pb.ChunkInfo {
	listChunks := func(start, end int64, maxCount int) (chunks []*pb.ChunkInfo) {
		for info, err := range c.ListChunks(ctx, dataset, &pb.KeyRange{Start: start, End: end}) {
			if err != nil || len(chunks) == maxCount {
				break
			}
			chunks = append(chunks, info)
		}
		return chunks
	}
	references := listChunks(object.Start, object.End, 1)
	// The unsigned differences cannot overflow.
	earlierKeyCount := uint64(object.Start) + 1<<63
	for width := uint64(maxTypeReferenceCount); earlierKeyCount > 0 && ctx.Err() == nil; {
		earlier := listChunks(object.Start-int64(min(width, earlierKeyCount)), object.Start, math.MaxInt)
		slices.Reverse(earlier)
		if references = append(references, earlier...); len(references) > 0 || width >= earlierKeyCount {
			break
		}
		width = min(width, math.MaxUint64/searchGrowth)*searchGrowth + searchGrowth - 1
	}
	if len(references) == 0 && object.End < math.MaxInt64 {
		references = listChunks(object.End, math.MaxInt64, 1)
	}
	return references[:min(len(references), maxTypeReferenceCount)]
}

func (c *Client) copyWithTypes(
	ctx context.Context,
	dataset string,
	file, reference *io.SectionReader,
	chunkFormat pb.ChunkFormat,
) (localFile, error) {
	if chunkFormat == format.Parquet {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { writer.CloseWithError(format.TypeNullColumns(writer, file, reference)) }()
		temporary, size, err := tempfile.CreateFrom(reader)
		return wrapTemporaryFile(temporary, size), err
	}
	definition, err := c.GetDataset(ctx, dataset)
	if err != nil {
		return localFile{}, err
	}
	directory, err := os.MkdirTemp("", "chunksched-tables-")
	if err != nil {
		return localFile{}, err
	}
	defer os.RemoveAll(directory)
	if err := unpackWithTypes(directory, file, reference); err != nil {
		return localFile{}, err
	}
	temporary, size, err := PackTables(os.DirFS(directory), WithIndexes(ctx, definition))
	return wrapTemporaryFile(temporary, size), err
}

// unpackWithTypes omits the indexes, which describe the former bytes.
func unpackWithTypes(directory string, file, reference *io.SectionReader) error {
	tables, err := format.ListTables(file)
	referenceTables, referenceErr := format.ListPublishedTables(reference)
	if err := errors.Join(err, referenceErr); err != nil {
		return err
	}
	for _, table := range tables {
		output, err := os.Create(filepath.Join(directory, table.GetFileName()))
		if err != nil {
			return err
		}
		isSameTable := func(other format.Table) bool { return other.GetFileName() == table.GetFileName() }
		if index := slices.IndexFunc(referenceTables, isSameTable); index >= 0 && table.Format == format.Parquet {
			err = format.TypeNullColumns(output, table.Open(file), referenceTables[index].Open(reference))
		} else {
			_, err = io.Copy(output, table.Open(file))
		}
		if err := errors.Join(err, output.Close()); err != nil {
			return err
		}
	}
	return nil
}
