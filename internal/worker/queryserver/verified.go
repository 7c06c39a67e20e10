package queryserver

import (
	"cmp"
	"net/http"
	"sync"
	"time"
)

// A batch of engine output ends at either limit. Each batch costs one pass over
// the file; the delay keeps a slow engine's answer from looking like no answer.
const (
	maxBatchSize  = 16 << 20
	maxBatchDelay = time.Second
	// responseMemory includes a batch of one block. A longer one reserves multiples of batchIncrement.
	blockSize      = 64 << 10
	batchIncrement = 1 << 20
)

// verifiedWriter withholds an engine's output until a verification of its file,
// begun after the output was received, has succeeded. An engine reads without the
// block checksums, and a check before its read cannot see later damage.
type verifiedWriter struct {
	response *response
	verify   func() error

	mutex sync.Mutex
	// batch consists of blocks, of which all but the last are full.
	batch     [][]byte
	batchSize int
	// capacity is the memory reserved for batch.
	capacity int
	// timer is nil while the batch is empty.
	timer *time.Timer
	// err is the first failure to verify or send. Nothing is sent after it.
	err error
}

func newVerifiedWriter(response *response, verify func() error) *verifiedWriter {
	return &verifiedWriter{response: response, verify: verify, capacity: blockSize}
}

func (w *verifiedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for rest := data; len(rest) > 0 && w.err == nil; {
		if w.batchSize == w.capacity {
			w.growOrSendBatch()
			continue
		}
		if w.batchSize%blockSize == 0 {
			w.batch = append(w.batch, make([]byte, 0, blockSize))
		}
		last := &w.batch[len(w.batch)-1]
		count := min(len(rest), blockSize-len(*last))
		*last, rest, w.batchSize = append(*last, rest[:count]...), rest[count:], w.batchSize+count
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(maxBatchDelay, w.sendDelayedBatch)
	}
	return len(data), w.err
}

func (w *verifiedWriter) growOrSendBatch() {
	switch {
	case w.capacity < batchIncrement:
		// Smaller batches would cost too many passes over the file, so only a begun answer continues with them.
		err := w.response.reserveEngineMemory(batchIncrement)
		switch {
		case err == nil:
			w.capacity = batchIncrement
		case w.response.headerSent:
			w.sendBatch()
		default:
			w.err = err
		}
	case w.capacity < maxBatchSize && w.response.server.responses.budget.AddBytes(largeBatchScopes, batchIncrement) == nil:
		w.capacity += batchIncrement
	default:
		w.sendBatch()
	}
}

func (w *verifiedWriter) sendDelayedBatch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// After finish the batch is empty, and the response must not be touched.
	if len(w.batch) == 0 {
		return
	}
	w.sendBatch()
	if w.err == nil {
		w.err = http.NewResponseController(w.response.writer).Flush()
	}
}

func (w *verifiedWriter) sendBatch() {
	if w.timer != nil {
		w.timer.Stop()
	}
	if w.err == nil {
		w.err = w.verify()
	}
	for _, block := range w.batch {
		if w.err == nil {
			_, w.err = w.response.Write(block)
		}
	}
	w.response.server.responses.budget.RemoveBytes(largeBatchScopes, max(w.capacity-batchIncrement, 0))
	w.batch, w.batchSize, w.capacity, w.timer = nil, 0, min(w.capacity, batchIncrement), nil
}

// finish sends the last batch, unless the engine failed. It verifies the file in
// any case: damage can also cause an empty answer, an early end or engineError.
func (w *verifiedWriter) finish(engineError error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if engineError != nil {
		w.batch = nil
	}
	w.sendBatch()
	return cmp.Or(w.err, engineError)
}
