package server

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
)

// verifiedWriter withholds an engine's output until a verification of its file,
// begun after the output was received, has succeeded. An engine reads without the
// block checksums, and a check before its read cannot see later damage.
type verifiedWriter struct {
	response *response
	verify   func() error

	mutex sync.Mutex
	batch []byte
	// timer is nil while the batch is empty.
	timer *time.Timer
	// err is the first failure to verify or send. Nothing is sent after it.
	err error
}

func newVerifiedWriter(response *response, verify func() error) *verifiedWriter {
	return &verifiedWriter{response: response, verify: verify}
}

func (w *verifiedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch = append(w.batch, data...)
	if len(w.batch) >= maxBatchSize {
		w.sendBatch()
	} else if w.timer == nil {
		w.timer = time.AfterFunc(maxBatchDelay, w.sendDelayedBatch)
	}
	return len(data), w.err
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
	if w.err == nil && len(w.batch) > 0 {
		_, w.err = w.response.Write(w.batch)
	}
	w.batch, w.timer = w.batch[:0], nil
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
