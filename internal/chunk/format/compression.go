package format

import (
	"bytes"
	"io"
	"path"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

const gzipMagic = "\x1f\x8b\x08"

// IsCompressed reports whether a file that starts with prefix is gzip or zstd.
func IsCompressed(prefix []byte) bool {
	return bytes.HasPrefix(prefix, []byte(gzipMagic)) || new(zstd.Header).Decode(prefix) == nil
}

// NewDecompressor reads a file for whose prefix IsCompressed holds.
func NewDecompressor(file io.Reader, prefix []byte) (io.ReadCloser, error) {
	if bytes.HasPrefix(prefix, []byte(gzipMagic)) {
		return gzip.NewReader(file)
	}
	decoder, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

// TrimCompressionExtension returns the name that a file has after decompression.
func TrimCompressionExtension(name string) string {
	switch strings.ToLower(path.Ext(name)) {
	case ".gz", ".gzip", ".zst", ".zstd":
		return strings.TrimSuffix(name, path.Ext(name))
	}
	return name
}
