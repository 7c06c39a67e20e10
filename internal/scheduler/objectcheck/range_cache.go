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
)

// rangeCache spares the validation, the schema and the row count of one object the same requests. It is not safe for concurrent use.
type rangeCache struct {
	source    io.ReaderAt
	size      int64
	ranges    []cachedRange
	byteCount int64
}

type cachedRange struct {
	offset int64
	data   []byte
}

func newRangeCache(source io.ReaderAt, size int64) *rangeCache {
	return &rangeCache{source: source, size: size}
}

// ReadAt requires a range inside the object, as io.SectionReader passes.
func (c *rangeCache) ReadAt(buffer []byte, offset int64) (int, error) {
	start, end := offset, offset+int64(len(buffer))
	index := slices.IndexFunc(c.ranges, func(cached cachedRange) bool {
		return cached.offset <= start && end <= cached.offset+int64(len(cached.data))
	})
	if index >= 0 {
		return copy(buffer, c.ranges[index].data[offset-c.ranges[index].offset:]), nil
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
