package rows

import (
	"bytes"
	"runtime"
	"sync"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file parses the rows of a large write on several cores. The sequential pass then
// takes their keys, and parses only the rows from the first invalid one on.

const (
	// minSegmentSize takes much longer to parse than a thread takes to wake.
	minSegmentSize = 256 << 10
	// maxSegmentCount makes parsing faster than the SHA-256 that every caller also computes.
	maxSegmentCount = 4
)

// segment is a run of whole lines, and the keys of its leading valid rows.
type segment struct {
	lines []byte
	keys  []int64
}

// prescanner is the Validator's state of this file.
type prescanner struct {
	segments [maxSegmentCount]segment
	// nextKeys are those of the next rows that the sequential pass will see.
	nextKeys []int64
}

func (s *segment) parseKeys(keyField string) {
	keys := s.keys[:0]
	for line := range bytes.Lines(s.lines) {
		if len(line) > MaxLineSize {
			break
		}
		row := trimLine(line)
		if len(row) == 0 {
			continue
		}
		key, err := validateRow(row, keyField)
		if err != nil {
			break
		}
		keys = append(keys, key)
	}
	s.keys = keys
}

// consumeInParallel is equivalent to consumeBytes.
func (v *Validator) consumeInParallel(data []byte) {
	if len(data) < 2*minSegmentSize || v.format != pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES || v.err != nil {
		v.consumeBytes(data)
		return
	}
	// The first line can continue an earlier write, or start with a byte order mark.
	start, end := bytes.IndexByte(data, '\n')+1, bytes.LastIndexByte(data, '\n')+1
	v.consumeBytes(data[:start])
	for _, parsed := range v.prescanner.parseLines(data[start:end], v.index.KeyField) {
		v.prescanner.nextKeys = parsed.keys
		v.consumeBytes(parsed.lines)
	}
	v.consumeBytes(data[end:])
}

func (p *prescanner) parseLines(lines []byte, keyField string) []segment {
	segments := p.segments[:max(1, min(len(lines)/minSegmentSize, maxSegmentCount, runtime.GOMAXPROCS(0)))]
	var parsers sync.WaitGroup
	for index := range segments {
		size := max(0, len(lines)/(len(segments)-index)-1)
		size += bytes.IndexByte(lines[size:], '\n') + 1
		segments[index].lines, lines = lines[:size], lines[size:]
		parsers.Go(func() { segments[index].parseKeys(keyField) })
	}
	parsers.Wait()
	return segments
}

// takeKey is validateRow for the next row of the sequential pass.
func (p *prescanner) takeKey(row []byte, keyField string) (key int64, err error) {
	if len(p.nextKeys) == 0 {
		return validateRow(row, keyField)
	}
	key, p.nextKeys = p.nextKeys[0], p.nextKeys[1:]
	return key, nil
}
