package scan

import "errors"

// The rows of a file that is not sorted by key wait in memory for their turn. If they exceed their limit,
// the scan reads that chunk in several passes, each for a window of its keys.

// errWindowEnd ends a pass that has written every row of its window.
var errWindowEnd = errors.New("the window of keys has ended")

// mergeOverflow ends a pass whose waiting rows have keys from lowestKey to highestKey.
type mergeOverflow struct{ lowestKey, highestKey, chunkEnd int64 }

func (*mergeOverflow) Error() string { return "the rows that await their turn exceed their limit" }

// keyWindow belongs to the goroutine of Run. It lowers Request.To.
type keyWindow struct {
	// endKey is that of the whole request.
	endKey int64
	// maxPendingSize limits the rows that wait.
	maxPendingSize int
	// The windows have about width keys until chunkEnd.
	width    uint64
	chunkEnd int64
}

// narrowWindow keeps the lower half of the waiting keys. It follows the update of From. The rows of
// the first key of a window never wait, so every narrowing ends.
func (s *scan) narrowWindow(overflow *mergeOverflow) {
	// The unsigned difference cannot overflow.
	half := uint64(overflow.highestKey-overflow.lowestKey)/2 + uint64(overflow.highestKey-overflow.lowestKey)%2
	s.To = max(overflow.lowestKey+int64(half), s.From+1)
	s.window.width, s.window.chunkEnd = max(half, 1), overflow.chunkEnd
}

// advanceWindow follows errWindowEnd. It widens a window that has used little memory.
func (s *scan) advanceWindow() {
	w := &s.window
	s.From, s.lastKey, s.lastKeyCount, s.repeatedCount = s.To, s.To, 0, 0
	if s.merger.peakSize < w.maxPendingSize/3 {
		w.width = 2 * min(w.width, 1<<62)
	}
	switch end := min(w.chunkEnd, w.endKey); {
	case s.From >= end:
		s.To = w.endKey
	case w.width >= uint64(end-s.From):
		s.To = end
	default:
		s.To = s.From + int64(w.width)
	}
}
