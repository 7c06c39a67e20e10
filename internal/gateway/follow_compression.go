package gateway

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
)

// This file compresses a followed stream in independent blocks. So a segment is compressed once for all of its
// followers, and a stream has no encoder of its own, which would take compressorMemory.

const (
	// minCompressedSegmentSize is the least for which compression can save a packet.
	minCompressedSegmentSize = 1 << 10
	maxStoredBlockSize       = 1<<16 - 1
)

// blockCoding is a content coding in which any sequence of blocks is valid after header. The stream never ends
// regularly, so it needs no trailer.
type blockCoding struct {
	header   []byte
	compress func(data []byte) []byte
	// appendStoredHeader precedes size bytes without compression, at most maxStoredBlockSize.
	appendStoredHeader func(block []byte, size int) []byte
	// flush makes every decoder return the stored bytes before it.
	flush []byte
}

var getBlockEncoder = sync.OnceValue(func() *zstd.Encoder {
	// The options are valid.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(zstdWindowSize))
	return encoder
})

var deflaters = sync.Pool{New: func() any {
	deflater, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
	return deflater
}}

// blockCodings has the names of codings.
var blockCodings = map[string]*blockCoding{
	// Each block is a frame of RFC 8878.
	"zstd": {
		compress: func(data []byte) []byte { return getBlockEncoder().EncodeAll(data, make([]byte, 0, len(data)/4)) },
		appendStoredHeader: func(block []byte, size int) []byte {
			// These are the magic number, no flags, a window of 64 KiB, and the header of a last, raw block.
			return append(block, 0x28, 0xb5, 0x2f, 0xfd, 0, 6<<3, byte(size<<3|1), byte(size>>5), byte(size>>13))
		},
	},
	// Not every client reads several members, so one has all blocks of RFC 1951.
	"gzip": {
		header: []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff}, flush: []byte{0, 0, 0, 0xff, 0xff},
		compress: func(data []byte) []byte {
			var output bytes.Buffer
			deflater := deflaters.Get().(*flate.Writer)
			defer deflaters.Put(deflater)
			deflater.Reset(&output)
			_, _ = deflater.Write(data) // A Buffer does not fail.
			_ = deflater.Flush()
			deflater.Reset(nil)
			return output.Bytes()
		},
		appendStoredHeader: func(block []byte, size int) []byte {
			block = binary.LittleEndian.AppendUint16(append(block, 0), uint16(size))
			return binary.LittleEndian.AppendUint16(block, ^uint16(size))
		},
	},
}

// storeBlocks returns data itself for a nil coding.
func (c *blockCoding) storeBlocks(data []byte) (blocks []byte) {
	if c == nil || len(data) == 0 {
		return data
	}
	blocks = make([]byte, 0, len(data)+16)
	for piece := range slices.Chunk(data, maxStoredBlockSize) {
		blocks = append(c.appendStoredHeader(blocks, len(piece)), piece...)
	}
	return append(blocks, c.flush...)
}

// selectCoding precedes the header. It declines while the gateway is short of CPU time.
func (s *followedStream) selectCoding() {
	chosen := chooseCoding(s.request.Header["Accept-Encoding"], s.server.config.isLocalClient(s.request))
	if chosen != nil && s.server.gate.QueueLength() == 0 {
		s.coding, s.codingName = blockCodings[chosen.name], chosen.name
	}
}

// encodeSegment returns the rows of a completed segment in a coding, which may be nil.
func (s *selection) encodeSegment(completed *segment, coding *blockCoding) ([]byte, error) {
	if coding == nil || len(completed.rows) < minCompressedSegmentSize {
		return coding.storeBlocks(completed.rows), nil
	}
	completed.encodingMutex.Lock()
	defer completed.encodingMutex.Unlock()
	if completed.encodings[coding] == nil {
		encoded := coding.compress(completed.rows)
		if err := s.reserveMemory(completed.scopes, cap(encoded)); err != nil {
			return nil, err
		}
		if completed.encodings == nil {
			completed.encodings = map[*blockCoding][]byte{}
		}
		completed.encodings[coding] = encoded
	}
	return completed.encodings[coding], nil
}
