// Package chunkdata generates chunks of JSON Lines, and verifies answers against
// them. Any byte is computed directly from the seed, the object and its offset,
// so nothing is stored.
package chunkdata

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math/bits"
	"strconv"
	"sync"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// RowSize is the size of every row but the last, which also takes the remainder.
const RowSize = scenario.RowSize

const objectField = `,"object":`

// Object is the content of one chunk version. Its rows are spread evenly from the
// first to the last key of its range, and each names the object that wrote it:
//
//	{"key":8591,"object":17,"data":"hcpa..."}
type Object struct {
	scenario.Chunk
	Seed uint64
	// Base, if not nil, supplies every row but editedRows. A revert edits none.
	Base       *Object
	editedRows []int64
}

// rowBuffer holds the longest row, and the overrun of its last random word.
type rowBuffer [2*RowSize + 8]byte

// Validate refuses a chunk that has no space for a first and a last row, or more rows than keys.
func (o Object) Validate() error {
	rows, keys := o.CountRows(), o.End-o.Start
	if rows < 2 || rows > keys {
		return fmt.Errorf("cannot generate a chunk of %d bytes for %d keys: expected %d to %d bytes", o.Size, keys, 2*RowSize, keys*RowSize)
	}
	return nil
}

// GetKey returns the key of a row, or End for the index after the last row.
func (o Object) GetKey(row int64) int64 {
	if row >= o.CountRows() {
		return o.End
	}
	quotient, _ := multiplyAndDivide(row, o.End-1-o.Start, o.CountRows()-1)
	return o.Start + quotient
}

// GetMaxKeyGap returns an upper bound of the consecutive keys without a row.
func (o Object) GetMaxKeyGap() int64 { return (o.End - 1 - o.Start) / (o.CountRows() - 1) }

// FindOffset returns the offset of the first row whose key is at least key.
func (o Object) FindOffset(key int64) int64 {
	if key >= o.End {
		return o.Size
	}
	row, remainder := multiplyAndDivide(max(0, key-o.Start), o.CountRows()-1, o.End-1-o.Start)
	return (row + min(1, remainder)) * RowSize
}

func multiplyAndDivide(a, b, divisor int64) (quotient, remainder int64) {
	high, low := bits.Mul64(uint64(a), uint64(b))
	q, r := bits.Div64(high, low, uint64(divisor))
	return int64(q), int64(r)
}

// ReadAt implements io.ReaderAt.
func (o Object) ReadAt(buffer []byte, offset int64) (int, error) {
	var scratch rowBuffer
	count := 0
	for count < len(buffer) {
		position := offset + int64(count)
		if position >= o.Size {
			return count, io.EOF
		}
		row := min(position/RowSize, o.CountRows()-1)
		count += copy(buffer[count:], o.appendRow(scratch[:0], row)[position-row*RowSize:])
	}
	return count, nil
}

func (o *Object) appendRow(buffer []byte, row int64) []byte {
	const suffix = "\"}\n"
	dataEnd := RowSize - len(suffix)
	if row == o.CountRows()-1 {
		dataEnd += int(o.Size % RowSize)
	}
	writer := o.findLastWriter(row, row+1).Object
	buffer = strconv.AppendInt(append(buffer, `{"key":`...), o.GetKey(row), 10)
	buffer = strconv.AppendUint(append(buffer, objectField...), writer, 10)
	buffer = append(buffer, `,"data":"`...)
	// SplitMix64, with each byte reduced to a letter from a to p.
	const increment = 0x9e3779b97f4a7c15
	for state := mix(mix(o.Seed+writer*increment) + uint64(row)); len(buffer) < dataEnd; state += increment {
		buffer = binary.LittleEndian.AppendUint64(buffer, mix(state)&0x0f0f0f0f0f0f0f0f+0x6161616161616161)
	}
	return append(buffer[:dataEnd], suffix...)
}

func mix(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// NewReader returns a reader of the whole object.
func (o Object) NewReader() *io.SectionReader { return io.NewSectionReader(o, 0, o.Size) }

// ComputeSHA256 returns the object's hash in hexadecimal.
func (o Object) ComputeSHA256() string {
	hash := sha256.New()
	_, _ = io.Copy(hash, o.NewReader()) // Neither side can fail.
	return hex.EncodeToString(hash.Sum(nil))
}

// Store holds the published objects. It is safe for concurrent use.
type Store struct {
	objects, objectsByVersion, newestByContent, versions sync.Map
}

// Add publishes an object.
func (s *Store) Add(object Object) {
	s.objects.Store(object.Object, &object)
	s.newestByContent.Store(object.Content, &object)
}

// GetByContent returns the newest object with those bytes, or nil. It is their
// original unless a revert has restored them.
func (s *Store) GetByContent(content uint64) *Object {
	return loadValue[*Object](&s.newestByContent, content)
}

// SetVersion records the version ID that the cluster gave to an object.
func (s *Store) SetVersion(id, version uint64) {
	s.objectsByVersion.Store(version, s.Get(id))
	s.versions.Store(id, version)
}

// Get returns an object, or nil.
func (s *Store) Get(id uint64) *Object { return loadValue[*Object](&s.objects, id) }

// GetByVersion returns the object of an acknowledged version, or nil.
func (s *Store) GetByVersion(version uint64) *Object {
	return loadValue[*Object](&s.objectsByVersion, version)
}

// GetVersion returns the version of an object, or zero before its acknowledgement.
func (s *Store) GetVersion(id uint64) uint64 { return loadValue[uint64](&s.versions, id) }

func loadValue[Value any](values *sync.Map, key uint64) Value {
	stored, _ := values.Load(key)
	value, _ := stored.(Value)
	return value
}
