package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// hashBufferSize keeps the bytes between a read and their hashing in the L2 cache.
const hashBufferSize = 256 << 10

// ErrEmpty means that an object has no bytes or no rows, and AllowEmpty is not set.
var ErrEmpty = errors.New("the chunk is empty. Nothing was changed; to publish an empty chunk, set AllowEmpty (--allow-empty)")

// Object is the content of a chunk, with its key range [Start, End).
type Object struct {
	Start, End int64
	// Content is read concurrently and more than once, and must not change during Put.
	// JSON Lines may be compressed with gzip or zstd, and are published decompressed.
	Content io.ReaderAt
	// Size must be the size of Content. An io.SectionReader selects a part of a file.
	Size int64
	// Format, if unspecified, is that of the dataset. A dataset's first chunk has the
	// format of Name's extension, or else of its first bytes.
	Format pb.ChunkFormat
	// Name is an optional file name, which also appears in errors.
	Name string
}

// File is content of a known size, such as an *io.SectionReader or a *bytes.Reader.
type File interface {
	io.ReaderAt
	Size() int64
}

// contextReaderAt stops reading when ctx ends.
type contextReaderAt struct {
	ctx    context.Context
	source io.ReaderAt
}

func (r contextReaderAt) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.source.ReadAt(buffer, offset)
}

// localFile is a caller's content, or a temporary file that was derived from it.
type localFile struct {
	File
	temporary *os.File
}

func wrapTemporaryFile(file *os.File, size int64) localFile {
	return localFile{io.NewSectionReader(file, 0, size), file}
}

func (f localFile) close() {
	if f.temporary != nil {
		_ = f.temporary.Close()
	}
}

func (o Object) annotateError(err error) error {
	if o.Name == "" {
		return err
	}
	return fmt.Errorf("%s: %w", o.Name, err)
}

// openContent returns the bytes to publish, and their format.
func (o Object) openContent(ctx context.Context, dataset *pb.Dataset) (localFile, pb.ChunkFormat, error) {
	if o.Content == nil {
		o.Content = strings.NewReader("")
	}
	if err := checkSize(o.Content, o.Size); err != nil {
		return localFile{}, 0, err
	}
	expected := cmp.Or(o.Format, dataset.Format, format.GetByExtension(format.TrimCompressionExtension(o.Name)))
	validator := rows.NewValidator(&pb.ChunkSpec{Start: o.Start, End: o.End, Format: format.JSONLines}, dataset.GetKeyField())
	// CreateUpload refuses a size above the limit.
	content, err := decompressRows(ctx, io.NewSectionReader(o.Content, 0, o.Size), expected, origin.MaxObjectSize, validator)
	if err != nil {
		return localFile{}, 0, err
	}
	prefix, err := format.ReadPrefix(content)
	if err == nil {
		err = o.checkDatasetFormat(dataset, prefix)
	}
	if err != nil {
		content.close()
		return localFile{}, 0, err
	}
	return content, cmp.Or(expected, format.Detect(prefix)), nil
}

// checkSize requires that content ends at size.
func checkSize(content io.ReaderAt, size int64) error {
	if size < 0 {
		return fmt.Errorf("invalid Object.Size %d: it is negative", size)
	}
	lastOffset := max(size-1, 0)
	count, err := content.ReadAt(make([]byte, 2), lastOffset)
	end := lastOffset + int64(count)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case end > size:
		return fmt.Errorf("the content is longer than Object.Size: expected %d bytes", size)
	case end < size:
		return fmt.Errorf("the content is shorter than Object.Size: expected %d bytes", size)
	}
	return nil
}

// checkDatasetFormat refuses an object without a Format whose name or first bytes
// contradict the format of its dataset.
func (o Object) checkDatasetFormat(dataset *pb.Dataset, prefix []byte) error {
	if o.Format != format.Unspecified || dataset.Format == format.Unspecified || len(prefix) == 0 {
		return nil
	}
	actual := format.GetByExtension(o.Name)
	if detected := format.Detect(prefix); actual == format.Unspecified && (dataset.Format != format.Opaque || detected == format.Zip) {
		actual = detected
	}
	if dataset.Format == format.Zip && format.IsZipFile(prefix) {
		actual = format.Zip
	}
	if actual == format.Unspecified || actual == dataset.Format {
		return nil
	}
	return fmt.Errorf("dataset %q has the format %s, but the file is %s and starts with %.20q. Nothing was changed; to publish it, state its format (--format)",
		dataset.Name, format.GetName(dataset.Format), format.GetName(actual), prefix)
}

// decompressRows decompresses file if it holds JSON Lines, and otherwise returns it as
// it is. With an unspecified format, the first decompressed bytes decide. A small file can
// expand to fill the disk, so it stops after maxSize+1 bytes, and at an error of validator.
func decompressRows(ctx context.Context, file File, expected pb.ChunkFormat, maxSize int64, validator io.Writer) (localFile, error) {
	if expected != format.Unspecified && expected != format.JSONLines {
		return localFile{File: file}, nil
	}
	prefix, err := format.ReadPrefix(file)
	if err != nil || !format.IsCompressed(prefix) {
		return localFile{File: file}, err
	}
	decompressor, err := format.NewDecompressor(io.NewSectionReader(contextReaderAt{ctx, file}, 0, file.Size()), prefix)
	if err != nil {
		return localFile{}, fmt.Errorf("decompress: %w", err)
	}
	defer decompressor.Close()
	text := bufio.NewReaderSize(io.LimitReader(decompressor, maxSize+1), format.DetectionSize)
	prefix, err = text.Peek(format.DetectionSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return localFile{}, fmt.Errorf("decompress: %w", err)
	}
	if cmp.Or(expected, format.Detect(prefix)) != format.JSONLines {
		return localFile{File: file}, nil
	}
	temporary, size, err := tempfile.CreateFrom(io.TeeReader(text, validator))
	if _, isInvalid := errors.AsType[*rows.LineError](err); isInvalid {
		return localFile{}, err
	} else if err != nil {
		return localFile{}, fmt.Errorf("decompress: %w", err)
	}
	return wrapTemporaryFile(temporary, size), nil
}

// describeContent validates content, and returns chunk with its hashes and parts. dataset may be nil.
func describeContent(ctx context.Context, content File, chunk *pb.ChunkSpec, dataset *pb.Dataset) (*pb.ChunkSpec, format.Result, error) {
	return parts.Describe(ctx, parts.Object{
		Chunk: chunk, Stream: io.NewSectionReader(content, 0, content.Size()), Content: contextReaderAt{ctx, content},
		KeyField: dataset.GetKeyField(), PartSize: dataset.GetPartSize(),
	})
}

func computeSHA256(ctx context.Context, file File) (string, error) {
	hash := sha256.New()
	size, err := io.CopyBuffer(hash, io.NewSectionReader(contextReaderAt{ctx, file}, 0, file.Size()), make([]byte, hashBufferSize))
	if err == nil && size != file.Size() {
		err = fmt.Errorf("the content has %d bytes: expected %d", size, file.Size())
	}
	return hex.EncodeToString(hash.Sum(nil)), err
}
