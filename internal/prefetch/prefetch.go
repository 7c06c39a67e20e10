// Package prefetch loads memory into the processor's cache ahead of use. Its loads
// do not depend on each other, so their cache misses overlap (journal/simulator.md).
package prefetch

import "unsafe"

const (
	lineSize = 64
	// maxRangeSize bounds what LoadRanges reads of a long range.
	maxRangeSize = 32 * lineSize
)

// Range is a read-only view of an object's bytes. The zero value is empty.
type Range struct{ bytes string }

// LocateValue returns the range of *value, which is empty for nil.
func LocateValue[T any](value *T) Range {
	if value == nil {
		return Range{}
	}
	return Range{unsafe.String((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))}
}

// LocateSlice returns the range of the slice's capacity.
func LocateSlice[T any](slice []T) Range {
	return Range{unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(slice))), uintptr(cap(slice))*unsafe.Sizeof(slice[0]))}
}

// LocateString returns the range of the string's bytes.
func LocateString(text string) Range { return Range{text} }

// LoadRanges reads a byte of each cache line of the ranges. Callers ignore the result,
// which only keeps the compiler from removing the loads, so a concurrent write is harmless.
//
//go:noinline
//go:norace
func LoadRanges(ranges ...Range) (sum byte) {
	for _, current := range ranges {
		if size := min(len(current.bytes), maxRangeSize); size > 0 {
			sum += current.bytes[size-1]
			for offset := 0; offset < size; offset += lineSize {
				sum += current.bytes[offset]
			}
		}
	}
	return sum
}
