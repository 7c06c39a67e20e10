package chunkstore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

// A metadata file is two records, each followed by its CRC-32C: the header, and
// a body with the block checksums, the index entries and the key field. Without an index,
// validTablesMarker can take the key field's position, where earlier releases ignore it.
const (
	metadataMagic     = 0x314d5343 // "CSM1"
	checksumSize      = 4
	validTablesMarker = "valid-tables"
	entrySize         = 24

	minBlockSize = 4 << 10
	maxBlockSize = 64 << 10
	// maxBlockCount bounds the memory of an open copy, up to maxBlockSize.
	maxBlockCount = 32 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	headerSize = binary.Size(header{}) + checksumSize
)

type header struct {
	Magic      uint32
	BlockSize  uint32
	Version    uint64
	Size       int64
	SHA256     [sha256.Size]byte
	HasRows    bool
	Normalized bool
	EntryCount uint32
	RowCount   int64
	RowBytes   int64
	LastKey    int64
}

// metadata is what reads need to know about a copy. It is immutable.
type metadata struct {
	Copy
	sha256    [sha256.Size]byte
	blockSize int64
	// checksums holds a little-endian CRC-32C for each block.
	checksums []byte
	// index is nil for an opaque chunk.
	index *rows.Index
	// hasValidTables means that the copy is a ZIP chunk whose tables match their checksums.
	hasValidTables bool
}

func chooseBlockSize(size int64) int64 {
	blockSize := int64(minBlockSize)
	for blockSize < maxBlockSize && size > blockSize*maxBlockCount {
		blockSize *= 2
	}
	return blockSize
}

func (m *metadata) getMemorySize() int {
	if m.index == nil {
		return len(m.checksums)
	}
	return len(m.checksums) + len(m.index.Entries)*entrySize
}

func (m *metadata) encode() []byte {
	head := header{Magic: metadataMagic, BlockSize: uint32(m.blockSize), Version: m.Version, Size: m.Size, SHA256: m.sha256}
	index := cmp.Or(m.index, &rows.Index{})
	head.HasRows, head.Normalized, head.EntryCount = m.index != nil, index.Normalized, uint32(len(index.Entries))
	head.RowCount, head.RowBytes, head.LastKey = index.RowCount, index.End.RowOffset, index.LastKey
	data := make([]byte, 0, headerSize+m.getMemorySize()+len(index.KeyField)+checksumSize)
	data = append(append(data, encodeRecord(head)...), m.checksums...)
	for _, entry := range index.Entries {
		for _, value := range [...]int64{entry.Key, entry.FileOffset, entry.RowOffset} {
			data = binary.LittleEndian.AppendUint64(data, uint64(value))
		}
	}
	if m.hasValidTables {
		data = append(data, validTablesMarker...)
	}
	// The body's checksum covers the header too, which binds it to the version.
	return appendChecksum(append(data, index.KeyField...))
}

func decodeHeader(data []byte, version uint64) (header, error) {
	var head header
	if err := decodeRecord(data[:min(len(data), headerSize)], &head); err != nil {
		return head, fmt.Errorf("metadata header: %w", err)
	}
	isPowerOfTwo := head.BlockSize&(head.BlockSize-1) == 0
	hasValidSizes := head.Size >= 0 && isPowerOfTwo && head.BlockSize == min(max(head.BlockSize, minBlockSize), maxBlockSize)
	if head.Magic != metadataMagic || head.Version != version || !hasValidSizes {
		return head, fmt.Errorf("invalid metadata header %+v", head)
	}
	return head, nil
}

func decodeMetadata(data []byte, version uint64) (*metadata, error) {
	head, err := decodeHeader(data, version)
	if err != nil {
		return nil, err
	}
	if data, err = stripChecksum(data); err != nil {
		return nil, fmt.Errorf("metadata: %w", err)
	}
	blockCount := (uint64(head.Size) + uint64(head.BlockSize) - 1) / uint64(head.BlockSize)
	entriesOffset := uint64(headerSize) + blockCount*checksumSize
	keyFieldOffset := entriesOffset + uint64(head.EntryCount)*entrySize
	if uint64(len(data)) < keyFieldOffset {
		return nil, fmt.Errorf("metadata has %d bytes, expected at least %d", len(data), keyFieldOffset)
	}
	result := &metadata{Copy: Copy{version, head.Size}, sha256: head.SHA256, blockSize: int64(head.BlockSize), checksums: slices.Clone(data[headerSize:entriesOffset])}
	if !head.HasRows {
		result.hasValidTables = string(data[keyFieldOffset:]) == validTablesMarker
		return result, nil
	}
	result.index = &rows.Index{
		KeyField:   string(data[keyFieldOffset:]),
		Entries:    make([]rows.Entry, 0, head.EntryCount),
		End:        rows.Position{FileOffset: head.Size, RowOffset: head.RowBytes},
		RowCount:   head.RowCount,
		LastKey:    head.LastKey,
		Normalized: head.Normalized,
	}
	for record := range slices.Chunk(data[entriesOffset:keyFieldOffset], entrySize) {
		getField := func(index int) int64 { return int64(binary.LittleEndian.Uint64(record[8*index:])) }
		result.index.Entries = append(result.index.Entries, rows.Entry{Key: getField(0), Position: rows.Position{FileOffset: getField(1), RowOffset: getField(2)}})
	}
	return result, nil
}

// encodeRecord encodes a struct of fixed size, followed by its checksum.
func encodeRecord(record any) []byte {
	data, err := binary.Append(nil, binary.LittleEndian, record)
	if err != nil {
		panic(err) // The record's type has no fixed size.
	}
	return appendChecksum(data)
}

func decodeRecord(data []byte, record any) error {
	data, err := stripChecksum(data)
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, record)
	}
	return err
}

// appendChecksum stores the CRC big-endian: after a little-endian CRC the CRC
// state is a constant, and an enclosing checksum would not depend on data.
func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

func stripChecksum(data []byte) ([]byte, error) {
	size := len(data) - checksumSize
	if size < 0 || crc32.Checksum(data[:size], castagnoli) != binary.BigEndian.Uint32(data[size:]) {
		return nil, errors.New("checksum mismatch")
	}
	return data[:size], nil
}
