package scan

import (
	"bytes"
	"io"
	"math"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

// This file divides JSON Lines into tasks, and reads their lines.

const (
	lineBlockSize = 256 << 10
	// probeSize is the first read for a line at a known offset.
	probeSize = 16 << 10
	// streamMemory covers a stream of Source.OpenRows.
	streamMemory = 256 << 10
)

// segmentSize is the number of bytes of one task. Tests lower it.
var segmentSize int64 = 2 << 20

func planJSONLines(j *job, source Source) (tasks []task, err error) {
	from, to := j.getKeyRange()
	if source.OpenRows != nil {
		// The unsigned differences cannot overflow. The estimate assumes that the bytes are spread evenly over the keys.
		keyCount := uint64(to - from)
		size := float64(keyCount) / float64(uint64(j.chunk.End-j.chunk.Start)) * float64(source.File.Size())
		step := (keyCount-1)/(uint64(size)/uint64(segmentSize)+1) + 1
		for start := from; start < to; {
			segmentStart, segmentEnd := start, start+int64(min(step, uint64(to-start)))
			tasks = append(tasks, func(j *job) error {
				return scanRowStream(j, source, segmentStart, segmentEnd, min(int64(size), segmentSize))
			})
			start = segmentEnd
		}
		return tasks, nil
	}
	start, end := int64(0), source.File.Size()
	if from > j.chunk.Start {
		if start, _, err = searchKey(j, source.File, from, span{start, end}); err != nil {
			return nil, err
		}
	}
	if to < j.chunk.End {
		if _, end, err = searchKey(j, source.File, to, span{start, end}); err != nil {
			return nil, err
		}
	}
	for _, segment := range listSegments(span{start, end}) {
		tasks = append(tasks, func(j *job) error { return scanSegment(j, source.File, segment.start, segment.end) })
	}
	return tasks, nil
}

// searchKey bisects some bytes of the file. Rows that start before low have lower keys than key, and those
// from high on do not.
func searchKey(j *job, file *io.SectionReader, key int64, bytes span) (low, high int64, err error) {
	precision := int64(lineBlockSize)
	if j.scan.isLocal {
		precision = probeSize
	}
	for low, high = bytes.start, bytes.end; high-low > min(segmentSize, precision) && err == nil; {
		middle, isLower := low+(high-low)/2, false
		err = readLines(j, file, middle, high, probeSize, func(row []byte) (bool, error) {
			rowKey, isRow := rows.ReadKey(row, j.scan.KeyField)
			if !isRow {
				return false, newInvalidRowError(row)
			}
			isLower = rowKey < key
			return false, nil
		})
		if isLower {
			low = middle
		} else {
			high = middle
		}
	}
	return low, high, err
}

func scanSegment(j *job, file *io.SectionReader, start, end int64) error {
	readSize := end - start + probeSize
	if err := j.reserveInOrder(int(2*readSize) + batchSize); err != nil {
		return err
	}
	return filterRows(j, func(visit rowVisitor) error { return readLines(j, file, start, end, readSize, visit) })
}

func scanRowStream(j *job, source Source, from, to, estimatedSize int64) error {
	if err := j.reserveInOrder(streamMemory + lineBlockSize + batchSize); err != nil {
		return err
	}
	j.releaseProcessor()
	if err := j.startRead(estimatedSize); err != nil {
		return err
	}
	var readTime time.Duration
	defer func() { j.finishRead(estimatedSize, readTime) }()
	if err := j.acquireProcessor(); err != nil {
		return err
	}
	addReadTime := func(startedAt time.Time) { readTime += time.Since(startedAt) }
	var stream io.ReadCloser
	err := j.runBlocking(func() (err error) {
		defer addReadTime(time.Now())
		stream, err = source.OpenRows(memorybudget.WithAccount(j.scan.ctx, j), from, to)
		return err
	})
	if stream != nil {
		defer stream.Close()
	}
	if err != nil {
		return err
	}
	read := func(buffer []byte) (count int, isEnd bool, err error) {
		err = j.runBlocking(func() (err error) {
			defer addReadTime(time.Now())
			count, err = stream.Read(buffer)
			if isEnd = err == io.EOF; isEnd { // A wrapped EOF is a broken connection.
				return nil
			}
			return err
		})
		return count, isEnd, err
	}
	return filterRows(j, func(visit rowVisitor) error {
		return splitLines(j, lineBlockSize, read, func(line []byte) (bool, error) { return visit(rows.TrimLine(line, false)) })
	})
}

// rowVisitor takes a line, and reports whether to continue.
type rowVisitor func(line []byte) (bool, error)

// readLines visits the rows whose lines start at an offset in [start, end), without their white space.
func readLines(j *job, file *io.SectionReader, start, end, firstReadSize int64, visit rowVisitor) error {
	// The byte before start shows whether a line starts there.
	readOffset := max(start-1, 0)
	lineOffset, readSize := readOffset, firstReadSize
	read := func(buffer []byte) (int, bool, error) {
		buffer = buffer[:min(int64(len(buffer)), readSize, file.Size()-readOffset)]
		err := j.readRanges(file, byteRead{buffer, readOffset})
		readOffset += int64(len(buffer))
		readSize = max(probeSize, readOffset-lineOffset)
		return len(buffer), readOffset == file.Size(), err
	}
	return splitLines(j, firstReadSize, read, func(line []byte) (bool, error) {
		offset := lineOffset
		lineOffset += int64(len(line))
		if row := rows.TrimLine(line, offset == 0); offset >= start && len(row) > 0 {
			if continues, err := visit(row); !continues || err != nil {
				return false, err
			}
		}
		return lineOffset < end, nil
	})
}

// splitLines visits each line with its line feed, which the last one may lack.
func splitLines(j *job, bufferSize int64, read func([]byte) (count int, isEnd bool, _ error), visit rowVisitor) error {
	buffer, err := j.allocateBytes(bufferSize)
	if err != nil {
		return err
	}
	defer func() { j.freeBytes(buffer) }()
	for length, isEnd := 0, false; !isEnd; {
		if length == len(buffer) {
			if length > rows.MaxLineSize {
				return newError(ErrUnsupported, "a line exceeds the limit of %d MiB", rows.MaxLineSize>>20)
			}
			larger, err := j.allocateBytes(2 * int64(length))
			if err != nil {
				return err
			}
			copy(larger, buffer)
			j.freeBytes(buffer)
			buffer = larger
		}
		var count int
		if count, isEnd, err = read(buffer[length:]); err != nil {
			return err
		}
		completeLength := length + count
		if !isEnd {
			if completeLength = bytes.LastIndexByte(buffer[length:length+count], '\n') + 1; completeLength > 0 {
				completeLength += length
			}
		}
		for line := range bytes.Lines(buffer[:completeLength]) {
			if continues, err := visit(line); !continues || err != nil {
				return err
			}
		}
		if length += count; completeLength > 0 {
			length = copy(buffer, buffer[completeLength:length])
		}
	}
	return nil
}

// filterRows sends the selected rows among those that readRows visits.
func filterRows(j *job, readRows func(rowVisitor) error) error {
	matcher, err := j.scan.jsonFilter.newMatcher(j)
	if err != nil {
		return err
	}
	output, unyieldedSize := &batch{}, 0
	err = readRows(func(row []byte) (_ bool, err error) {
		if err = matcher.addRow(output, row); err == nil && len(output.data) >= batchSize {
			err = j.sendBatch(output, math.MaxInt64)
		}
		if unyieldedSize += len(row); err == nil && unyieldedSize >= lineBlockSize {
			unyieldedSize, err = 0, j.yieldProcessor()
		}
		return true, err
	})
	if err != nil {
		return err
	}
	return j.sendBatch(output, math.MaxInt64)
}

func newInvalidRowError(row []byte) error {
	return newError(ErrUnsupported, "the line %.60q is no JSON object with an integer key", row)
}
