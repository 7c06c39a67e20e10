package index

import (
	"encoding/binary"
	"math/bits"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// The prefix has memberMagic, and then EncodingVersion and the header's size as big-endian 32-bit integers.
	memberMagic = "CSIX"
	prefixSize  = len(memberMagic) + 8
	// MaxHeaderSize limits the encoded pb.IndexHeader.
	MaxHeaderSize = 256 << 10
	// MaxIndexCount limits the indexed fields of one table.
	MaxIndexCount = 16

	hintStride, hintOffsetSize = 256, 8
)

// Entry commits to all rows of a hash whose keys are from FirstKey to LastKey, inclusive.
type Entry struct {
	Hash              uint64
	FirstKey, LastKey int64
	// Size sums the lengths of the rows' JSON.
	RowCount, Size int64
	Digest         Digest
}

// KeySpan is the half-open range of keys [Start, End).
type KeySpan struct{ Start, End int64 }

// precedes reports whether the entry sorts before all that have hash and a key from firstKey on.
func (e *Entry) precedes(hash uint64, firstKey int64) bool {
	return e.Hash < hash || e.Hash == hash && e.LastKey < firstKey
}

// entryCodec stores an entry as big-endian integers: its hash, FirstKey above baseKey,
// LastKey above FirstKey, RowCount and Size. The digest follows.
type entryCodec struct {
	layout  *pb.FieldIndex
	baseKey int64
}

func (c entryCodec) listWidths() [5]uint32 {
	return [...]uint32{
		hashSize,
		c.layout.GetKeyWidth(),
		c.layout.GetSpanWidth(),
		c.layout.GetCountWidth(),
		c.layout.GetSizeWidth(),
	}
}

func (c entryCodec) listIntegers(entry *Entry) [5]uint64 {
	return [...]uint64{
		entry.Hash,
		uint64(entry.FirstKey - c.baseKey),
		uint64(entry.LastKey - entry.FirstKey),
		uint64(entry.RowCount),
		uint64(entry.Size),
	}
}

func (c entryCodec) getEntrySize() int64 {
	size := int64(DigestSize)
	for _, width := range c.listWidths() {
		size += int64(width)
	}
	return size
}

// widenLayout makes room for the integers of entry.
func (c entryCodec) widenLayout(entry *Entry) {
	integers := c.listIntegers(entry)
	widths := []*uint32{&c.layout.KeyWidth, &c.layout.SpanWidth, &c.layout.CountWidth, &c.layout.SizeWidth}
	for number, width := range widths {
		*width = max(*width, uint32(bits.Len64(integers[number+1])+7)/8)
	}
}

func (c entryCodec) appendEntry(output []byte, entry *Entry) []byte {
	var encoded [8]byte
	integers := c.listIntegers(entry)
	for number, width := range c.listWidths() {
		binary.BigEndian.PutUint64(encoded[:], integers[number])
		output = append(output, encoded[8-width:]...)
	}
	return append(output, entry.Digest[:]...)
}

// decodeEntry takes getEntrySize bytes.
func (c entryCodec) decodeEntry(data []byte) Entry {
	var integers [5]uint64
	for number, width := range c.listWidths() {
		var encoded [8]byte
		data = data[copy(encoded[8-width:], data):]
		integers[number] = binary.BigEndian.Uint64(encoded[:])
	}
	firstKey := c.baseKey + int64(integers[1])
	return Entry{
		Hash: integers[0], FirstKey: firstKey, LastKey: firstKey + int64(integers[2]),
		RowCount: int64(integers[3]), Size: int64(integers[4]), Digest: Digest(data),
	}
}
