package objectcheck

import (
	"io"
	"slices"
)

const (
	// tailSize holds the footer of most Parquet files, and the directory of a ZIP file.
	tailSize = 64 << 10
	// maxCachedBytes and maxCachedRanges limit one rangeCache.
	maxCachedBytes, maxCachedRanges = 1 << 20, 512
	// A read fetches readAheadSize bytes after minSequentialReads that each start within maxReadGap
	// of the previous one's end, as the key columns of small row groups do.
	readAheadSize, maxReadGap, minSequentialReads = 1 << 20, 128 << 10, 4
)

// rangeCache spares the validation, the schema and the row count of one object the same requests. It is not safe for concurrent use.
type rangeCache struct {
	source    io.ReaderAt
	size      int64
	ranges    []cachedRange
	byteCount int64
	// window has the last read-ahead.
	window              cachedRange
	previousEnd         int64
	sequentialReadCount int
}

type cachedRange struct {
	offset int64
	data   []byte
}

func (r cachedRange) containsRange(start, end int64) bool {
	return r.offset <= start && end <= r.offset+int64(len(r.data))
}

func newRangeCache(source io.ReaderAt, size int64) *rangeCache {
	return &rangeCache{source: source, size: size}
}

// ReadAt requires a range inside the object, as io.SectionReader passes.
func (c *rangeCache) ReadAt(buffer []byte, offset int64) (int, error) {
	start, end := offset, offset+int64(len(buffer))
	if gap := start - c.previousEnd; gap >= 0 && gap <= maxReadGap {
		c.sequentialReadCount++
	} else {
		c.sequentialReadCount = 0
	}
	c.previousEnd = end
	index := slices.IndexFunc(c.ranges, func(cached cachedRange) bool { return cached.containsRange(start, end) })
	if index >= 0 {
		return copy(buffer, c.ranges[index].data[offset-c.ranges[index].offset:]), nil
	}
	if !c.window.containsRange(start, end) && c.sequentialReadCount >= minSequentialReads && len(buffer) < readAheadSize {
		data := make([]byte, min(readAheadSize, c.size-start))
		if _, err := c.source.ReadAt(data, start); err != nil {
			return 0, err
		}
		c.window = cachedRange{start, data}
	}
	if c.window.containsRange(start, end) {
		return copy(buffer, c.window.data[offset-c.window.offset:]), nil
	}
	if tailStart := max(c.size-tailSize, 0); start >= tailStart {
		start, end = tailStart, c.size
	}
	if c.byteCount+end-start > maxCachedBytes || len(c.ranges) == maxCachedRanges {
		return c.source.ReadAt(buffer, offset)
	}
	data := make([]byte, end-start)
	if _, err := c.source.ReadAt(data, start); err != nil {
		return 0, err
	}
	c.ranges, c.byteCount = append(c.ranges, cachedRange{start, data}), c.byteCount+end-start
	return copy(buffer, data[offset-start:]), nil
}
