package format

import (
	"bufio"
	"errors"
	"io"
	"math"
	"runtime"
	"sync"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxPartCount makes the validation of short rows as fast as their SHA-256.
	maxPartCount = 8
	minPartSize  = 1 << 20
)

// Validate applies the checks of a Validator to the first chunk.Size bytes of object. It
// checks declared JSON Lines on several cores, and may then omit Result.Index.
func Validate(object io.ReaderAt, chunk *pb.ChunkSpec, keyField string) (Result, error) {
	partCount := min(int64(runtime.GOMAXPROCS(0)), maxPartCount, chunk.GetSize()/minPartSize)
	if chunk.GetFormat() == JSONLines && partCount > 1 && hasValidRows(object, chunk, keyField, partCount) {
		return Result{Format: JSONLines}, nil
	}
	// Only a sequential pass knows the number of an invalid line.
	validator := NewValidator(chunk, keyField)
	if _, err := io.Copy(validator, io.NewSectionReader(object, 0, chunk.GetSize())); err != nil {
		return Result{}, err
	}
	return validator.Finish(object)
}

// hasValidRows reports whether object is valid JSON Lines with at least one row.
func hasValidRows(object io.ReaderAt, chunk *pb.ChunkSpec, keyField string, partCount int64) bool {
	size := chunk.GetSize()
	indexes, failures := make([]*rows.Index, partCount), make([]error, partCount)
	var group sync.WaitGroup
	var start int64
	for number := range partCount {
		end, err := findLineEnd(object, (number+1)*size/partCount, size)
		if err != nil {
			failures[number] = err
			break
		}
		part := io.NewSectionReader(object, start, end-start)
		group.Go(func() { indexes[number], failures[number] = rows.Validate(part, chunk, keyField) })
		// The next part repeats the line feed, so that it accepts no byte order mark.
		start = end
		if end < size {
			start--
		}
	}
	group.Wait()
	return errors.Join(failures...) == nil && hasSortedRows(indexes)
}

// findLineEnd returns the offset after the first line feed from offset on, or size.
func findLineEnd(object io.ReaderAt, offset, size int64) (int64, error) {
	reader := bufio.NewReader(io.NewSectionReader(object, offset, size-offset))
	for ; offset < size; offset++ {
		character, err := reader.ReadByte()
		if err != nil || character == '\n' {
			return offset + 1, err
		}
	}
	return size, nil
}

// hasSortedRows reports whether consecutive parts have a row, and are in key order.
func hasSortedRows(indexes []*rows.Index) bool {
	lastKey, hasRows := int64(math.MinInt64), false
	for _, index := range indexes {
		if index.RowCount == 0 {
			continue
		}
		if index.Entries[0].Key < lastKey {
			return false
		}
		lastKey, hasRows = index.LastKey, true
	}
	return hasRows
}
