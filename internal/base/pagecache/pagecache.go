// Package pagecache reads the pages of a file that are in memory, without waiting for its disk.
//
// An ordinary read wakes the runtime's monitor thread, and a raw one stalls the process if the file
// system blocks. A resident page of a mapping needs neither (journal/cached-reads.md). Only a page that is
// evicted between the check and the copy is read from the disk, as a page of the program itself can be.
package pagecache

import (
	"errors"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// ErrNotCached means that the caller must use an ordinary read.
var ErrNotCached = errors.New("the bytes are not in the page cache")

// One page table, of pageTableSize bytes, maps pageTableSpan bytes.
const pageTableSize, pageTableSpan = 4 << 10, 2 << 20

// Mapping is safe for concurrent reads. A nil Mapping has no cached page.
type Mapping struct {
	data    []byte
	cleanup runtime.Cleanup
	// hasPageTable has an element for each pageTableSpan, of which pageTableCount are set.
	hasPageTable   []atomic.Bool
	pageTableCount atomic.Int64
}

func newMapping(data []byte) *Mapping {
	m := &Mapping{data: data, hasPageTable: make([]atomic.Bool, len(data)/pageTableSpan+1)}
	m.cleanup = runtime.AddCleanup(m, unmapBytes, data)
	return m
}

func unmapBytes(data []byte) { _ = unix.Munmap(data) } // It fails only for invalid arguments.

// ReadAt fills destination, or fails with ErrNotCached.
func (m *Mapping) ReadAt(destination []byte, offset int64) (count int, err error) {
	if m == nil || offset < 0 || int64(len(destination)) > int64(len(m.data))-offset || !m.isResident(int(offset), len(destination)) {
		return 0, ErrNotCached
	}
	// A truncation after the check causes SIGBUS.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if hasPageTable := &m.hasPageTable[offset/pageTableSpan]; !hasPageTable.Load() && !hasPageTable.Swap(true) {
			m.pageTableCount.Add(1)
		}
		if recover() != nil {
			count, err = 0, ErrNotCached
		}
	}()
	return copy(destination, m.data[offset:]), nil
}

// GetMemorySize estimates the kernel's page tables for the reads so far.
func (m *Mapping) GetMemorySize() int {
	if m == nil {
		return 0
	}
	return int(m.pageTableCount.Load()) * pageTableSize
}

// Close must not be concurrent with a read.
func (m *Mapping) Close() {
	if m != nil && m.data != nil {
		m.cleanup.Stop()
		unmapBytes(m.data)
		m.data = nil
	}
}
