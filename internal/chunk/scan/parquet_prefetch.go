package scan

import (
	"slices"
	"time"

	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// This file reads the next windows of a distant column while the current one is decoded. Without that, a row
// group whose output is too long to run ahead waits one round trip for each window of each column.

// prefetch is a read in the background. err is valid once done is closed.
type prefetch struct {
	byteRead
	done chan struct{}
	err  error
}

// maxPrefetchCount windows of a column are read ahead. With one, a fast decoder may still wait.
const maxPrefetchCount = 2

// startPrefetch adds one, if a selected row is expected after the bytes requested so far, and memory is free.
func (c *columnReader) startPrefetch() {
	j, offset := c.job, c.windowOffset+int64(len(c.window))
	if count := len(c.prefetches); count > 0 {
		offset = c.prefetches[count-1].offset + int64(len(c.prefetches[count-1].buffer))
	}
	index := findSpan(c.needed, offset)
	if j.scan.isLocal || len(c.prefetches) == maxPrefetchCount || len(c.selected) == 0 || index == len(c.needed) {
		return
	}
	readFraction := float64(offset-c.extent.start) / float64(c.extent.end-c.extent.start)
	if c.needed[index].start > offset || readFraction*float64(c.rowCount) > float64(c.selected[len(c.selected)-1].end) {
		return
	}
	length := min(c.windowSize, c.needed[index].end-offset)
	buffer := j.tryAllocateBytes(int(length))
	if buffer == nil {
		return
	}
	next := &prefetch{byteRead: byteRead{buffer, offset}, done: make(chan struct{})}
	c.prefetches = append(c.prefetches, next)
	j.prefetches.Go(func() {
		defer close(next.done)
		if next.err = j.startRead(length); next.err == nil {
			startedAt := time.Now()
			next.err = next.fillBuffer(c.file)
			j.finishRead(length, time.Since(startedAt))
		}
	})
}

// takePrefetch moves the window to offset, and appends the first prefetch, unless those are of no use there.
func (c *columnReader) takePrefetch(offset int64) error {
	next := c.prefetches[0]
	c.prefetches = slices.Delete(c.prefetches, 0, 1)
	if err := c.job.runBlocking(func() error { <-next.done; return next.err }); err != nil {
		return err
	}
	buffered := c.getBuffered(offset)
	switch {
	case offset >= next.offset:
		c.job.freeBytes(c.window)
		c.window, c.windowOffset = next.buffer, next.offset
		return nil
	case offset+int64(len(buffered)) == next.offset:
		window, err := c.job.allocateBytes(int64(len(buffered) + len(next.buffer)))
		if err != nil {
			return err
		}
		copy(window[copy(window, buffered):], next.buffer)
		c.job.freeBytes(c.window)
		c.window, c.windowOffset = window, offset
	}
	c.job.freeBytes(next.buffer)
	return nil
}

// awaitPrefetches precedes the reuse of the job's buffers.
func (j *job) awaitPrefetches() error {
	return j.runBlocking(func() error { j.prefetches.Wait(); return nil })
}

// minAsyncPageSize is worth a goroutine.
const minAsyncPageSize = 128 << 10

// startDecompression decompresses the next page on another processor, if the window has it and the output needs it.
// A row group with a long output cannot run beside the next one, and would otherwise use only one processor.
func (c *cursor) startDecompression() {
	column, j := c.column, c.column.job
	if j.scan.isLocal || !column.isLastUse || !column.hasOneLongSelection() ||
		c.nextRow+int64(c.entryCount) >= column.selected[0].end {
		return
	}
	var header parquet.PageHeader
	data := column.getBuffered(c.offset)
	headerSize, err := format.DecodeThrift(data, &header)
	storedSize, size := int(header.CompressedPageSize), int(header.UncompressedPageSize)
	if err != nil || header.Type != parquet.DataPage || size < minAsyncPageSize || size > maxKeptSize ||
		storedSize < 0 || storedSize > len(data)-headerSize {
		return
	}
	buffer := j.tryAllocateBytes(size)
	if buffer == nil {
		return
	}
	pageEnd, done := c.offset+int64(headerSize+storedSize), make(chan bool, 1)
	j.prefetches.Go(func() {
		// After any failure, the cursor decompresses the page itself, and reports that.
		defer close(done)
		defer func() { _ = recover() }()
		s := j.scan
		_ = s.Processors.RunInTurn(s.ctx, s.Client, false, func() error {
			startedAt := time.Now()
			page, err := format.DecompressPage(buffer, data[headerSize:][:storedSize], column.metadata.MetaData.Codec)
			s.cpuTime.Add(int64(min(time.Since(startedAt), maxSliceCharge)))
			done <- err == nil && len(page) == size
			return nil
		})
	})
	c.awaitDecompression = func() error {
		if c.awaitDecompression = nil; len(done) == 0 {
			j.releaseProcessor()
		}
		if <-done {
			column.keptPages = map[int64][]byte{pageEnd: buffer}
		} else {
			j.freeBytes(buffer)
		}
		if j.sliceStart.IsZero() {
			return j.acquireProcessor()
		}
		return nil
	}
}

// tryAllocateBytes returns nil if allocateBytes might wait or approach the job's limit.
func (j *job) tryAllocateBytes(length int) []byte {
	// A buffer is rounded up to a power of two.
	maxCapacity := 2*length + 1<<minPooledBits
	if j.usedBytes > MaxJobMemory/2 || !j.TryResizeBuffer(0, maxCapacity) {
		return nil
	}
	j.usedBytes -= maxCapacity
	buffer, _ := j.allocateBytes(int64(length)) // Its memory is reserved.
	return buffer
}
