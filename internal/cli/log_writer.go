package cli

import (
	"io"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 4 << 20
	logFlushTimeout   = time.Second
)

// logWriter queues log records, so that a blocked standard error cannot stop a node.
// It drops the records that exceed its queue.
type logWriter struct {
	output io.Writer
	// reportLoss is called once output accepts data again.
	reportLoss func(recordCount int)

	mutex     sync.Mutex
	queued    [][]byte
	byteCount int
	lostCount int
	// drained is closed, and set to nil, by the goroutine that has emptied the queue.
	drained chan struct{}
}

// Write takes one whole record, and never blocks.
func (w *logWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byteCount >= maxQueuedLogBytes {
		w.lostCount++
		return len(record), nil
	}
	w.queued = append(w.queued, append([]byte(nil), record...))
	w.byteCount += len(record)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(record), nil
}

func (w *logWriter) drainQueue() {
	for {
		records, lostCount := w.takeRecords()
		if len(records) == 0 {
			return
		}
		for _, record := range records {
			_, _ = w.output.Write(record) // There is no other output for the error.
		}
		if lostCount > 0 {
			w.reportLoss(lostCount)
		}
	}
}

func (w *logWriter) takeRecords() (records [][]byte, lostCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	records, lostCount = w.queued, w.lostCount
	w.queued, w.byteCount, w.lostCount = nil, 0, 0
	if len(records) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return records, lostCount
}

// flushQueue waits for at most logFlushTimeout.
func (w *logWriter) flushQueue() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(logFlushTimeout):
	}
}
