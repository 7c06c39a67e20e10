package patch

import "bytes"

const (
	// minRepeatedMatchSize applies to a seed that the files have several times. A shorter
	// match is probably a frequent value in an unrelated row.
	minRepeatedMatchSize = 512
	// After minMissedStrides strides without a match, the search skips ahead between
	// strides, by up to maxSkippedStrides. Extending a match backward recovers skipped bytes.
	minMissedStrides  = 4
	maxSkippedStrides = 8

	// The local search looks for probeSize bytes of the target, up to maxEditSize
	// bytes after a match, and accepts minLocalMatchSize bytes.
	probeSize         = 12
	maxEditSize       = 256
	minLocalMatchSize = 20
)

// match says that target[start:end] equals the bytes at source.
type match struct {
	start, end int
	source     filePosition
}

func (m match) getLength() int { return m.end - m.start }

func (m match) getSourceEnd() filePosition { return m.source.addOffset(m.getLength()) }

// matcher finds the parts of a target that the indexed files have. The index gives the
// anchors, and a local search continues each anchor through edits that are denser than
// the index's stride. It is not safe for concurrent use.
type matcher struct {
	index *seedIndex
	cache pageCache
}

func newMatcher(index *seedIndex) *matcher {
	return &matcher{index: index, cache: pageCache{files: index.files}}
}

// findMatches returns disjoint matches in the order of target.
func (m *matcher) findMatches(target []byte) ([]match, error) {
	anchors := m.findAnchors(target)
	var matches []match
	for index, current := range anchors {
		gapEnd := len(target)
		if index+1 < len(anchors) {
			gapEnd = anchors[index+1].start
		}
		for isFound := true; isFound; {
			matches = append(matches, current)
			current, isFound = m.findLocalMatch(target[:gapEnd], current)
		}
	}
	return matches, m.cache.err
}

func (m *matcher) findAnchors(target []byte) []match {
	var anchors []match
	missedStrides := 0
	for offset := 0; offset < len(target); {
		anchor, isFound := m.searchStride(target, offset)
		if isFound {
			anchors = m.appendAnchor(anchors, anchor, target)
			offset, missedStrides = anchor.end, 0
			continue
		}
		missedStrides++
		offset += m.index.stride * (1 + min(missedStrides/minMissedStrides, maxSkippedStrides))
	}
	return anchors
}

// searchStride returns the first match that starts within one stride from start.
func (m *matcher) searchStride(target []byte, start int) (match, bool) {
	end := min(start+m.index.stride, len(target)-seedSize+1)
	hasTriedRepeatedSeed := false
	for offset := start; offset < end; offset++ {
		slot := m.index.findSlot(hashSeed(target[offset:]))
		if slot.fingerprint == 0 || slot.isRepeated && hasTriedRepeatedSeed {
			continue
		}
		minLength := seedSize
		if slot.isRepeated {
			minLength, hasTriedRepeatedSeed = minRepeatedMatchSize, true
		}
		source := m.index.locateSeed(int(slot.seedNumber))
		length := m.cache.matchForward(target[offset:], source)
		if length >= minLength {
			return match{offset, offset + length, source}, true
		}
	}
	return match{}, false
}

// appendAnchor extends anchor backward. It replaces the earlier anchors that it covers.
func (m *matcher) appendAnchor(anchors []match, anchor match, target []byte) []match {
	length := m.cache.matchBackward(target[:anchor.start], anchor.source)
	start := anchor.start - length
	for len(anchors) > 0 && anchors[len(anchors)-1].start >= start {
		anchors = anchors[:len(anchors)-1]
	}
	if len(anchors) > 0 {
		start = max(start, anchors[len(anchors)-1].end)
	}
	return append(anchors, match{start, anchor.end, anchor.source.addOffset(start - anchor.start)})
}

// findLocalMatch returns a match that follows previous closely, in target and in its file.
func (m *matcher) findLocalMatch(target []byte, previous match) (match, bool) {
	var buffer [2 * maxEditSize]byte
	window := m.cache.readBytes(buffer[:], previous.getSourceEnd())
	lastOffset := min(previous.end+maxEditSize, len(target)-probeSize)
	for offset := previous.end; offset <= lastOffset; offset += minLocalMatchSize - probeSize {
		distance := bytes.Index(window, target[offset:offset+probeSize])
		if distance < 0 {
			continue
		}
		source := previous.getSourceEnd().addOffset(distance)
		backward := m.cache.matchBackward(target[previous.end:offset], source)
		forward := m.cache.matchForward(target[offset:], source)
		if backward+forward >= minLocalMatchSize {
			return match{offset - backward, offset + forward, source.addOffset(-backward)}, true
		}
	}
	return match{}, false
}
