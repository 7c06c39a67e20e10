package patch

import (
	"bytes"
	"slices"
)

const (
	// A match of longMatchSize bytes spans many rows, so the edits around it are sparse.
	longMatchSize = 8 << 10
	// The distance between two index searches is that since the last edit over
	// searchBackoffDivisor, from 1 to maxSearchStrides strides.
	searchBackoffDivisor = 4
	maxSearchStrides     = 32
	// A chain of local matches gains a credit for each matched byte, up to maxCredit, and
	// pays gapCost for each other byte. It thus ends unless two thirds of its bytes match.
	gapCost   = 2
	maxCredit = 1024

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

// matcher finds the parts of a target that the indexed files have. The index gives an
// anchor, and a chain of local matches continues it through edits that are denser than
// the index's stride. It is not safe for concurrent use.
type matcher struct {
	index *seedIndex
	cache pageCache
}

func newMatcher(index *seedIndex, pageSize int64) *matcher {
	return &matcher{index: index, cache: pageCache{files: index.files, pageSize: pageSize}}
}

// search is the state of findMatches.
type search struct {
	*matcher
	target  []byte
	matches []match
	// credit is that of the chain that ends with the last match. Zero ends the chain.
	credit int
	// editOffset is the end of the last long match or long chain.
	editOffset int
}

// findMatches returns disjoint matches in the order of target.
func (m *matcher) findMatches(target []byte) ([]match, error) {
	s := search{matcher: m, target: target}
	stride := m.index.stride
	for start := 0; start < len(target); {
		s.extendChain(start + stride)
		if s.editOffset <= start {
			// Similar rows can sustain a chain at the wrong row, with shorter matches.
			anchor := s.findLongestAnchor(start)
			if anchor.getLength() > s.getMaxLengthFrom(start) {
				s.startChain(anchor)
			}
		}
		step := min(max((start-s.editOffset)/searchBackoffDivisor, stride), maxSearchStrides*stride)
		if s.editOffset > start {
			step = s.editOffset - start
		}
		start += step
	}
	s.extendChain(len(target))
	return s.matches, m.cache.err
}

func (s *search) appendMatch(next match) {
	s.matches = append(s.matches, next)
	s.credit = min(s.credit+next.getLength(), maxCredit)
	if next.getLength() >= longMatchSize {
		s.editOffset = next.end
	}
}

// startChain replaces the matches from the start of anchor on.
func (s *search) startChain(anchor match) {
	for len(s.matches) > 0 {
		last := &s.matches[len(s.matches)-1]
		if last.start < anchor.start {
			last.end = min(last.end, anchor.start)
			break
		}
		s.matches = s.matches[:len(s.matches)-1]
	}
	s.credit = 0
	s.appendMatch(anchor)
}

// extendChain appends local matches until the chain ends or reaches the offset end.
func (s *search) extendChain(end int) {
	for s.credit > 0 {
		last := s.matches[len(s.matches)-1]
		if last.end >= end {
			return
		}
		next, isFound := s.findLocalMatch(s.target, last)
		cost := gapCost * (next.start - last.end)
		if isFound && cost <= s.credit {
			s.credit -= cost
			s.appendMatch(next)
			continue
		}
		if s.credit == maxCredit {
			s.editOffset = last.end
		}
		s.credit = 0
	}
}

// getMaxLengthFrom returns the length of the longest match that ends after offset.
func (s *search) getMaxLengthFrom(offset int) (length int) {
	for _, candidate := range slices.Backward(s.matches) {
		if candidate.end <= offset {
			break
		}
		length = max(length, candidate.getLength())
	}
	return length
}

// findLongestAnchor extends each seed within one stride from start, in both directions.
func (s *search) findLongestAnchor(start int) (longest match) {
	end := min(start+s.index.stride, len(s.target)-seedSize+1)
	hasTriedRepeatedSeed := false
	for offset := start; offset < end; offset++ {
		hash := hashSeed(s.target[offset:])
		if !s.index.mayContain(hash) {
			continue
		}
		slot := s.index.findSlot(hash)
		// A repeated seed is usually a frequent value, but periodic data has no others.
		if slot.fingerprint == 0 || slot.isRepeated && hasTriedRepeatedSeed {
			continue
		}
		hasTriedRepeatedSeed = hasTriedRepeatedSeed || slot.isRepeated
		candidate := s.extendMatch(s.target, 0, offset, s.index.locateSeed(int(slot.seedNumber)))
		if candidate.getLength() > longest.getLength() {
			longest = candidate
		}
		offset = max(offset, candidate.end-seedSize)
	}
	return longest
}

// extendMatch returns the longest match in target[minStart:] that aligns offset with source.
func (m *matcher) extendMatch(target []byte, minStart, offset int, source filePosition) match {
	backward := m.cache.matchBackward(target[minStart:offset], source)
	forward := m.cache.matchForward(target[offset:], source)
	return match{offset - backward, offset + forward, source.addOffset(-backward)}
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
		candidate := m.extendMatch(target, previous.end, offset, previous.getSourceEnd().addOffset(distance))
		if candidate.getLength() >= minLocalMatchSize {
			return candidate, true
		}
	}
	return match{}, false
}
