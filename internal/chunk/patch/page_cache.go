package patch

import (
	"bytes"
	"cmp"
)

const (
	// The encoder mostly follows long matches. The estimate of a rewrite reads a page for
	// each false anchor, and compares a few bytes of it.
	encoderPageSize  = 16 << 10
	estimatePageSize = 1 << 10
	cachedPageCount  = 64
	// comparisonSize is the number of bytes that one vectorized comparison covers.
	comparisonSize = 64
)

// filePosition is an offset in one of the indexed files.
type filePosition struct {
	fileIndex int
	offset    int64
}

func (p filePosition) addOffset(distance int) filePosition {
	return filePosition{p.fileIndex, p.offset + int64(distance)}
}

// pageCache is a direct-mapped cache through which a matcher compares bytes with files.
type pageCache struct {
	files    []File
	pageSize int64
	pages    [cachedPageCount]struct {
		start filePosition
		data  []byte
	}
	// err is the first read error. Results are undefined once it is set.
	err error
}

// splitPage returns the bytes of position's page before position, and those from it on.
func (c *pageCache) splitPage(position filePosition) (before, after []byte) {
	file := c.files[position.fileIndex]
	if position.offset < 0 || position.offset >= file.Size() {
		return nil, nil
	}
	offsetInPage := int(position.offset % c.pageSize)
	start := position.addOffset(-offsetInPage)
	page := &c.pages[position.offset/c.pageSize%cachedPageCount]
	if page.data == nil {
		page.data = make([]byte, 0, c.pageSize)
	}
	if len(page.data) == 0 || page.start != start {
		page.start, page.data = start, page.data[:min(c.pageSize, file.Size()-start.offset)]
		c.err = cmp.Or(c.err, readFullAt(file, page.data, start.offset))
	}
	return page.data[:offsetInPage], page.data[offsetInPage:]
}

// readBytes fills buffer from position on, and returns the part that the file has.
func (c *pageCache) readBytes(buffer []byte, position filePosition) []byte {
	length := 0
	for length < len(buffer) {
		_, page := c.splitPage(position.addOffset(length))
		if len(page) == 0 {
			break
		}
		length += copy(buffer[length:], page)
	}
	return buffer[:length]
}

// matchForward returns the length of the prefix of data that the file has at position.
func (c *pageCache) matchForward(data []byte, position filePosition) int {
	length := 0
	for {
		_, page := c.splitPage(position.addOffset(length))
		count := countCommonPrefix(data[length:], page)
		length += count
		if count == 0 || count < len(page) {
			return length
		}
	}
}

// matchBackward returns the length of the suffix of data that the file has before position.
func (c *pageCache) matchBackward(data []byte, position filePosition) int {
	length := 0
	for length < len(data) && int64(length) < position.offset {
		before, _ := c.splitPage(position.addOffset(-length - 1))
		page := before[:len(before)+1]
		count := countCommonSuffix(data[:len(data)-length], page)
		length += count
		if count < len(page) {
			break
		}
	}
	return length
}

func countCommonPrefix(a, b []byte) int {
	count, limit := 0, min(len(a), len(b))
	for count+comparisonSize <= limit && bytes.Equal(a[count:][:comparisonSize], b[count:][:comparisonSize]) {
		count += comparisonSize
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

func countCommonSuffix(a, b []byte) int {
	count, limit := 0, min(len(a), len(b))
	for count < limit && a[len(a)-1-count] == b[len(b)-1-count] {
		count++
	}
	return count
}
