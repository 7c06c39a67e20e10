// Package prefetch asks the processor to load memory into its cache ahead of use,
// so that cache misses overlap (journal/simulator.md).
//
// A prefetch instruction never faults and has no visible effect. An address may
// therefore be nil or outdated, and does not keep its object from the garbage collector.
package prefetch

import "unsafe"

const (
	lineSize     = 64
	maxLineCount = lineSize - 1
)

// Range is the address of a cache line, plus a number of lines in its low bits.
// The zero value is empty.
type Range uintptr

func newRange(start unsafe.Pointer, size uintptr) Range {
	address := uintptr(start)
	if address == 0 || size == 0 {
		return 0
	}
	offset := address % lineSize
	return Range(address - offset + min((offset+size+lineSize-1)/lineSize, maxLineCount))
}

// LocateValue returns the range of *value, up to 63 cache lines.
func LocateValue[T any](value *T) Range {
	return newRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// LocateSlice returns the range of the slice's capacity, up to 63 cache lines.
func LocateSlice[T any](slice []T) Range {
	return newRange(unsafe.Pointer(unsafe.SliceData(slice)), uintptr(cap(slice))*unsafe.Sizeof(slice[0]))
}

// LocateString returns the range of the string's bytes, up to 63 cache lines.
func LocateString(text string) Range {
	return newRange(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
}
