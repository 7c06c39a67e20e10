package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	parquet "github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

var (
	errUnsupportedCodec = errors.New("is not supported")
	errLargePage        = errors.New("a page exceeds the size in its header")
)

// zstdDecoders start no goroutine, so they need no Close.
var zstdDecoders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)) // The options are valid.
	return decoder
}}

// zstdStreams are like zstdDecoders. A stream allocates the window that its data demands.
var zstdStreams = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(
		nil,
		zstd.WithDecoderConcurrency(1),
		zstd.WithDecoderMaxWindow(8<<20),
	) // The options are valid.
	return decoder
}}

// DecompressPrefix fills buffer with the start of a page, given the start of its data. It reports whether that
// has succeeded, which needs a codec that can stop early.
func DecompressPrefix(buffer, data []byte, codec parquet.CompressionCodec) bool {
	if codec != parquet.Zstd {
		return codec == parquet.Uncompressed && copy(buffer, data) == len(buffer)
	}
	decoder := zstdStreams.Get().(*zstd.Decoder)
	defer zstdStreams.Put(decoder)
	defer decoder.Reset(nil) //nolint:errcheck // It only releases data.
	err := decoder.Reset(bytes.NewReader(data))
	if err == nil {
		_, err = io.ReadFull(decoder, buffer)
	}
	return err == nil
}

// DecompressPage returns a prefix of buffer, and fails for a page that exceeds it. It may overwrite
// the capacity of buffer. The library exports only unlimited decoders.
func DecompressPage(buffer, data []byte, codec parquet.CompressionCodec) (page []byte, err error) {
	switch codec {
	case parquet.Uncompressed:
		if len(data) > len(buffer) {
			return nil, errLargePage
		}
		return buffer[:copy(buffer, data)], nil
	case parquet.Snappy:
		if size, _ := snappy.DecodedLen(data); size > len(buffer) { // Decode repeats the error.
			return nil, errLargePage
		}
		return snappy.Decode(buffer, data)
	case parquet.Gzip:
		reader, err := gzip.NewReader(bytes.NewReader(data))
		if err != nil {
			return nil, err
		}
		return readPage(buffer, reader)
	case parquet.Brotli:
		return readPage(buffer, brotli.NewReader(bytes.NewReader(data)))
	case parquet.Lz4:
		if size, isFramed := decompressHadoopFrames(buffer, data); isFramed {
			return buffer[:size], nil
		}
		fallthrough
	case parquet.Lz4Raw:
		size, err := lz4.UncompressBlock(data, buffer)
		return buffer[:max(size, 0)], err
	case parquet.Zstd:
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		if page, err = decoder.DecodeAll(data, buffer[:0]); len(page) > len(buffer) {
			return nil, errLargePage
		}
		// The decoder may have moved the page to a larger buffer.
		if len(page) > 0 && &page[0] != &buffer[0] {
			page = buffer[:copy(buffer, page)]
		}
		return page, err
	}
	return nil, fmt.Errorf("the codec %s %w", codec, errUnsupportedCodec)
}

// decompressHadoopFrames reports whether data consists of LZ4 blocks that follow their decompressed and stored sizes.
func decompressHadoopFrames(buffer, data []byte) (size int, isFramed bool) {
	const prefixSize = 8
	for len(data) >= prefixSize {
		expectedSize, storedSize := int64(binary.BigEndian.Uint32(data)), int64(binary.BigEndian.Uint32(data[4:]))
		if data = data[prefixSize:]; storedSize > int64(len(data)) {
			return 0, false
		}
		blockSize, err := lz4.UncompressBlock(data[:storedSize], buffer[size:])
		if err != nil || int64(blockSize) != expectedSize {
			return 0, false
		}
		size, data = size+blockSize, data[storedSize:]
	}
	return size, len(data) == 0
}

func readPage(buffer []byte, reader io.Reader) ([]byte, error) {
	size, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return buffer[:size], nil
	} else if err != nil {
		return nil, err
	}
	if count, err := io.CopyN(io.Discard, reader, 1); count > 0 {
		return nil, errLargePage
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return buffer[:size], nil
}
