package format

import (
	"bytes"
	"io"
	"math"

	"golang.org/x/sync/errgroup"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file counts the rows of JSON Lines, which have no footer.

const (
	// A sample has sampleCount evenly spaced ranges of sampleSize bytes.
	sampleCount, sampleSize = 64, 64 << 10
	// standardErrorCount is the distance of each of RowBounds from the estimate.
	standardErrorCount = 4
	// maxConcurrentSampleReads applies to one table.
	maxConcurrentSampleReads = 16
	// countBlockSize is the largest read of an exact count, which may be a request to an origin.
	countBlockSize = 4 << 20
)

// RowBounds encloses the number of rows of a table. Min equals Max for an exact count.
type RowBounds struct{ Min, Max int64 }

// CountJSONRows returns the rows of each JSON Lines table of a chunk, by Table.GetFileName. With
// allowsSample, it reads only sampleCount ranges of a larger table, concurrently.
func CountJSONRows(file *io.SectionReader, format pb.ChunkFormat, allowsSample bool) (map[string]RowBounds, error) {
	tables, err := listTablesOfFormat(file, format)
	if err != nil {
		return nil, err
	}
	counts := map[string]RowBounds{}
	for _, table := range tables {
		if table.Format != JSONLines {
			continue
		}
		count := countAllRows
		if allowsSample && table.Size > sampleCount*sampleSize {
			count = estimateRows
		}
		if counts[table.GetFileName()], err = count(table.Open(file)); err != nil {
			return nil, err
		}
	}
	return counts, nil
}

func countAllRows(table *io.SectionReader) (RowBounds, error) {
	var counter rowCounter
	_, err := io.CopyBuffer(&counter, table, make([]byte, min(table.Size()+1, countBlockSize)))
	counter.endLine()
	return RowBounds{counter.rowCount, counter.rowCount}, err
}

func estimateRows(table *io.SectionReader) (RowBounds, error) {
	var counters [sampleCount]rowCounter
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentSampleReads)
	for index := range counters {
		reads.Go(func() error {
			sample := io.NewSectionReader(table, (table.Size()-sampleSize)*int64(index)/(sampleCount-1), sampleSize)
			_, err := io.CopyBuffer(&counters[index], sample, make([]byte, sampleSize))
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return RowBounds{}, err
	}
	var mean, variance float64
	for _, counter := range counters {
		mean += float64(counter.rowCount) / sampleCount
	}
	for _, counter := range counters {
		variance += math.Pow(float64(counter.rowCount)-mean, 2) / (sampleCount - 1)
	}
	// The added variance covers the position of a range within a row, which equal counts do not show.
	margin, scale := standardErrorCount*math.Sqrt((variance+0.25)/sampleCount), float64(table.Size())/sampleSize
	return RowBounds{int64(max(mean-margin, 0) * scale), int64((mean+margin)*scale) + 1}, nil
}

// rowCounter is an io.Writer that counts the ends of lines that are not blank.
type rowCounter struct {
	rowCount   int64
	hasContent bool
}

func (c *rowCounter) Write(data []byte) (int, error) {
	for line := range bytes.Lines(data) {
		c.hasContent = c.hasContent || len(bytes.TrimSpace(line)) > 0
		if line[len(line)-1] == '\n' {
			c.endLine()
		}
	}
	return len(data), nil
}

func (c *rowCounter) endLine() {
	if c.hasContent {
		c.rowCount, c.hasContent = c.rowCount+1, false
	}
}
