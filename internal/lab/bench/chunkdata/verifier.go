package chunkdata

import (
	"bytes"
	"fmt"
	"strconv"
)

// prefixSize is the part of a row that is sure to contain its object ID.
const prefixSize = 64

// Verifier compares a streamed answer with the rows [from, to) of the objects
// that it names. Whether those are the right objects, and cover the range, is
// left to the checker.
type Verifier struct {
	store *Store
	// next is the key at which the next object continues.
	next, to int64
	// The bytes [offset, end) of current are still expected.
	current     *Object
	offset, end int64
	prefix      []byte
	expected    [4096]byte
	objects     []int64
	mismatch    error
}

// Reset starts the verification of an answer.
func (v *Verifier) Reset(store *Store, from, to int64) {
	v.store, v.next, v.to = store, from, to
	v.current, v.offset, v.end, v.mismatch = nil, 0, 0, nil
	v.prefix, v.objects = v.prefix[:0], v.objects[:0]
}

// Add verifies the next bytes, and returns the first mismatch so far.
func (v *Verifier) Add(data []byte) error {
	for len(data) > 0 && v.mismatch == nil {
		if v.offset < v.end {
			data = v.compare(data)
			continue
		}
		count := min(len(data), prefixSize-len(v.prefix))
		v.prefix, data = append(v.prefix, data[:count]...), data[count:]
		if len(v.prefix) == prefixSize {
			v.startObject()
		}
	}
	return v.mismatch
}

func (v *Verifier) startObject() {
	_, rest, _ := bytes.Cut(v.prefix, []byte(objectField))
	digits, _, _ := bytes.Cut(rest, []byte(","))
	id, _ := strconv.ParseUint(string(digits), 10, 64)
	object := v.store.Get(id)
	if object == nil || object.FindOffset(v.next) >= object.FindOffset(v.to) {
		v.mismatch = fmt.Errorf("unexpected row %q at key %d", v.prefix, v.next)
		return
	}
	v.current, v.offset, v.end = object, object.FindOffset(v.next), object.FindOffset(v.to)
	v.next, v.objects = object.End, append(v.objects, int64(id))
	v.compare(v.prefix)
	v.prefix = v.prefix[:0]
}

// compare consumes bytes of the current object and returns the rest of data.
func (v *Verifier) compare(data []byte) []byte {
	expected := v.expected[:min(int64(len(data)), int64(len(v.expected)), v.end-v.offset)]
	_, _ = v.current.ReadAt(expected, v.offset) // The range is within the object.
	if !bytes.HasPrefix(data, expected) {
		v.mismatch = fmt.Errorf("the %d bytes at offset %d of object %d differ", len(expected), v.offset, v.current.Object)
	}
	v.offset += int64(len(expected))
	return data[len(expected):]
}

// Finish returns the first mismatch of an answer that ended without an error.
func (v *Verifier) Finish() error {
	if v.mismatch == nil && (v.offset < v.end || len(v.prefix) > 0) {
		v.mismatch = fmt.Errorf("the answer ends without an error at key %d", v.GetPosition())
	}
	return v.mismatch
}

// GetPosition returns the key of the first row that is not yet verified.
func (v *Verifier) GetPosition() int64 {
	if v.offset == v.end {
		return min(v.next, v.to)
	}
	return v.current.GetKey(v.offset / RowSize)
}

// GetObjects returns the IDs of the objects read, in order. Reset overwrites them.
func (v *Verifier) GetObjects() []int64 { return v.objects }
