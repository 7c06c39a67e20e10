// Package index defines the stored index of a table: the member TABLE.index of a ZIP chunk. With a Merkle proof of a
// few of its entries, a reader that lacks the table can tell whether it has all rows of a value, unaltered.
//
// A member has a prefix, a pb.IndexHeader, and one section for each indexed field. A section has
//
//   - entries of one size, sorted by the value's hash and then by key. The entries of one hash have disjoint spans;
//   - the offset of every hintStride-th hint;
//   - one hint for each entry, which lists the keys that have rows. Only the holder of the table uses them.
//
// Values with equal hashes share their entries, so a reader applies its conditions to the rows.
// Everything here is frozen for an EncodingVersion. journal/indexes.md explains the design.
package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

const (
	// EncodingVersion covers the layout, HashValue, the digests, and the JSON of a Parquet row.
	EncodingVersion = 1
	// DigestSize gives 112 bits of collision resistance, like SHA-224.
	DigestSize = 28
	// NoValue is the hash of null, of a missing field, and of a list or an object. It has no entries.
	NoValue = ^uint64(0)
	// MaxRowOverhead bounds what AppendRow adds to Row.JSON.
	MaxRowOverhead = 3 * binary.MaxVarintLen64

	hashSize = 6
)

var (
	// ErrInvalid means that an index is damaged.
	ErrInvalid = errors.New("invalid index")
	// ErrUnknownVersion means that an index has another EncodingVersion.
	ErrUnknownVersion = errors.New("unknown index encoding")
	// ErrWrongRows means that rows are not those of their entry.
	ErrWrongRows = errors.New("the rows differ from their index entry")
)

// Row is a whole row of a table.
type Row struct {
	Key int64
	// Ordinal counts the earlier rows of the table with that key.
	Ordinal int64
	// JSON is a line of JSON Lines without the white space around it, or all fields of a Parquet row as a scan writes
	// them.
	JSON []byte
}

// CompareRows orders rows by key, and equal keys as in the file.
func CompareRows(a, b Row) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Ordinal, b.Ordinal))
}

// HashValue takes a valid JSON value, or nil. Spellings of one string or number have one hash.
func HashValue(value []byte) uint64 {
	if len(value) == 0 {
		return NoValue
	}
	switch value[0] {
	case 'n', '[', '{':
		return NoValue
	case '"':
		return HashText(rows.DecodeString(value))
	case 't', 'f':
		return HashText(value)
	}
	var buffer [32]byte
	return HashText(rows.FormatCanonicalNumber(buffer[:], string(value)))
}

// HashText is HashValue for a decoded string.
func HashText(text []byte) uint64 { return xxhash.Sum64(text) >> (64 - 8*hashSize) }

// Digest commits to the rows of an entry, and to their order.
type Digest [DigestSize]byte

// RowHash is the SHA-256 of Row.JSON. A builder computes it once for all indexes.
type RowHash = [sha256.Size]byte

// digester computes a Digest: the start of the SHA-256 of each row's key, ordinal and RowHash.
type digester struct{ input []byte }

func (d *digester) addRow(key, ordinal int64, hash *RowHash) {
	d.input = binary.BigEndian.AppendUint64(d.input, uint64(key))
	d.input = append(binary.BigEndian.AppendUint64(d.input, uint64(ordinal)), hash[:]...)
}

// finishDigest also resets d.
func (d *digester) finishDigest() Digest {
	sum := sha256.Sum256(d.input)
	d.input = d.input[:0]
	return Digest(sum[:DigestSize])
}

// CheckRows returns ErrWrongRows unless entryRows are exactly those of the entry, in order.
func (e *Entry) CheckRows(entryRows []Row) error {
	var d digester
	for _, row := range entryRows {
		d.addRow(row.Key, row.Ordinal, new(sha256.Sum256(row.JSON)))
	}
	if d.finishDigest() != e.Digest {
		return fmt.Errorf("%w: %d rows do not match the digest of the %d rows with the keys %d to %d",
			ErrWrongRows, len(entryRows), e.RowCount, e.FirstKey, e.LastKey)
	}
	return nil
}

// AppendRow appends a row as it travels between a worker and a gateway.
func AppendRow(output []byte, row Row) []byte {
	output = binary.AppendUvarint(binary.AppendVarint(output, row.Key), uint64(row.Ordinal))
	return append(binary.AppendUvarint(output, uint64(len(row.JSON))), row.JSON...)
}

// CutRow is the inverse of AppendRow. The row aliases data.
func CutRow(data []byte) (row Row, rest []byte, _ error) {
	key, keySize := binary.Varint(data)
	ordinal, ordinalSize := binary.Uvarint(data[max(keySize, 0):])
	if keySize > 0 && ordinalSize > 0 {
		data = data[keySize+ordinalSize:]
		if size, sizeSize := binary.Uvarint(data); sizeSize > 0 && size <= uint64(len(data)-sizeSize) {
			data = data[sizeSize:]
			return Row{Key: key, Ordinal: int64(ordinal), JSON: data[:size:size]}, data[size:], nil
		}
	}
	return Row{}, nil, fmt.Errorf("%w: a row is missing or truncated", ErrWrongRows)
}
