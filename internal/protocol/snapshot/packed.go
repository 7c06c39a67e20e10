package snapshot

import (
	"encoding/binary"
	"math/bits"
)

// packedColumns is an immutable table of integers. Each column stores the differences from its
// minimum in as few bytes as the largest needs, so a value is read without decoding any other.
// The headers come first; each has the minimum, and the offset and width of the differences.
type packedColumns []byte

const (
	wordSize         = 8
	columnHeaderSize = wordSize + 4
	widthBits        = 4
)

// appendColumns appends a packedColumns to buffer. values has rowCount elements for each column in turn.
func appendColumns(buffer []byte, values []int64, rowCount int) []byte {
	start, columnCount := len(buffer), len(values)/rowCount
	buffer = append(buffer, make([]byte, columnCount*columnHeaderSize)...)
	for column := range columnCount {
		cells := values[column*rowCount:][:rowCount]
		lowest, highest := cells[0], cells[0]
		for _, cell := range cells {
			lowest, highest = min(lowest, cell), max(highest, cell)
		}
		width := (bits.Len64(uint64(highest-lowest)) + 7) / 8
		header := buffer[start+column*columnHeaderSize:]
		binary.LittleEndian.PutUint64(header, uint64(lowest))
		binary.LittleEndian.PutUint32(header[wordSize:], uint32((len(buffer)-start)<<widthBits|width))
		for index := 0; width > 0 && index < rowCount; index++ {
			buffer = binary.LittleEndian.AppendUint64(buffer, uint64(cells[index]-lowest))[:len(buffer)+width]
		}
	}
	return buffer
}

// getValue loads the word that ends with the value, which the headers keep inside the table.
func (p packedColumns) getValue(column, row int) int64 {
	header := p[column*columnHeaderSize:][:columnHeaderSize]
	layout := int(binary.LittleEndian.Uint32(header[wordSize:]))
	width := layout & (1<<widthBits - 1)
	word := binary.LittleEndian.Uint64(p[layout>>widthBits+(row+1)*width-wordSize:])
	return int64(binary.LittleEndian.Uint64(header) + word>>(64-8*uint(width)))
}

// countUpTo returns the number of values of an ascending column that are at most limit.
func (p packedColumns) countUpTo(column, rowCount int, limit int64) int {
	low, high := 0, rowCount
	for low < high {
		if middle := (low + high) / 2; p.getValue(column, middle) <= limit {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}
