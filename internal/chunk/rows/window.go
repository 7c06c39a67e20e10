package rows

import (
	"bytes"
	"sort"
)

// FindWindow returns a span that includes the rows with keys in [from, to). It
// reads nothing, so it also includes up to one index interval on each side.
func (x *Index) FindWindow(from, to int64) Span {
	if from >= to || len(x.Entries) == 0 {
		return Span{}
	}
	window := Span{x.Entries[max(x.findEntry(from)-1, 0)].Position, x.End}
	if next := x.findEntry(to); next < len(x.Entries) {
		window.End = x.Entries[next].Position
	}
	return window
}

// findEntry returns the index of the first entry whose key is at least key.
func (x *Index) findEntry(key int64) int {
	return sort.Search(len(x.Entries), func(i int) bool { return x.Entries[i].Key >= key })
}

// BisectRows returns the offset of the first row whose key is at least key. window has no blank line.
func BisectRows(window []byte, keyField string, key int64) (int, error) {
	low, high := 0, len(window)
	for low < high {
		start := low + bytes.LastIndexByte(window[low:(low+high)/2], '\n') + 1
		row, _, _ := bytes.Cut(window[start:high], []byte{'\n'})
		rowKey, err := findKey(row, keyField)
		if err != nil {
			return 0, err
		}
		if rowKey < key {
			low = min(start+len(row)+1, high)
		} else {
			high = start
		}
	}
	return low, nil
}
