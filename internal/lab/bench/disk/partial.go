package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// A worker writes ranges out of order, and a failed range leaves a hole that no budget paid for.
// Generated chunks contain no zero byte, so the zero bytes of a partial file are exactly its holes.

const (
	// maxHoleDistance is how far before its end a file is read; earlier bytes count as written. It
	// exceeds one second of a budget of 50 GB/h, and spares the disk a second pass over a local build.
	maxHoleDistance = 16 << 20
	readBufferSize  = 64 << 10
)

// partialFile describes an unfinished download. Its first hole is at prefixSize.
type partialFile struct{ size, writtenBytes, prefixSize int64 }

// readPartialFiles returns the files in path by version. It does not read their known prefixes again.
func readPartialFiles(path string, prefixSizes map[uint64]int64) (map[uint64]partialFile, error) {
	sizes, err := readSizes(path, nil)
	if err != nil {
		return nil, err
	}
	partials := make(map[uint64]partialFile, len(sizes))
	for name, size := range sizes {
		version, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			continue
		}
		partial, err := readPartialFile(filepath.Join(path, name), size, prefixSizes[version])
		if err == nil {
			partials[version] = partial
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return partials, nil
}

func readPartialFile(path string, size, prefixSize int64) (partialFile, error) {
	if prefixSize > size {
		// The download has restarted.
		prefixSize = 0
	}
	offset := max(prefixSize, size-maxHoleDistance)
	partial := partialFile{size: size, writtenBytes: offset, prefixSize: offset}
	file, err := os.Open(path)
	if err != nil {
		return partial, err
	}
	defer file.Close()
	buffer := make([]byte, min(readBufferSize, size-offset))
	for offset < size && err == nil {
		var byteCount int
		byteCount, err = file.ReadAt(buffer[:min(readBufferSize, size-offset)], offset)
		data := buffer[:byteCount]
		if partial.prefixSize == offset {
			prefix, _, _ := bytes.Cut(data, []byte{0})
			partial.prefixSize += int64(len(prefix))
		}
		partial.writtenBytes += int64(byteCount - bytes.Count(data, []byte{0}))
		offset += int64(byteCount)
	}
	if errors.Is(err, io.EOF) {
		// A resumed download has truncated the file meanwhile.
		err = nil
	}
	return partial, err
}
