package scan

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"unsafe"
)

const (
	// batchSize is the number of bytes from which a job passes its rows on.
	batchSize         = 256 << 10
	fullBatchCapacity = batchSize + batchSize/16
)

// batch has rows in JSON Lines.
type batch struct {
	data []byte
	// rows are in key order once the batch is sent, and otherwise in the order of the file.
	rows []rowLocation
	// watermark is at most the key of any row in a later batch of the chunk.
	watermark int64
	// sequence orders the batches of a scan.
	sequence int
	// size is the memory that its owner has recorded for it.
	size int
}

type rowLocation struct {
	key        int64
	start, end int32
}

// endRow completes the row that has been appended to data.
func (b *batch) endRow(key int64) {
	var start int32
	if len(b.rows) > 0 {
		start = b.rows[len(b.rows)-1].end
	}
	b.data = append(b.data, '\n')
	b.rows = append(b.rows, rowLocation{key, start, int32(len(b.data))})
}

func (b *batch) sortRows() {
	compareKeys := func(a, b rowLocation) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.start, b.start)) }
	if !slices.IsSortedFunc(b.rows, compareKeys) {
		slices.SortFunc(b.rows, compareKeys)
	}
}

func (b *batch) measureSize() int { return cap(b.data) + cap(b.rows)*int(unsafe.Sizeof(rowLocation{})) }

// merger orders the rows of batches by key, and equal keys as in the file. It holds
// a row until a watermark shows that no lower key follows, so a sorted file needs no memory.
type merger struct {
	// account has the memory of pending.
	account *job
	pending batchHeap
	lastKey int64
	// batchCount numbers the batches.
	batchCount int
	// peakSize is the most memory that pending has had, within maxSize.
	peakSize, maxSize int
}

// addBatch calls writeRow for the rows whose turn has come.
func (m *merger) addBatch(added *batch, writeRow func(key int64, row []byte) error) error {
	m.batchCount++
	if added.sequence, added.size = m.batchCount, 0; len(added.rows) > 0 {
		heap.Push(&m.pending, added)
	}
	for len(m.pending) > 0 && m.pending[0].rows[0].key <= added.watermark {
		first := m.pending[0]
		row := first.rows[0]
		if row.key < m.lastKey {
			return newError(ErrUnsupported, "key %d follows key %d, so its rows are unsorted or its statistics are wrong", row.key, m.lastKey)
		}
		m.lastKey = row.key
		if err := writeRow(row.key, first.data[row.start:row.end]); err != nil {
			return err
		}
		if first.rows = first.rows[1:]; len(first.rows) == 0 {
			m.account.usedBytes -= first.size
			heap.Pop(&m.pending)
		} else if len(m.pending) > 1 {
			heap.Fix(&m.pending, 0)
		}
	}
	if len(added.rows) > 0 {
		// The spare capacity must not count toward the limit.
		added.data, added.rows = slices.Clip(slices.Clone(added.data)), slices.Clip(slices.Clone(added.rows))
		added.size = added.measureSize()
		m.account.usedBytes += added.size
	}
	if m.peakSize = max(m.peakSize, m.account.usedBytes); m.peakSize > m.maxSize {
		return m.describeOverflow()
	}
	m.account.releaseUnusedMemory()
	return m.account.reserveMemory(m.account.usedBytes)
}

func (m *merger) describeOverflow() *mergeOverflow {
	overflow := &mergeOverflow{lowestKey: m.pending[0].rows[0].key, highestKey: math.MinInt64}
	for _, waiting := range m.pending {
		overflow.highestKey = max(overflow.highestKey, waiting.rows[len(waiting.rows)-1].key)
	}
	return overflow
}

// batchHeap implements heap.Interface, by the first remaining row of each batch.
type batchHeap []*batch

func (h batchHeap) Len() int        { return len(h) }
func (h batchHeap) Swap(a, b int)   { h[a], h[b] = h[b], h[a] }
func (h *batchHeap) Push(added any) { *h = append(*h, added.(*batch)) }

func (h batchHeap) Less(a, b int) bool {
	return cmp.Or(cmp.Compare(h[a].rows[0].key, h[b].rows[0].key), cmp.Compare(h[a].sequence, h[b].sequence)) < 0
}

func (h *batchHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
