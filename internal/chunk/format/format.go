// Package format detects the format of a chunk, and validates a chunk against its
// format and key range. Publishers and workers apply the same checks.
package format

import (
	"bytes"
	"errors"
	"io"
	"path"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Short names of the formats; see pb.ChunkFormat.
const (
	Unspecified = pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED
	JSONLines   = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
	Parquet     = pb.ChunkFormat_CHUNK_FORMAT_PARQUET
	Opaque      = pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
	Zip         = pb.ChunkFormat_CHUNK_FORMAT_ZIP
)

// DetectionSize is the number of leading bytes that Detect examines.
const DetectionSize = rows.DetectionSize

// Detect returns the format of an object that starts with prefix, which holds its
// first DetectionSize bytes or all of it. The result is never Unspecified.
func Detect(prefix []byte) pb.ChunkFormat {
	if bytes.HasPrefix(prefix, []byte(parquetMagic)) {
		return Parquet
	}
	if hasTablesSignature(prefix) {
		return Zip
	}
	return rows.DetectFormat(prefix)
}

// HasSchema reports whether ReadSchema accepts the files of a format.
func HasSchema(format pb.ChunkFormat) bool { return format == Parquet || format == Zip }

// ReadPrefix returns the argument of Detect.
func ReadPrefix(object io.ReaderAt) ([]byte, error) {
	prefix := make([]byte, DetectionSize)
	count, err := object.ReadAt(prefix, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return prefix[:count], err
}

// GetByExtension returns the format that a file name implies, or Unspecified. The
// replicated state machine calls it, so a new extension needs a new command version.
func GetByExtension(name string) pb.ChunkFormat {
	switch strings.ToLower(path.Ext(name)) {
	case ".jsonl", ".ndjson":
		return JSONLines
	case ".parquet":
		return Parquet
	}
	return Unspecified
}

// GetName returns the name of a format in flags and manifests.
func GetName(format pb.ChunkFormat) string {
	switch format {
	case JSONLines:
		return "jsonl"
	case Parquet:
		return "parquet"
	case Zip:
		return "zip"
	case Opaque:
		return "opaque"
	}
	return "auto"
}
