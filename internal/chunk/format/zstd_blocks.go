package format

import (
	"sync"

	"github.com/klauspost/compress/zstd"
	parquet "github.com/parquet-go/parquet-go/format"
)

// These describe frames and blocks, as in RFC 8878.
const (
	// zstdFrameHeader states no content size and no checksum, and a window of 8 MiB.
	zstdFrameHeader     = "\x28\xb5\x2f\xfd\x00\x68"
	zstdBlockHeaderSize = 3
	zstdLastBlockFlag   = 1
	zstdRunBlockType    = 1
)

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// DecompressLeadingBlocks decodes those blocks of a zstd page that cover its first storedSize bytes. It returns the
// length of their output in buffer, or false if that is the whole page or fails.
//
// The library's stream decoder can stop too, but copies each block twice, and decodes more slowly.
func DecompressLeadingBlocks(buffer, data []byte, storedSize int) (length int, isDecoded bool) {
	var header zstd.Header
	if header.Decode(data) != nil || header.Skippable || header.DictionaryID != 0 {
		return 0, false
	}
	lastStart, end := 0, header.HeaderSize
	for lastStart == 0 || end < storedSize {
		if end+zstdBlockHeaderSize > len(data) || data[end]&zstdLastBlockFlag != 0 {
			return 0, false
		}
		size := int(data[end])>>3 | int(data[end+1])<<5 | int(data[end+2])<<13
		if data[end]>>1&3 == zstdRunBlockType {
			size = 1
		}
		lastStart, end = end, end+zstdBlockHeaderSize+size
	}
	if end > len(data) {
		return 0, false
	}
	frame := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(frame)
	*frame = append(append((*frame)[:0], zstdFrameHeader...), data[header.HeaderSize:end]...)
	(*frame)[len(*frame)-(end-lastStart)] |= zstdLastBlockFlag
	page, err := DecompressPage(buffer, *frame, parquet.Zstd)
	return len(page), err == nil
}
