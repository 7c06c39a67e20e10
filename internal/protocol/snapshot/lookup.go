package snapshot

import (
	"iter"
	"math"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Lookup returns the visible chunk of the dataset that contains key, or nil.
func (s *Snapshot) Lookup(dataset string, key int64) *Chunk {
	if index := s.Dataset(dataset); index != nil {
		return index.Lookup(key)
	}
	return nil
}

// Lookup returns the visible chunk that contains key, or nil.
func (d *Dataset) Lookup(key int64) *Chunk {
	if _, block, index := d.findPosition(key); block != nil {
		return d.readChunk(block, index)
	}
	return nil
}

// Chunks returns the visible chunks of the dataset that overlap [from, to), in key order.
func (s *Snapshot) Chunks(dataset string, from, to int64) iter.Seq[*Chunk] {
	return func(yield func(*Chunk) bool) {
		if index := s.Dataset(dataset); index != nil {
			index.scanRange(from, to, yield)
		}
	}
}

// HasHistory reports whether number is in [HistoryStart, Number], and no recovery has skipped it.
func (s *Snapshot) HasHistory(number uint64) bool {
	isSkipped := func(skipped *pb.NumberRange) bool { return skipped.GetFirst() <= number && number <= skipped.GetLast() }
	return s.historyStart <= number && number <= s.number && !slices.ContainsFunc(s.skippedNumbers, isSkipped)
}

// FindOldestRetained returns the last snapshot of the first replaced version that is retained, or Number if there is none.
func (s *Snapshot) FindOldestRetained() uint64 {
	oldest := s.number
	for dataset := range s.Datasets() {
		if chunk, found := dataset.replacedByNumber.Min(); found {
			oldest = min(oldest, chunk.ReplacedAt-1)
		}
	}
	return oldest
}

// ChunksAsOf returns the chunks that Chunks returned in the earlier snapshot
// `number`, with their current replicas. ok is the result of HasHistory.
func (s *Snapshot) ChunksAsOf(number uint64, dataset string, from, to int64) (chunks iter.Seq[*Chunk], ok bool) {
	if !s.HasHistory(number) {
		return nil, false
	}
	index := s.Dataset(dataset)
	if number == s.number || index == nil || from >= to {
		return s.Chunks(dataset, from, to), true
	}
	return func(yield func(*Chunk) bool) {
		// The chunks of one snapshot are disjoint, so the order by End is their key order.
		replaced := index.replaced.Iter()
		defer replaced.Release()
		valid := replaced.Seek(&Chunk{End: from + 1})
		yieldReplacedThrough := func(end int64) bool {
			for ; valid && replaced.Item().End <= end; valid = replaced.Next() {
				chunk := replaced.Item()
				if chunk.VisibleFrom <= number && number < chunk.ReplacedAt && (chunk.Start >= to || !yield(chunk)) {
					return false
				}
			}
			return true
		}
		running := true
		index.scanRange(from, to, func(chunk *Chunk) bool {
			running = chunk.VisibleFrom > number || yieldReplacedThrough(chunk.End) && yield(chunk)
			return running
		})
		if running {
			yieldReplacedThrough(math.MaxInt64)
		}
	}, true
}
