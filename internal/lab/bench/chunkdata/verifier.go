package chunkdata

import (
	"bytes"
	"fmt"
	"strconv"
)

// prefixSize is the part of a row that is sure to contain its object ID.
const prefixSize = 64

// Verifier compares a streamed answer with the rows [from, to) of the objects
// that it names. For each chunk it finds the oldest object that has exactly the
// received rows. Whether those are the right objects, and cover the range, is
// left to the checker.
type Verifier struct {
	store *Store
	// next is the key at which the next chunk continues.
	next, to int64
	// The answer has the rows [firstRow, endRow) of current, and has reached row.
	current               *Object
	firstRow, row, endRow int64
	// prefix collects the start of a row. Once it is verified, expected is the rest of that row.
	prefix, expected []byte
	scratch          rowBuffer
	objects          []int64
	mismatch         error
}

// Reset starts the verification of an answer.
func (v *Verifier) Reset(store *Store, from, to int64) {
	*v = Verifier{store: store, next: from, to: to, prefix: v.prefix[:0], objects: v.objects[:0]}
}

// Add verifies the next bytes, and returns the first mismatch so far.
func (v *Verifier) Add(data []byte) error {
	for len(data) > 0 && v.mismatch == nil {
		if len(v.expected) > 0 {
			data = v.compareRow(data)
			continue
		}
		count := min(len(data), prefixSize-len(v.prefix))
		v.prefix, data = append(v.prefix, data[:count]...), data[count:]
		if len(v.prefix) == prefixSize {
			v.startRow()
		}
	}
	return v.mismatch
}

func (v *Verifier) startRow() {
	isExpected := v.row < v.endRow || v.startChunk()
	if isExpected && !v.matchPrefix() {
		isExpected = v.switchToEdit() && v.matchPrefix()
	}
	if !isExpected {
		v.mismatch = fmt.Errorf("unexpected row %q at key %d", v.prefix, v.GetPosition())
	}
	v.prefix = v.prefix[:0]
}

// matchPrefix generates the row that current has at this position.
func (v *Verifier) matchPrefix() (isEqual bool) {
	v.expected, isEqual = bytes.CutPrefix(v.current.appendRow(v.scratch[:0], v.row), v.prefix)
	return isEqual
}

// findNamedObject returns the object that the row's prefix names, or nil.
func (v *Verifier) findNamedObject() *Object {
	_, rest, _ := bytes.Cut(v.prefix, []byte(objectField))
	digits, _, _ := bytes.Cut(rest, []byte(","))
	id, _ := strconv.ParseUint(string(digits), 10, 64)
	return v.store.Get(id)
}

// startChunk returns false unless the named object has rows in the rest of the range.
func (v *Verifier) startChunk() bool {
	object := v.findNamedObject()
	if object == nil || object.FindOffset(v.next) >= object.FindOffset(v.to) {
		return false
	}
	v.firstRow, v.endRow = object.FindOffset(v.next)/RowSize, object.FindOffset(v.to)/RowSize
	v.current, v.row = object, v.firstRow
	v.next, v.objects = object.End, append(v.objects, int64(object.Object))
	return true
}

// switchToEdit returns false unless the named object has the rows verified so far too.
func (v *Verifier) switchToEdit() bool {
	edit := v.findNamedObject()
	if edit == nil || edit.findLastWriter(v.firstRow, v.row) != v.current {
		return false
	}
	v.current, v.objects[len(v.objects)-1] = edit, int64(edit.Object)
	return true
}

// compareRow consumes bytes of the current row and returns the rest of data.
func (v *Verifier) compareRow(data []byte) []byte {
	count := min(len(data), len(v.expected))
	if !bytes.Equal(data[:count], v.expected[:count]) {
		v.mismatch = fmt.Errorf("row %d of object %d differs", v.row, v.current.Object)
	}
	v.expected = v.expected[count:]
	if len(v.expected) == 0 {
		v.row++
	}
	return data[count:]
}

// Finish returns the first mismatch of an answer that ended without an error.
func (v *Verifier) Finish() error {
	if v.mismatch == nil && (v.row < v.endRow || len(v.prefix) > 0) {
		v.mismatch = fmt.Errorf("the answer ends without an error at key %d", v.GetPosition())
	}
	return v.mismatch
}

// GetPosition returns the key of the first row that is not yet verified.
func (v *Verifier) GetPosition() int64 {
	if v.row == v.endRow {
		return min(v.next, v.to)
	}
	return v.current.GetKey(v.row)
}

// GetObjects returns the IDs of the objects read, in order. Reset overwrites them.
func (v *Verifier) GetObjects() []int64 { return v.objects }
