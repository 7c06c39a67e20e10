// Package eventlog passes the observations of a run to the checker and,
// optionally, to a history file.
package eventlog

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

// queueLength absorbs pauses of the checker and of the history's disk.
const queueLength = 1 << 14

// Log is safe for concurrent use.
type Log struct {
	start time.Time
	// mutex keeps the events that Record stamps in order of time.
	mutex  sync.Mutex
	queue  chan checker.Event
	closed bool

	done    chan struct{}
	checker *checker.Checker
	writer  *checker.Writer
	err     error
}

// Open starts the clock of a history. If output is nil, the history is only checked.
func Open(header checker.Header, output io.Writer) (log *Log, err error) {
	log = &Log{start: time.Now(), queue: make(chan checker.Event, queueLength), done: make(chan struct{})}
	if log.checker, err = checker.New(header); err != nil {
		return nil, err
	}
	if output != nil {
		if log.writer, err = checker.NewWriter(output, header); err != nil {
			return nil, err
		}
	}
	go log.consumeEvents()
	return log, nil
}

// Now returns the history's time.
func (l *Log) Now() checker.Time { return checker.FromDuration(time.Since(l.start)) }

// GetElapsed returns the history's time as a duration.
func (l *Log) GetElapsed() time.Duration { return time.Since(l.start) }

// ConvertTime returns the history's time at an instant.
func (l *Log) ConvertTime(instant time.Time) time.Duration { return instant.Sub(l.start) }

// Record adds an event, at the current time unless it has one. It ignores an
// event after Close.
func (l *Log) Record(event checker.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if event.Time == 0 {
		event.Time = l.Now()
	}
	if !l.closed {
		l.closed = event.End
		l.queue <- event
	}
}

// Close ends the history and returns the verdict. Call it once.
func (l *Log) Close() (*checker.Result, error) {
	l.Record(checker.Event{End: true})
	close(l.queue)
	<-l.done
	if l.err == nil && l.writer != nil {
		l.err = l.writer.Flush()
	}
	if l.err != nil {
		return nil, fmt.Errorf("record the history: %w", l.err)
	}
	return l.checker.Finish()
}

func (l *Log) consumeEvents() {
	defer close(l.done)
	for event := range l.queue {
		if l.err == nil && l.writer != nil {
			l.err = l.writer.Write(event)
		}
		if l.err == nil {
			l.err = l.checker.Add(event)
		}
	}
}
