package scan

import (
	"sync"
	"time"
)

const (
	minReadWindow, maxReadWindow = 4 << 20, 256 << 20
	maxReadCount                 = 64
	// A read that takes slowReadTime shows that more reads would only queue at the workers, before those of other clients.
	slowReadTime = 2 * time.Second
)

// readLoad measures reads in progress.
type readLoad struct{ byteCount, readCount int64 }

// readWindow limits the reads of one scan. Each fast read adds its size to the limit, and each slow one halves that.
type readWindow struct {
	// mutex also guards the load of each job.
	mutex sync.Mutex
	// extraBytes is the limit beyond minReadWindow.
	extraBytes int64
	load       readLoad
	// changed is closed at the end of a read. It is nil while no job waits.
	changed chan struct{}
}

// startRead needs no processor. The current job competes only with its own reads.
func (j *job) startRead(byteCount int64) error {
	w, isCurrent := &j.scan.readWindow, j.isCurrent
	for {
		select {
		case <-j.isCurrent:
			isCurrent = nil
		default:
		}
		w.mutex.Lock()
		load := w.load
		if isCurrent == nil {
			load = j.load
		}
		if load.readCount == 0 || load.readCount < maxReadCount && load.byteCount+byteCount <= minReadWindow+w.extraBytes {
			j.addLoad(byteCount, 1)
			w.mutex.Unlock()
			return nil
		}
		if w.changed == nil {
			w.changed = make(chan struct{})
		}
		changed := w.changed
		w.mutex.Unlock()
		select {
		case <-changed:
		case <-isCurrent:
		case <-j.scan.ctx.Done():
			return j.scan.ctx.Err()
		}
	}
}

// finishRead takes the time for which the read has waited for its bytes.
func (j *job) finishRead(byteCount int64, duration time.Duration) {
	w := &j.scan.readWindow
	w.mutex.Lock()
	defer w.mutex.Unlock()
	j.addLoad(-byteCount, -1)
	if duration < slowReadTime {
		w.extraBytes = min(w.extraBytes+byteCount, maxReadWindow-minReadWindow)
	} else {
		w.extraBytes /= 2
	}
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

func (j *job) addLoad(byteCount, readCount int64) {
	for _, load := range []*readLoad{&j.load, &j.scan.readWindow.load} {
		load.byteCount, load.readCount = load.byteCount+byteCount, load.readCount+readCount
	}
}
